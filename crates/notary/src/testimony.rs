//! Vouches for valid windows, signs the vouches as testimony, and receives the peers' testimony.

use pastnet_evidence::{KEY_PROOF_BYTES, Signature, Signer, SlotId, Statement};
use pastnet_protocol::MAX_SLOTS;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::backlog::BACKLOG_AGE_MS;
use crate::context::{Actions, Context, SlotIo};
use crate::ledger::{IndexRange, MAX_TESTIMONY_READINGS, ResolvedLeaves, encode_compact_leaves};
use crate::message::{CellMessage, Evidence, EvidenceId};
use crate::packed::{compress, decompress, iterate_items};
use crate::store::create_statement;

/// A vouch is urgent if its reading is this old and has no certificate. With the default windows
/// and all slots signing, readings sampled every 10 s are certified by then.
const URGENT_AGE_MS: u64 = 38_000;
/// It is urgent this many round trips sooner, which the testimony and a query still take.
const URGENT_ROUND_TRIPS: u64 = 4;
/// No vouch is urgent while the cell has a backlog and heartbeats queue for this long.
const OVERLOAD_DELAY_MS: u64 = 700;
/// Short-form testimony whose blocks may be in flight is tried again at twice its age, within these
/// intervals. In the longer one a saturated notary would reach its limit of uncertified vouches.
const MIN_REBUILD_RETRY_MS: u64 = 16;
const REBUILD_RETRY_MS: u64 = 250;
/// The blocks of a backlog travel in a lower class than their testimony. So testimony waits up to
/// [`MAX_BACKLOG_WAIT_MS`] longer if a batch of a backlog has arrived within this time.
const BACKLOG_PAUSE_MS: u64 = 3000;
const MAX_BACKLOG_WAIT_MS: u64 = 8000;
/// The cell has a backlog while `k + 1` origins have sent such a batch within this time.
const BACKLOG_PERIOD_MS: u64 = 15_000;
/// The blocks that are requested for one testimony during that wait, because they are overdue.
const MAX_REQUESTED_BLOCKS: usize = 256;
/// The longest wait otherwise, after which the testimony is fetched in full.
const MAX_REBUILD_WAIT_MS: u64 = 4000;
/// The deferred testimony of one slot, in compact bytes plus [`DEFERRED_OVERHEAD_BYTES`] each.
const MAX_DEFERRED_BYTES_PER_SLOT: usize = 2 << 20;
const DEFERRED_OVERHEAD_BYTES: usize = 4096;
const MAX_COMPACT_BYTES: usize = 20 * MAX_TESTIMONY_READINGS;

/// Testimony whose leaves are in short form.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactTestimony {
    pub statement: Statement,
    pub signature: Signature,
    #[serde(with = "serde_bytes")]
    pub compact_leaves: Vec<u8>,
}

#[derive(Default)]
pub struct Testifier {
    /// When the next testimony is due.
    testimony_ms: u64,
    /// When testimony is due for an urgent vouch.
    urgent_testimony_ms: Option<u64>,
    /// The earliest time of the next urgent testimony.
    urgent_resume_ms: u64,
    /// True once windows have been evaluated since the catch-up.
    has_vouched: bool,
    /// When changed windows are evaluated next.
    vouching_ms: Option<u64>,
    /// Own testimony that waits for the commit.
    held: Vec<CompactTestimony>,
    /// The buffers for the testimony being signed or rebuilt.
    leaves: ResolvedLeaves,
    /// The last key proof that each slot sent, this one included.
    key_proofs: [Vec<u8>; MAX_SLOTS],
    /// When a batch of a backlog last arrived from each origin.
    pub backlog_ms: [Option<u64>; MAX_SLOTS],
    deferred: Vec<DeferredTestimony>,
}

/// What deferred testimony needs from the slot that sent it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Missing {
    Blocks(IndexRange),
    Testimony(EvidenceId),
}

/// Testimony that could not be rebuilt on arrival.
struct DeferredTestimony {
    slot: SlotId,
    testimony: CompactTestimony,
    arrival_ms: u64,
    retry_ms: u64,
    deadline_ms: u64,
    has_requested_blocks: bool,
}

