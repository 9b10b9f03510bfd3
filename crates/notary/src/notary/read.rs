//! Routes a reader's request to the component that answers it.

use pastnet_evidence::read::{Refusal, Request, Response, TARGET_RESPONSE_BYTES};

use super::Notary;
use crate::Result;
use crate::context::{Context, SlotIo};
use crate::read;
use crate::replacement::{list_statements, list_testimony};
use crate::seal::list_unsealable;
use crate::store::seals;

const MAX_LISTED_SEGMENTS: usize = 4096;

impl Notary {
    /// Answers a request that names this notary's cell.
    pub fn handle_request(&mut self, context: &Context<'_>, request: Request) -> Result<Response> {
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        io.store.commit_testimony()?;
        let (segments, cell) = (io.store.segments(), context.membership.cell.0);
        let get_refill_ages = || self.sync.testimony.set.get_refill_ages(context);
        let response = match request {
            Request::Summary { .. }
            | Request::UncertifiedSummary { .. }
            | Request::Poll(_)
            | Request::ListUnsealable { .. }
                if !context.is_caught_up =>
            {
                Ok(Response::Refused(Refusal::CatchingUp))
            }
            Request::Summary {
                nonce, selection, ..
            } => (io.create_summary(nonce, selection)).map(|summary| {
                Response::Summary(summary, get_refill_ages().select_for_nonce(&nonce))
            }),
            Request::UncertifiedSummary { nonce, selection } => (io
                .create_uncertified_summary(nonce, selection))
            .map(|summary| Response::Summary(summary, Default::default())),
            Request::Contradictions { selection, indices } => {
                io.collect_contradictions(&selection, &indices)
            }
            Request::Poll(poll) => Ok((self.sessions).handle_poll(io, &poll).map_or_else(
                Response::Refused,
                |mut update| {
                    update.refill_ages = get_refill_ages();
                    Response::Update(update.into())
                },
            )),
            Request::Evidence { selection } => io.collect_evidence(&selection),
            Request::MoreEvidence {
                selection,
                skipped_count,
            } => io.collect_evidence_part(&selection, skipped_count),
            Request::WriteBack { excerpts, .. } => {
                let is_stored = read::store_certificates(io, excerpts)?;
                let reason = format!("no excerpt is valid testimony of cell {cell}");
                Ok(acknowledge_request(is_stored, reason))
            }
            Request::ListSegments { from_ms, to_ms, .. } => segments
                .list_intact(from_ms, to_ms, None, MAX_LISTED_SEGMENTS)
                .map(|segments| Response::Segments {
                    has_more: segments.len() == MAX_LISTED_SEGMENTS,
                    segments,
                }),
            Request::DigestSegments { ranges_ms, .. } => segments
                .digest_ranges(&ranges_ms)
                .map(Response::SegmentDigests),
            Request::ListUnsealable { to_ms, .. } => {
                Ok(Response::Unsealable(list_unsealable(io, to_ms)))
            }
            Request::ListStatements(query) => list_statements(io, &query),
            Request::ListTestimony(query) => list_testimony(io, &query),
            Request::PutSegment { id, bytes, .. } => {
                let is_stored = seals::restore_seal(io, id, &bytes)?;
                let reason = format!(
                    "the file is not a seal of cell {cell} with a quorum of valid signatures"
                );
                Ok(acknowledge_request(is_stored, reason))
            }
            Request::GetSegment { id, offset, .. } => segments
                .read_chunk(&id, offset, TARGET_RESPONSE_BYTES)
                .map(|(bytes, size_bytes)| Response::SegmentChunk { bytes, size_bytes }),
            _ => Ok(refuse_request("the request names no cell")),
        };
        Ok(response.unwrap_or_else(|error| {
            refuse_request(format!("the station cannot read its data: {error}"))
        }))
    }
}

/// Returns the response to a write, which is invalid for `reason` unless it `is_stored`.
fn acknowledge_request(is_stored: bool, reason: impl ToString) -> Response {
    match is_stored {
        true => Response::Stored,
        false => refuse_request(reason),
    }
}

/// Returns the response to a request that is invalid for `reason`.
pub fn refuse_request(reason: impl ToString) -> Response {
    Response::Refused(Refusal::Invalid(reason.to_string()))
}
