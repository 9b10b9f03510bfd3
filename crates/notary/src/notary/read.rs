//! Routes a reader's request to the component that answers it.

use pastnet_evidence::read::{Refusal, Request, Response, TARGET_RESPONSE_BYTES};

use super::Notary;
use crate::Result;
use crate::read::{self, Holdings};
use crate::shared::Shared;
use crate::store::seals;

const MAX_LISTED_SEGMENTS: usize = 4096;

impl Notary {
    /// Answers a request that names this notary's cell.
    pub fn handle_request(&mut self, shared: &mut Shared, request: Request) -> Result<Response> {
        self.store.commit_testimony()?;
        let context = self.create_context(shared);
        let holdings = Holdings {
            context: &context,
            store: &self.store,
        };
        let response = match request {
            Request::Summary { .. } | Request::Poll(_) if !self.is_caught_up() => {
                Ok(Response::Refused(Refusal::CatchingUp))
            }
            Request::Summary {
                nonce, selection, ..
            } => (holdings.create_summary(nonce, selection)).map(Response::Summary),
            Request::Poll(poll) => Ok((self.sessions)
                .handle_poll(&holdings, &mut self.actions, &poll)
                .map_or_else(Response::Refused, |update| Response::Update(update.into()))),
            Request::Evidence { selection } => (holdings
                .collect_evidence(&mut self.actions, &selection))
            .map(|(excerpts, complete)| Response::Evidence { excerpts, complete }),
            Request::WriteBack { excerpts, .. } => Ok(
                match read::store_certificates(&context, &mut self.store, excerpts)? {
                    true => Response::Stored,
                    false => Response::Refused(Refusal::Invalid(format!(
                        "no excerpt is valid testimony of cell {}",
                        self.membership.cell.0
                    ))),
                },
            ),
            Request::ListSegments { from_ms, to_ms, .. } => self
                .store
                .segments()
                .list_intact(from_ms, to_ms, None, MAX_LISTED_SEGMENTS)
                .map(|segments| Response::Segments {
                    has_more: segments.len() == MAX_LISTED_SEGMENTS,
                    segments,
                }),
            Request::ListStatements(query) => crate::replacement::list_statements(
                &context,
                &self.store,
                self.store.segments(),
                &query,
            ),
            Request::PutSegment { id, bytes, .. } => Ok(
                match seals::restore_seal(&context, &mut self.store, &mut self.actions, id, &bytes)?
                {
                    true => Response::Stored,
                    false => Response::Refused(Refusal::Invalid(format!(
                        "the file is not a seal of cell {} with a quorum of valid signatures",
                        self.membership.cell.0
                    ))),
                },
            ),
            Request::GetSegment { id, offset, .. } => self
                .store
                .segments()
                .read_chunk(&id, offset, TARGET_RESPONSE_BYTES)
                .map(|(bytes, size_bytes)| Response::SegmentChunk { bytes, size_bytes }),
            _ => Ok(Response::Refused(Refusal::Invalid(
                "the request names no cell".to_owned(),
            ))),
        };
        Ok(response.unwrap_or_else(|error| {
            Response::Refused(Refusal::Invalid(format!(
                "the station cannot read its data: {error}"
            )))
        }))
    }
}