impl Testifier {
    pub fn get_next_timeout(&self) -> u64 {
        let retry_ms = self.deferred.iter().map(|deferred| deferred.retry_ms).min();
        let timeouts_ms = [self.vouching_ms, self.urgent_testimony_ms, retry_ms];
        (timeouts_ms.into_iter().flatten()).fold(self.testimony_ms, u64::min)
    }

    /// Returns how much longer than usual testimony may wait for its blocks.
    pub fn get_backlog_wait_ms(&self, now_ms: u64) -> u64 {
        let last_ms = self.backlog_ms.iter().flatten().max();
        let is_recent = last_ms.is_some_and(|time_ms| now_ms < time_ms + BACKLOG_PAUSE_MS);
        MAX_BACKLOG_WAIT_MS * u64::from(is_recent)
    }

    /// Returns true if an honest origin has lately sent a backlog, so that the uplinks are probably full.
    pub fn has_backlog(&self, context: &Context<'_>) -> bool {
        let is_recent = |time_ms: &&u64| context.now.monotonic_ms < *time_ms + BACKLOG_PERIOD_MS;
        self.backlog_ms.iter().flatten().filter(is_recent).count() > context.quorum().k.into()
    }

    pub fn schedule_vouching(&mut self, monotonic_ms: u64) {
        self.vouching_ms.get_or_insert(monotonic_ms);
    }

    /// Remembers the key proof of fetched testimony, which its signer's next testimony may omit.
    pub fn record_key_proof(&mut self, context: &Context<'_>, signature: &Signature) {
        let slot = context.membership.find_slot(signature.station);
        if let Some(slot) = slot.filter(|slot| *slot != context.membership.slot)
            && signature.period >= context.signer.period()
        {
            self.key_proofs[slot].clone_from(&signature.key_proof);
        }
    }

    /// Retries the deferred testimony that is due. Returns what must be fetched, and from which slot.
    pub fn retry_deferred(&mut self, io: &mut SlotIo<'_>) -> Result<Vec<(SlotId, Missing)>> {
        let mut missing = Vec::new();
        let now_ms = io.context.now.monotonic_ms;
        let is_due = |deferred: &mut DeferredTestimony| deferred.retry_ms <= now_ms;
        for mut deferred in Vec::from_iter(self.deferred.extract_if(.., is_due)) {
            if self.accept_compact(io, &deferred.testimony)? {
                continue;
            }
            if now_ms >= deferred.deadline_ms + self.get_backlog_wait_ms(now_ms) {
                let id = deferred.testimony.get_id();
                missing.push((deferred.slot, Missing::Testimony(id)));
            } else {
                if now_ms >= deferred.deadline_ms + io.context.get_transit_ms()
                    && !std::mem::replace(&mut deferred.has_requested_blocks, true)
                {
                    let holes = (io.store.ledger()).list_holes(&deferred.testimony.compact_leaves);
                    let holes = holes.take(MAX_REQUESTED_BLOCKS).map(Missing::Blocks);
                    missing.extend(holes.map(|hole| (deferred.slot, hole)));
                }
                deferred.retry_ms = now_ms + (now_ms - deferred.arrival_ms).min(REBUILD_RETRY_MS);
                self.deferred.push(deferred);
            }
        }
        Ok(missing)
    }

