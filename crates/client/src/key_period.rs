//! Finds how far a station is proven to have evolved its signing key.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use pastnet_evidence::read::{Request, Response, Selection, StatementQuery};
use pastnet_evidence::{Registry, SignatureVerifier, get_key_period};
use pastnet_protocol::{CellId, StationId};
use tokio::time::{Instant, timeout_at};

use crate::operation::Failure;
use crate::registry::list_member_stations;
use crate::{Client, ClientError};

/// How long the members outside a quorum are awaited. They can only prove a later period.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns the latest key period in which `station` validly signed a fresh summary or a
    /// statement that its peers hold. Returns early with a period of at least `sufficient_period`,
    /// and otherwise needs a quorum of each of the station's cells.
    ///
    /// A member of which they know no signature may still hold every key of its tenure. The result
    /// is `None` only for another station without a known signature.
    pub async fn find_latest_key_period(
        &self,
        station: StationId,
        sufficient_period: u32,
    ) -> Result<Option<u32>, ClientError> {
        let registry = self.get_registry();
        let tenures = (registry.list_cells().into_iter())
            .filter_map(|cell| Some((cell, registry.get_tenure(cell, station)?)));
        let lookups = tenures.map(async |(cell, tenure)| {
            let period = (self.fetch_latest_period(cell, station, sufficient_period)).await?;
            let first_period = get_key_period(tenure.since_ms).saturating_sub(1);
            Ok(period.or(tenure.until_ms.is_none().then_some(first_period)))
        });
        Ok(try_join_all(lookups).await?.into_iter().max().flatten())
    }

    async fn fetch_latest_period(
        &self,
        cell: CellId,
        station: StationId,
        sufficient_period: u32,
    ) -> Result<Option<u32>, ClientError> {
        let registry = self.get_registry();
        let members = list_member_stations(&registry, cell);
        let send_request = async |member| {
            let request = if member == station {
                Request::Summary {
                    nonce: rand::random(),
                    lease_ms: 0,
                    selection: Selection {
                        cell,
                        sensors: Vec::new(),
                    },
                }
            } else {
                Request::ListStatements(StatementQuery {
                    cell,
                    signer: station,
                    from_period: sufficient_period,
                    after: None,
                })
            };
            (member, self.request(member, &request).await)
        };
        let mut responses = FuturesUnordered::from_iter(members.iter().copied().map(send_request));
        let mut failures = BTreeMap::from_iter(members.iter().map(|member| (*member, None)));
        let spare_count = members.len() - registry.parameters().quorum.size();
        let mut deadline =
            Instant::now() + Duration::from_millis(self.get_options().page_timeout_ms);
        let mut latest_period = None;
        while let Ok(Some((member, response))) = timeout_at(deadline, responses.next()).await {
            let failure = match response {
                Ok(response @ (Response::Summary(..) | Response::Statements { .. })) => {
                    latest_period =
                        latest_period.max(verify_latest_period(&registry, station, response));
                    None
                }
                Ok(Response::Refused(refusal)) => Some(Failure::Refused(refusal)),
                Ok(_) => Some(Failure::Unexpected),
                Err(_) => Some(Failure::Connection),
            };
            match failure {
                Some(failure) => failures.insert(member, Some(failure.to_string())),
                None => failures.remove(&member),
            };
            if latest_period >= Some(sufficient_period) {
                return Ok(latest_period);
            }
            if failures.len() <= spare_count {
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        if failures.len() > spare_count {
            let failures = (failures.iter()).map(|(member, cause)| (*member, cause.as_deref()));
            return Err(ClientError::new_no_quorum(&registry, cell, failures));
        }
        Ok(latest_period)
    }
}

/// Returns the period of the latest signature by `station` in `response`, if it is valid.
fn verify_latest_period(
    registry: &Registry,
    station: StationId,
    response: Response,
) -> Option<u32> {
    let fingerprint = registry.fingerprint();
    let (digest, signature) = match response {
        Response::Summary(summary, _) => (summary.body.digest(&fingerprint), summary.signature),
        Response::Statements { statements, .. } => {
            let (statement, signature) = statements
                .into_iter()
                .max_by_key(|(_, signature)| signature.period)?;
            (statement.digest(&fingerprint), signature)
        }
        _ => return None,
    };
    let is_valid = signature.station == station
        && SignatureVerifier::default()
            .verify(registry, &digest, &signature)
            .is_ok();
    is_valid.then_some(signature.period)
}
