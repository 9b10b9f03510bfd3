//! Finds how far a station is proven to have evolved its signing key.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use pastnet_evidence::read::{Request, Response, Selection, StatementQuery};
use pastnet_evidence::{Registry, SignatureVerifier, get_key_period};
use pastnet_protocol::{CellId, StationId};

use crate::operation::Failure;
use crate::registry::list_member_stations;
use crate::{
    Client, ClientError, MIN_STRAGGLER_WAIT, Sufficiency, collect_responses, create_straggler_wait,
};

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
            let period = match self.request(member, &request).await {
                Ok(response @ (Response::Summary(..) | Response::Statements { .. })) => {
                    Ok(verify_latest_period(&registry, station, response))
                }
                Ok(Response::Refused(refusal)) => Err(Failure::Refused(refusal)),
                Ok(_) => Err(Failure::Unexpected),
                Err(_) => Err(Failure::Connection),
            };
            (member, period)
        };
        // The members outside a quorum can only prove a later period.
        let assess = |results: &[PeriodResult]| match find_latest_period(results)
            >= Some(sufficient_period)
        {
            true => Sufficiency::Complete,
            false => Sufficiency::from_count(
                results.iter().filter(|(_, period)| period.is_ok()).count(),
                registry.parameters().quorum.size(),
            ),
        };
        let requests = members.iter().copied().map(send_request);
        let wait = create_straggler_wait(MIN_STRAGGLER_WAIT);
        let results = collect_responses(requests, assess, wait).await;
        if assess(&results) == Sufficiency::Insufficient {
            let causes = BTreeMap::from_iter((results.iter()).filter_map(|(member, period)| {
                Some((*member, period.as_ref().err()?.to_string()))
            }));
            let failures = (causes.iter()).map(|(member, cause)| (*member, Some(cause.as_str())));
            return Err(ClientError::new_no_quorum(&registry, cell, failures));
        }
        Ok(find_latest_period(&results))
    }
}

/// A member, and the latest period that its response proves.
type PeriodResult = (StationId, Result<Option<u32>, Failure>);

fn find_latest_period(results: &[PeriodResult]) -> Option<u32> {
    (results
        .iter()
        .filter_map(|(_, period)| *period.as_ref().ok()?))
    .max()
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