    /// Evaluates the changed windows, and signs the vouches if that is due.
    pub fn handle_timeout(&mut self, io: &mut SlotIo<'_>) -> Result<()> {
        let (context, now, ledger) = (io.context, io.context.now, io.store.ledger_mut());
        (self.vouching_ms, self.urgent_testimony_ms) = (None, None);
        let is_interval_over = now.monotonic_ms >= self.testimony_ms;
        if is_interval_over {
            self.testimony_ms =
                context.get_next_task_ms(context.parameters().testimony_interval_ms);
        }
        if !context.is_ready() {
            return Ok(());
        }
        if !std::mem::replace(&mut self.has_vouched, true) {
            ledger.bind_expired_testimony(context.get_expiry_ms());
        }
        ledger.vouch_changed_windows(now.wall_ms);
        let delays = context.delays;
        let lead_ms = (URGENT_ROUND_TRIPS * delays.min_round_trip_ms).min(URGENT_AGE_MS);
        let age_ms = now.wall_ms.saturating_sub(ledger.oldest_vouch_ms());
        let is_overloaded = delays.round_trip_ms > delays.min_round_trip_ms + OVERLOAD_DELAY_MS
            && self.has_backlog(context);
        let is_urgent = age_ms > URGENT_AGE_MS - lead_ms && !is_overloaded;
        let is_regular = is_interval_over || ledger.is_testimony_full();
        if is_urgent && !is_regular {
            if now.monotonic_ms < self.urgent_resume_ms {
                self.urgent_testimony_ms = Some(self.urgent_resume_ms);
                return Ok(());
            }
            // The mean interval is `interval_ms`, and a batch that is up to half of it early need not wait.
            let interval_ms = io.context.tuning.urgent_testimony_interval_ms;
            self.urgent_resume_ms = (self.urgent_resume_ms.saturating_add(interval_ms))
                .max(now.monotonic_ms.saturating_add(interval_ms / 2));
        }
        if let Some(signer) = io.context.get_signer().filter(|_| is_regular || is_urgent) {
            // A peer rebuilds a testimony only as a whole, and a backlog's readings may reach it much later.
            if self.has_backlog(context) {
                self.sign_vouches(io, signer, now.wall_ms.saturating_sub(BACKLOG_AGE_MS))?;
            }
            while io.store.ledger().has_unsigned_vouches() {
                self.sign_vouches(io, signer, 0)?;
            }
            if !self.held.is_empty() {
                let delay_ms = context.get_batch_arrival_ms() * u64::from(!is_urgent);
                io.actions.schedule_commit(delay_ms);
            }
        }
        Ok(())
    }

    /// Sends the own testimony that waited for a commit. The log must be committed.
    pub fn release_testimony(&mut self, own_slot: SlotId, actions: &mut Actions) {
        let key_proof = &mut self.key_proofs[own_slot];
        for mut testimony in self.held.drain(..) {
            if testimony.signature.key_proof == *key_proof {
                testimony.signature.key_proof.clear();
            } else {
                key_proof.clone_from(&testimony.signature.key_proof);
            }
            testimony.compact_leaves = compress(&testimony.compact_leaves);
            actions.broadcast(CellMessage::Testimony(testimony));
        }
    }

    pub fn handle_testimony(
        &mut self,
        io: &mut SlotIo<'_>,
        mut testimony: CompactTestimony,
    ) -> Result<()> {
        let (slot, signature) = (io.context.sender, &mut testimony.signature);
        let leaves = decompress(&testimony.compact_leaves, MAX_COMPACT_BYTES);
        let Some(compact_leaves) = leaves.filter(|leaves| {
            signature.station == io.context.membership.get_station(slot)
                && leaves.len() <= MAX_COMPACT_BYTES
                && signature.key_proof.len() <= KEY_PROOF_BYTES
        }) else {
            io.reject_message();
            return Ok(());
        };
        testimony.compact_leaves = compact_leaves;
        if signature.key_proof.is_empty() {
            (signature.key_proof).clone_from(&self.key_proofs[slot]);
        } else {
            self.key_proofs[slot].clone_from(&signature.key_proof);
        }
        if self.accept_compact(io, &testimony)? {
            return Ok(());
        }
        let deferred_bytes: usize = (self.deferred.iter())
            .filter(|deferred| deferred.slot == slot)
            .map(|deferred| deferred.testimony.compact_leaves.len() + DEFERRED_OVERHEAD_BYTES)
            .sum();
        if deferred_bytes < MAX_DEFERRED_BYTES_PER_SLOT {
            let (now_ms, delays) = (io.context.now.monotonic_ms, io.context.delays);
            let wait_ms = (delays.max_round_trip_ms).clamp(REBUILD_RETRY_MS, MAX_REBUILD_WAIT_MS);
            self.deferred.push(DeferredTestimony {
                slot,
                testimony,
                arrival_ms: now_ms,
                retry_ms: now_ms + MIN_REBUILD_RETRY_MS,
                deadline_ms: now_ms + wait_ms,
                has_requested_blocks: false,
            });
        }
        Ok(())
    }

