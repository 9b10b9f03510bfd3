//! Routes the requests that only an archiver sends.

use pastnet_evidence::read::{Refusal, Request, Response};

use super::{Notary, refuse_request};
use crate::Result;
use crate::context::{Context, SlotIo};

impl Notary {
    /// Answers those requests, and passes any other to [`Self::handle_request`].
    pub fn route_request(&mut self, context: &Context<'_>, request: Request) -> Result<Response> {
        (self.sealed_summaries).remove_idle_scans(context.now.monotonic_ms);
        let io = &mut SlotIo::new(context, &mut self.store, &mut self.actions);
        let response = match request {
            Request::SealedSummary(_) if !context.is_caught_up => {
                Ok(Response::Refused(Refusal::CatchingUp))
            }
            Request::SealedSummary(query) => {
                io.store.commit_testimony()?;
                self.sealed_summaries.handle_query(io, query)
            }
            Request::GetSignatures { queries, .. } => io.collect_signatures(&queries),
            _ => return self.handle_request(context, request),
        };
        Ok(response.unwrap_or_else(|error| {
            refuse_request(format!("the station cannot read its data: {error}"))
        }))
    }
}
