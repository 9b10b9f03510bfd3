//! Converts spooled frames to streamed ones, which are shorter in a list and need no shares.

use pastnet_evidence::SlotId;
use pastnet_protocol::{
    BlockRef, Frame, FrameHeader, FrameMode, FrameWriter, GapCheck, LinkTag, MAX_FRAME_BYTES, Run,
};

use super::outside_relay::FrameUse;
use crate::context::Context;
use crate::ledger::{Ledger, OrphanAction, Series};

/// What a member tells the relay about a frame whose link tag it cannot check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OrphanOutcome {
    /// The cell holds its blocks once this member's next batch is saved, or cannot use them.
    Confirmed,
    /// This member will not take it, although it may be genuine.
    Contested,
    Deferred,
}

/// Passes the blocks of the authentic `frame` to `use_frame`. One frame suffices unless `frame` is full.
pub fn remove_request(ledger: &Ledger, frame: &Frame<'_>, use_frame: impl FnMut(&Frame<'_>)) {
    if let Some(series) = ledger.get_series(frame.sensor())
        && let Some(Ok(run)) = (frame.run_bytes()).map(|bytes| Run::parse(bytes, &series.layout()))
    {
        let (mut buffer, header) = ([0; MAX_FRAME_BYTES], create_header(frame, frame.origin()));
        let length = FrameWriter::write_run(&mut buffer, header, &run, series.link_key()).length;
        Frame::parse(&buffer[..length]).iter().for_each(use_frame);
    } else if let Some((series, blocks)) = decode_blocks(ledger, frame) {
        encode_frames(series, frame, frame.origin(), &blocks, use_frame);
    }
}

/// Returns true if `frame` must go to its origin, which is another live slot. A substitute takes it only
/// with evidence in its own `ledger` that the slots may refuse it from that origin.
pub fn is_misdirected(context: &Context<'_>, ledger: &Ledger, frame: &Frame<'_>) -> bool {
    let (sensor, origin) = (frame.sensor(), SlotId(frame.origin()));
    let needs_block = || {
        let mut has_competitor = false;
        if let Some(series) = ledger.get_series(sensor) {
            _ = frame.split_blocks(&series.layout(), |block| {
                has_competitor |= ledger.has_competing_block(sensor, origin, block.reading.index)
            });
        }
        has_competitor
    };
    origin != context.membership.slot
        && context.live_slots.contains(origin)
        && !(ledger.is_injector(origin)
            || ledger.has_refuted_block(sensor, origin)
            || needs_block())
}

/// Returns the outcome of a rechecked `frame`, or `None` if its `plain` form is to be saved.
///
/// The origin may have rejected it as a forgery. While the cell `has_backlog`, a missing reading thus waits
/// for the genuine ones that may refute it, unless other readings wait for it.
pub fn classify_rechecked_frame(
    ledger: &Ledger,
    frame: &Frame<'_>,
    (plain, frame_use): (&Frame<'_>, FrameUse),
    has_backlog: bool,
) -> Option<OrphanOutcome> {
    let sensor = frame.sensor();
    if ledger.get_series(sensor).is_some() && !ledger.can_decrypt(frame) {
        return Some(OrphanOutcome::Contested);
    }
    let blocks = decode_blocks(ledger, plain).map_or(Vec::new(), |(_, blocks)| blocks);
    if (blocks.iter()).all(|block| frame_use.is_comparable() && ledger.offers_block(sensor, *block))
    {
        return Some(OrphanOutcome::Confirmed);
    }
    let is_needed = |block: &BlockRef<'_>| {
        ledger.has_index(sensor, block.reading.index)
            || ledger.is_in_hole(sensor, block.reading.index)
    };
    (has_backlog && !blocks.iter().any(is_needed)).then_some(OrphanOutcome::Deferred)
}

/// Passes to `use_frame` the blocks to store of a `frame` whose link tag this slot cannot check. A run is
/// dropped, because its sensor keeps it until an ack.
///
/// At an index with a binding reading only the witnesses are of use. They are stored with that reading, so
/// that the outcome does not tell whether the frame has it.
pub fn convert_orphaned_frame(
    context: &Context<'_>,
    ledger: &Ledger,
    (frame, frame_use): (&Frame<'_>, FrameUse),
    use_frame: impl FnMut(&Frame<'_>),
) -> OrphanOutcome {
    let mut outcome = OrphanOutcome::Confirmed;
    let Some((series, mut blocks)) = decode_blocks(ledger, frame) else {
        return outcome;
    };
    let find_binding =
        |it: &BlockRef<'_>| ledger.find_binding_row(frame.sensor(), it.reading.index);
    let binding_rows = Vec::from_iter(blocks.iter().map(find_binding));
    for (block, row) in blocks.iter_mut().zip(&binding_rows) {
        block.reading = row.as_ref().map_or(block.reading, |row| row.reading());
    }
    blocks.retain(|block| {
        let candidate = (
            *block,
            frame_use.is_comparable(),
            frame_use == FrameUse::Prefer,
        );
        let action = match ledger.classify_orphan(frame.sensor(), candidate, context.now.wall_ms) {
            OrphanAction::Store if frame_use == FrameUse::Refuse => OrphanAction::Refuse,
            action => action,
        };
        outcome = outcome.max(match action {
            OrphanAction::Store | OrphanAction::Discard => OrphanOutcome::Confirmed,
            OrphanAction::Refuse => OrphanOutcome::Contested,
            OrphanAction::Defer => OrphanOutcome::Deferred,
        });
        action == OrphanAction::Store
    });
    // Any origin but this slot marks the frames as unauthenticated.
    let origin = u8::from(context.membership.slot.0 == 0);
    encode_frames(series, frame, origin, &blocks, use_frame);
    outcome
}

/// Returns `None` if the sensor is unknown or `frame` is malformed.
fn decode_blocks<'a, 'b>(
    ledger: &'a Ledger,
    frame: &Frame<'b>,
) -> Option<(&'a Series, Vec<BlockRef<'b>>)> {
    let (series, mut blocks) = (ledger.get_series(frame.sensor())?, Vec::new());
    (frame.decode_blocks(&series.layout(), |block| blocks.push(block))).ok()?;
    Some((series, blocks))
}

fn create_header(source: &Frame<'_>, origin: u8) -> FrameHeader {
    FrameHeader {
        sensor: source.sensor(),
        origin,
        key_epoch: source.key_epoch(),
        mode: FrameMode::Streamed(GapCheck(0)),
        ..FrameHeader::default()
    }
}

fn encode_frames(
    series: &Series,
    source: &Frame<'_>,
    origin: u8,
    mut blocks: &[BlockRef<'_>],
    mut use_frame: impl FnMut(&Frame<'_>),
) {
    let header = create_header(source, origin);
    let mut buffer = [0; MAX_FRAME_BYTES];
    while !blocks.is_empty() {
        let mut writer = FrameWriter::new(&mut buffer, header);
        let block_count = (blocks.iter())
            .take_while(|block| writer.push(**block))
            .count();
        blocks = &blocks[block_count.max(1)..];
        let length = writer.finish(series.link_key()).length;
        // No slot checks the link tag, and zeros compress.
        buffer[length - size_of::<LinkTag>()..length].fill(0);
        (Frame::parse(&buffer[..length]).iter()).for_each(&mut use_frame);
    }
}