    /// Signs one testimony of the vouches with timestamps from `from_ms` on, if there are any.
    fn sign_vouches(&mut self, io: &mut SlotIo<'_>, signer: &Signer, from_ms: u64) -> Result<()> {
        (io.store.ledger_mut()).take_vouches(&mut self.leaves, from_ms, io.context.get_expiry_ms());
        if self.leaves.as_bytes().is_empty() {
            return Ok(());
        }
        let statement = create_statement(io.context.membership.cell, self.leaves.as_bytes());
        let signature = signer.sign(&statement.digest(&io.context.registry.fingerprint()));
        let testimony = CompactTestimony::new(statement, signature, self.leaves.as_bytes());
        io.store_evidence(testimony.expand(self.leaves.as_bytes()), Some(&self.leaves))?;
        self.held.push(testimony);
        Ok(())
    }

    /// Returns false if the local readings do not reproduce the signed root.
    fn accept_compact(
        &mut self,
        io: &mut SlotIo<'_>,
        testimony: &CompactTestimony,
    ) -> Result<bool> {
        if io.store.evidence().is_known(&testimony.get_id()) {
            return Ok(true);
        }
        let (ledger, leaves) = (io.store.ledger_mut(), &mut self.leaves);
        let is_rebuilt = (ledger.rebuild_leaves(&testimony.compact_leaves, leaves)).is_some()
            && io.is_authentic(&testimony.expand(leaves.as_bytes()));
        if is_rebuilt {
            io.store_evidence(testimony.expand(leaves.as_bytes()), Some(leaves))?;
        }
        Ok(is_rebuilt)
    }
}

impl CompactTestimony {
    /// Shortens the verified testimony with the packed `leaves`.
    pub(crate) fn new(statement: Statement, signature: Signature, leaves: &[u8]) -> Self {
        Self {
            statement,
            signature,
            compact_leaves: encode_compact_leaves(iterate_items(leaves)),
        }
    }
    fn get_id(&self) -> EvidenceId {
        EvidenceId::new(self.signature.station, &self.statement, None)
    }

    /// Returns the long form, given its packed `leaves`.
    pub(crate) fn expand<'a>(&self, leaves: &'a [u8]) -> Evidence<'a> {
        Evidence::Whole(self.statement, self.signature.clone(), leaves)
    }
}

#[cfg(test)]
mod tests {
    use pastnet_deployment::{DeploymentSpec, Provisioned, SensorClass, provision};
    use pastnet_protocol::{Frame, MAX_FRAME_BYTES, SensorId};
    use rand::SeedableRng;

    use super::*;
    use crate::save::Saver;
    use crate::store::Store;
    use crate::test_support::{CELL, Environment, START_MS};

    fn provision_cell() -> Provisioned {
        let class = SensorClass {
            count: 2,
            window_length: Some(1),
            ..SensorClass::default()
        };
        let spec = DeploymentSpec::generate_with_classes(7, &[class]);
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        provision(&spec, &mut random, START_MS).unwrap()
    }

    /// Returns a frame with the first reading of the sensor `number`.
    fn create_frame(provisioned: &Provisioned, number: u32, timestamp_ms: u64) -> Vec<u8> {
        let id = SensorId::new(CELL, number);
        let mut sensor = (provisioned
            .issuer
            .issue_state(&provisioned.registry, id, START_MS))
        .unwrap();
        // The log holds plain frames.
        sensor.disable_encryption();
        sensor.set_clock(0, timestamp_ms, 1);
        sensor.take_reading(0, &[None]).unwrap();
        let mut buffer = [0; MAX_FRAME_BYTES];
        let transmission = (0..60_000).find_map(|now_ms| {
            sensor.handle_timeout(now_ms);
            sensor.skip_persist();
            sensor.poll_transmit(now_ms, &mut buffer)
        });
        buffer[..transmission.unwrap().length].to_vec()
    }

