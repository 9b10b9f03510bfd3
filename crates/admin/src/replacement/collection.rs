//! Collects the statements that a station has signed, for the record that retires it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Result, bail, ensure};
use futures::future::{Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use pastnet_evidence::read::{Request, Response, StatementCursor, StatementQuery};
use pastnet_evidence::{Scope, SignatureVerifier, SigningHistory, get_exposure_limit};
use pastnet_protocol::{CellId, StationId};

use super::OperatorEnvironment;

/// More than an honest member can hold of one signer within its quotas.
const MAX_LIST_LENGTH: usize = 1 << 22;
/// A longer list goes into the record only if the quorum needs it. An honest signer reaches this
/// length only with seals, after 22 months of a declared capture.
const MAX_OPTIONAL_LIST_LENGTH: usize = 16_384;
const RETRY_DELAY_MS: u64 = 500;
/// The other members get as long again as the quorum took, within these bounds. One that gives no
/// list may have to catch up like an empty disk.
const STRAGGLER_WAIT_RANGE_MS: (u64, u64) = (2 * RETRY_DELAY_MS, 60_000);

/// Returns what `member` holds of the signatures of `signer`.
pub(super) async fn fetch_list(
    environment: &impl OperatorEnvironment,
    (cell, signer): (CellId, StationId),
    member: StationId,
    must_be_final: bool,
) -> Result<SigningHistory> {
    let registry = environment.get_registry();
    let mut query = StatementQuery {
        cell,
        signer,
        from_period: get_exposure_limit(&registry, signer, environment.get_time_ms()),
        after: None,
    };
    let (mut history, mut verifier) = (SigningHistory::default(), SignatureVerifier::default());
    let mut length = 0;
    loop {
        let request = Request::ListStatements(query);
        let (statements, has_more) = match environment.send_request(member, &request).await? {
            Response::Statements {
                is_final: false, ..
            } if must_be_final => {
                bail!("it is catching up or lacks the revocation")
            }
            Response::Statements {
                statements,
                has_more,
                ..
            } => (statements, has_more),
            Response::Refused(refusal) => bail!("refused: {refusal}"),
            _ => bail!("the response does not match the request"),
        };
        history.add_statements(&registry, &mut verifier, signer, &statements);
        if !has_more {
            fetch_cell_records(environment, cell, member).await?;
            history.add_source(cell, member);
            return Ok(history);
        }
        length += statements.len();
        query.after = (statements.last()).map(|entry| StatementCursor::new(&entry.0, &entry.1));
        ensure!(
            query.after.is_some() && length <= MAX_LIST_LENGTH,
            "its list has an empty page or more than {MAX_LIST_LENGTH} entries"
        );
    }
}

/// Adds to the operator's registry the records of `cell` that `member` holds, so that the record
/// that retires a station can list those that the cell made.
async fn fetch_cell_records(
    environment: &impl OperatorEnvironment,
    cell: CellId,
    member: StationId,
) -> Result<()> {
    let request = Request::ListRecords {
        scope: Scope::Cell(cell),
    };
    let (Response::RecordIds(mut ids) | Response::IncompleteRecordIds(mut ids)) =
        environment.send_request(member, &request).await?
    else {
        bail!("it does not list its records");
    };
    let mut previous_count = usize::MAX;
    loop {
        let registry = environment.get_registry();
        ids.retain(|id| registry.get_record(id).is_none());
        if ids.is_empty() {
            return Ok(());
        }
        ensure!(
            ids.len() < previous_count,
            "it does not deliver its records"
        );
        previous_count = ids.len();
        let request = Request::GetRecords { ids: ids.clone() };
        if let Response::Records(delivered) = environment.send_request(member, &request).await? {
            environment.insert_records(delivered);
        }
    }
}

/// Returns the union of the final lists of at least `q` members other than the revoked `signer`.
/// A member that fails is asked again until `deadline_ms`; one that makes progress has no deadline.
pub(super) async fn collect_final_lists(
    environment: &impl OperatorEnvironment,
    (cell, signer): (CellId, StationId),
    deadline_ms: u64,
) -> Result<SigningHistory> {
    let (registry, start_ms) = (environment.get_registry(), environment.get_time_ms());
    let quorum_size = registry.parameters().quorum.size();
    let failures = RefCell::new(BTreeMap::new());
    let fetch_final_list = async |member| loop {
        match fetch_list(environment, (cell, signer), member, true).await {
            Ok(list) => break Some(list),
            Err(error) if environment.get_time_ms() >= deadline_ms => {
                failures.borrow_mut().insert(member, error);
                break None;
            }
            Err(_) => environment.sleep(RETRY_DELAY_MS).await,
        }
    };
    let members = registry.get_members(cell).unwrap_or_default().iter();
    let mut pending: FuturesUnordered<_> = (members.filter(|member| member.station != signer))
        .map(|member| fetch_final_list(member.station))
        .collect();
    let mut lists = Vec::new();
    while lists.len() < quorum_size {
        if lists.len() + pending.len() < quorum_size {
            let describe_failure = |(member, error): (&StationId, &anyhow::Error)| {
                let name = registry.get_station(*member).map(|station| &*station.name);
                format!("\n  {}: {error:#}", name.unwrap_or_default())
            };
            bail!(
                "fewer than {quorum_size} members of cell {cell} listed the station's signatures:{}",
                String::from_iter(failures.borrow().iter().map(describe_failure))
            );
        }
        lists.extend(pending.next().await.flatten());
    }
    let (min_wait_ms, max_wait_ms) = STRAGGLER_WAIT_RANGE_MS;
    let elapsed_ms = environment.get_time_ms().saturating_sub(start_ms);
    let mut timeout = pin!(environment.sleep(elapsed_ms.clamp(min_wait_ms, max_wait_ms)));
    while let Either::Left((Some(list), _)) = select(pending.next(), &mut timeout).await {
        lists.extend(list);
    }
    lists.sort_by_key(SigningHistory::count_roots);
    let mut history = SigningHistory::default();
    for (index, list) in lists.into_iter().enumerate() {
        if index < quorum_size || list.count_roots() <= MAX_OPTIONAL_LIST_LENGTH {
            history.merge(list);
        }
    }
    Ok(history)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use pastnet_deployment::{Change, ChangeBuilder};
    use pastnet_evidence::test_support::{CELL, TestCell};
    use pastnet_evidence::{Record, Registry, Statement, StatementKind, hash_leaf};
    use tokio::time::Instant;

    use super::*;

    const DEADLINE_MS: u64 = 30_000;

    /// How the member with an id answers.
    #[derive(Clone, Copy)]
    struct Answer {
        is_final_from_ms: u64,
        delay_ms: u64,
        root_count: usize,
    }

    const PROMPT: Answer = Answer {
        is_final_from_ms: 0,
        delay_ms: 0,
        root_count: 1,
    };
    const NEVER_FINAL: Answer = Answer {
        is_final_from_ms: u64::MAX,
        ..PROMPT
    };

    struct Members {
        cell: TestCell,
        start: Instant,
        get_answer: fn(u16) -> Answer,
    }

    impl OperatorEnvironment for Members {
        fn get_time_ms(&self) -> u64 {
            self.start.elapsed().as_millis() as u64
        }

        async fn sleep(&self, duration_ms: u64) {
            tokio::time::sleep(Duration::from_millis(duration_ms)).await;
        }

        async fn send_request(&self, station: StationId, request: &Request) -> Result<Response> {
            if let Request::ListRecords { .. } = request {
                return Ok(Response::RecordIds(Vec::new()));
            }
            let answer = (self.get_answer)(station.0);
            self.sleep(answer.delay_ms).await;
            let sign_root = |number: usize| {
                let statement = Statement {
                    kind: StatementKind::Testimony,
                    cell: CELL,
                    leaf_count: 1,
                    root: hash_leaf(format!("{station} {number}").as_bytes()),
                };
                let digest = statement.digest(&self.cell.registry.fingerprint());
                (statement, self.cell.signers[0].sign(&digest))
            };
            Ok(Response::Statements {
                statements: (0..answer.root_count).map(sign_root).collect(),
                has_more: false,
                is_final: self.get_time_ms() >= answer.is_final_from_ms,
            })
        }

        fn get_registry(&self) -> Arc<Registry> {
            Arc::new(self.cell.registry.clone())
        }

        async fn refresh_registry(&self, _: &[CellId]) -> Result<()> {
            unreachable!("the collection reads no record")
        }

        fn insert_records(&self, _: Vec<Record>) {
            unreachable!("the members list no record")
        }

        fn get_lease_holder(&self) -> pastnet_evidence::Hash {
            unreachable!("the collection writes no record")
        }

        fn start_change(&self) -> Result<ChangeBuilder> {
            unreachable!("the collection writes no record")
        }

        fn commit_change(&self, _: Change) -> Result<()> {
            unreachable!("the collection writes no record")
        }

        async fn publish_changes(&self, _: &[CellId]) -> Result<()> {
            unreachable!("the collection writes no record")
        }
    }

    /// Returns the number of collected roots of station 0, and the virtual time taken.
    async fn count_collected_roots(get_answer: fn(u16) -> Answer) -> (Result<usize>, u64) {
        let members = Members {
            cell: TestCell::new(0),
            start: Instant::now(),
            get_answer,
        };
        let result = collect_final_lists(&members, (CELL, StationId(0)), DEADLINE_MS).await;
        (
            result.map(|history| history.count_roots()),
            members.get_time_ms(),
        )
    }

    #[tokio::test(start_paused = true)]
    async fn straggler_gets_as_long_again_as_the_quorum_took() {
        let (result, time_ms) = count_collected_roots(|station| match station {
            5 => Answer {
                is_final_from_ms: 10_000,
                ..PROMPT
            },
            6 => NEVER_FINAL,
            _ => PROMPT,
        })
        .await;
        assert_eq!((result.unwrap(), time_ms), (5, 20_000));
    }

    #[tokio::test(start_paused = true)]
    async fn retiring_station_does_not_complete_the_quorum() {
        let get_answer = |station| if station < 5 { PROMPT } else { NEVER_FINAL };
        let message = count_collected_roots(get_answer)
            .await
            .0
            .unwrap_err()
            .to_string();
        assert_eq!(message.matches("catching up").count(), 2, "{message}");
    }

    #[tokio::test(start_paused = true)]
    async fn slow_list_has_no_deadline() {
        let get_answer = |_| Answer {
            delay_ms: 10 * DEADLINE_MS,
            ..PROMPT
        };
        assert_eq!(count_collected_roots(get_answer).await.0.unwrap(), 6);
    }

    #[tokio::test(start_paused = true)]
    async fn long_list_is_used_only_if_the_quorum_needs_it() {
        const LONG: Answer = Answer {
            root_count: MAX_OPTIONAL_LIST_LENGTH + 1,
            ..PROMPT
        };
        let get_answer = |station| if station == 1 { LONG } else { PROMPT };
        assert_eq!(count_collected_roots(get_answer).await.0.unwrap(), 5);
        let get_answer = |station| match station {
            1 => LONG,
            2 => NEVER_FINAL,
            _ => PROMPT,
        };
        assert_eq!(
            count_collected_roots(get_answer).await.0.unwrap(),
            4 + LONG.root_count
        );
    }
}
