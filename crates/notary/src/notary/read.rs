//! Routes a reader's request to the component that answers it.

use pastnet_evidence::read::{Refusal, Request, Response, TARGET_RESPONSE_BYTES};

use super::Notary;
use crate::Result;
use crate::context::Context;
use crate::read::{self, Holdings};
use crate::store::seals;
use crate::sync::SlotIo;

const MAX_LISTED_SEGMENTS: usize = 4096;

impl Notary {
    /// Answers a request that names this notary's cell.
    pub fn handle_request(&mut self, context: &Context<'_>, request: Request) -> Result<Response> {
        let (store, actions) = (&mut self.store, &mut self.actions);
        store.commit_testimony()?;
        let (holdings, cell) = (Holdings { context, store }, context.membership.cell.0);
        let response = match request {
            Request::Summary { .. } | Request::Poll(_) | Request::ListUnsealable { .. }
                if !context.is_caught_up =>
            {
                Ok(Response::Refused(Refusal::CatchingUp))
            }
            Request::Summary {
                nonce, selection, ..
            } => (holdings.create_summary(nonce, selection)).map(Response::Summary),
            Request::Poll(poll) => Ok((self.sessions)
                .handle_poll(&holdings, actions, &poll)
                .map_or_else(Response::Refused, |update| Response::Update(update.into()))),
            Request::Evidence { selection } => (holdings.collect_evidence(actions, &selection))
                .map(|(excerpts, complete)| Response::Evidence { excerpts, complete }),
            Request::WriteBack { excerpts, .. } => {
                match read::store_certificates(&mut SlotIo::new(context, store, actions), excerpts)?
                {
                    true => Ok(Response::Stored),
                    false => Ok(refuse_request(format!(
                        "no excerpt is valid testimony of cell {cell}"
                    ))),
                }
            }
            Request::ListSegments { from_ms, to_ms, .. } => (store.segments())
                .list_intact(from_ms, to_ms, None, MAX_LISTED_SEGMENTS)
                .map(|segments| Response::Segments {
                    has_more: segments.len() == MAX_LISTED_SEGMENTS,
                    segments,
                }),
            Request::ListUnsealable { to_ms, .. } => Ok(Response::Unsealable(
                crate::seal::list_unsealable(context, store.ledger(), to_ms),
            )),
            Request::ListStatements(query) => {
                crate::replacement::list_statements(context, store, &query)
            }
            Request::PutSegment { id, bytes, .. } => {
                match seals::restore_seal(&mut SlotIo::new(context, store, actions), id, &bytes)? {
                    true => Ok(Response::Stored),
                    false => Ok(refuse_request(format!(
                        "the file is not a seal of cell {cell} with a quorum of valid signatures"
                    ))),
                }
            }
            Request::GetSegment { id, offset, .. } => (store.segments())
                .read_chunk(&id, offset, TARGET_RESPONSE_BYTES)
                .map(|(bytes, size_bytes)| Response::SegmentChunk { bytes, size_bytes }),
            _ => Ok(refuse_request("the request names no cell")),
        };
        Ok(response.unwrap_or_else(|error| {
            refuse_request(format!("the station cannot read its data: {error}"))
        }))
    }
}

/// Returns the response to a request that is invalid for `reason`.
pub fn refuse_request(reason: impl ToString) -> Response {
    Response::Refused(Refusal::Invalid(reason.to_string()))
}