    fn store_frame(context: &Context<'_>, store: &mut Store, frame: &[u8]) {
        let frame = Frame::parse(frame).unwrap();
        assert!(Saver::default().restore_frame(store, &frame, 1, context.get_arrival()));
    }

    /// Has the slots 0 to 4 vouch for `frames`, and passes their testimony to `testifier`.
    fn deliver_testimony(
        provisioned: &Provisioned,
        (frames, backlog_ms): (&[&[u8]], Option<u64>),
        testifier: &mut Testifier,
        (context, receiver_store): (&Context<'_>, &mut Store),
    ) {
        let mut actions = Actions::new(context.membership);
        for slot in (0..5).map(SlotId) {
            let (environment, mut store) = Environment::open(provisioned, slot);
            let own_context = &environment.create_context(context.now.monotonic_ms);
            let mut signer = Testifier::default();
            signer.backlog_ms.fill(backlog_ms);
            (frames.iter()).for_each(|frame| store_frame(own_context, &mut store, frame));
            signer
                .handle_timeout(&mut SlotIo::new(own_context, &mut store, &mut actions))
                .unwrap();
            let context = &Context {
                sender: slot,
                ..*context
            };
            for mut testimony in signer.held {
                testimony.compact_leaves = compress(&testimony.compact_leaves);
                let io = &mut SlotIo::new(context, receiver_store, &mut actions);
                testifier.handle_testimony(io, testimony).unwrap();
            }
        }
    }

    #[test]
    fn fresh_reading_is_certified_at_a_slot_that_still_lacks_the_backlog() {
        let (provisioned, now_ms) = (provision_cell(), 2 * BACKLOG_AGE_MS);
        let old_frame = create_frame(&provisioned, 0, START_MS);
        let fresh_frame = create_frame(&provisioned, 1, START_MS + now_ms - 1000);
        let (receiver, mut store) = Environment::open(&provisioned, SlotId(6));
        let (context, mut testifier) = (&receiver.create_context(now_ms), Testifier::default());
        store_frame(context, &mut store, &fresh_frame);
        let frames = (&[&old_frame[..], &fresh_frame][..], Some(now_ms));
        deliver_testimony(&provisioned, frames, &mut testifier, (context, &mut store));
        assert_eq!(store.ledger().certified_count(), 1);
        assert_eq!(testifier.deferred.len(), 5);
    }

    #[test]
    fn testimony_of_q_slots_certifies_a_reading_once_its_block_has_arrived() {
        let provisioned = provision_cell();
        let frame = create_frame(&provisioned, 0, START_MS);
        let (receiver, mut receiver_store) = Environment::open(&provisioned, SlotId(6));
        let (mut testifier, mut actions) =
            (Testifier::default(), Actions::new(receiver.membership));
        let receiving = (&receiver.create_context(1000), &mut receiver_store);
        deliver_testimony(&provisioned, (&[&frame], None), &mut testifier, receiving);
        assert_eq!(
            (
                testifier.deferred.len(),
                receiver_store.ledger().row_count()
            ),
            (5, 0)
        );
        testifier.testimony_ms = u64::MAX;
        for retry_ms in [1016, 1032, 1064] {
            assert_eq!(testifier.get_next_timeout(), retry_ms);
            let context = &receiver.create_context(retry_ms);
            let io = &mut SlotIo::new(context, &mut receiver_store, &mut actions);
            assert_eq!(testifier.retry_deferred(io).unwrap(), []);
        }
        let context = &receiver.create_context(1128);
        store_frame(context, &mut receiver_store, &frame);
        assert_eq!(
            testifier
                .retry_deferred(&mut SlotIo::new(context, &mut receiver_store, &mut actions))
                .unwrap(),
            []
        );
        assert_eq!(receiver_store.ledger().certified_count(), 1);
    }
}
