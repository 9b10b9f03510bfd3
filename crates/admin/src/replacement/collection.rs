//! Collects the statements that a station has signed, for the record that retires it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::{Result, bail, ensure};
use futures::future::{Either, select};
use futures::stream::{FuturesUnordered, StreamExt};
use pastnet_evidence::read::{
    HeldTestimony, Request, Response, RootPrefix, StatementCursor, StatementQuery, TestimonyQuery,
};
use pastnet_evidence::{
    Scope, Signature, SignatureVerifier, SigningHistory, Statement, get_exposure_limit,
};
use pastnet_protocol::{CellId, StationId};

use super::OperatorEnvironment;
use super::handover::{
    CommonTestimony, Delivery, StatementList, find_first_hidden_period, keep_all_statements,
    keep_known_statements, remove_long_answers,
};

/// More than an honest member can hold of one signer within its quotas.
const MAX_LIST_LENGTH: usize = 1 << 22;
const RETRY_DELAY_MS: u64 = 500;
/// The other members get as long again as the quorum took, within these bounds. One that gives no
/// list may have to catch up like an empty disk.
const STRAGGLER_WAIT_RANGE_MS: (u64, u64) = (2 * RETRY_DELAY_MS, 60_000);

/// The requests for the signatures that `signer` has made in `cell`.
struct Collector<'a, E> {
    environment: &'a E,
    cell: CellId,
    signer: StationId,
    must_be_final: bool,
}

impl<E: OperatorEnvironment> Collector<'_, E> {
    fn get_exposure_limit(&self) -> u32 {
        let (registry, now_ms) = (
            self.environment.get_registry(),
            self.environment.get_time_ms(),
        );
        get_exposure_limit(&registry, self.signer, now_ms)
    }

    async fn send_request(&self, member: StationId, request: &Request) -> Result<Response> {
        match self.environment.send_request(member, request).await? {
            Response::Statements {
                is_final: false, ..
            }
            | Response::Testimony {
                is_final: false, ..
            } if self.must_be_final => {
                bail!("it is catching up or lacks the revocation")
            }
            Response::Refused(refusal) => bail!("refused: {refusal}"),
            response => Ok(response),
        }
    }

    fn is_signed(
        &self,
        verifier: &mut SignatureVerifier,
        statement: &Statement,
        signature: &Signature,
    ) -> bool {
        let registry = self.environment.get_registry();
        let digest = statement.digest(&registry.fingerprint());
        (statement.cell, signature.station) == (self.cell, self.signer)
            && verifier.verify(&registry, &digest, signature).is_ok()
    }

    /// Returns the seals and the whole testimony that `member` has held, at least from `from_period` on.
    async fn fetch_list(&self, member: StationId, from_period: u32) -> Result<StatementList> {
        let mut query = StatementQuery {
            cell: self.cell,
            signer: self.signer,
            from_period,
            after: None,
        };
        let (mut list, mut verifier) = (StatementList::new(), SignatureVerifier::default());
        let mut length = 0;
        loop {
            let response = self
                .send_request(member, &Request::ListStatements(query))
                .await?;
            let Response::Statements {
                statements,
                has_more,
                ..
            } = response
            else {
                bail!("the response does not match the request");
            };
            for (statement, signature) in &statements {
                if self.is_signed(&mut verifier, statement, signature) {
                    let period = list.entry(*statement).or_default();
                    *period = signature.period.max(*period);
                }
            }
            if !has_more {
                fetch_cell_records(self.environment, self.cell, member).await?;
                return Ok(list);
            }
            length += statements.len();
            query.after = (statements.last()).map(|entry| StatementCursor::new(&entry.0, &entry.1));
            require_progress(query.after.is_some(), length)?;
        }
    }

    /// Returns the leaves that `member` stores of `root_prefixes` and of the testimony that its list omits,
    /// if they are signed in `from_period` or later, and `is_needed`.
    async fn fetch_delivery(
        &self,
        member: StationId,
        (root_prefixes, from_period): (Vec<RootPrefix>, u32),
        is_needed: impl Fn(&Statement) -> bool,
    ) -> Result<Delivery> {
        let mut query = TestimonyQuery {
            cell: self.cell,
            signer: self.signer,
            root_prefixes,
            after: None,
        };
        let (mut delivery, mut verifier) = (Delivery::default(), SignatureVerifier::default());
        let mut length = 0;
        loop {
            let request = Request::ListTestimony(query.clone());
            let Response::Testimony {
                entries, has_more, ..
            } = self.send_request(member, &request).await?
            else {
                bail!("the response does not match the request");
            };
            for entry in &entries {
                if let Some((statement, signature)) = entry.check_inclusion()
                    && signature.period >= from_period
                    && is_needed(statement)
                    && self.is_signed(&mut verifier, statement, signature)
                {
                    delivery.add_testimony(entry, *statement, signature.period);
                }
            }
            if !has_more {
                return Ok(delivery);
            }
            length += entries.len();
            let after = entries.last().map(HeldTestimony::get_cursor);
            require_progress(after > query.after, length)?;
            query.after = after;
        }
    }

    /// Returns the results of `fetch` for at least `q` members other than the signer. A member that fails is
    /// asked again until `deadline_ms`; one that makes progress has no deadline. Once the quorum is
    /// complete, only the members that are `is_awaited` get further time.
    async fn collect_quorum<T>(
        &self,
        deadline_ms: u64,
        is_awaited: impl Fn(&StationId) -> bool,
        fetch: impl AsyncFn(StationId) -> Result<T>,
    ) -> Result<BTreeMap<StationId, T>> {
        let (environment, cell) = (self.environment, self.cell);
        let (registry, start_ms) = (environment.get_registry(), environment.get_time_ms());
        let quorum_size = registry.parameters().quorum.size();
        let failures = RefCell::new(BTreeMap::new());
        let repeat_fetch = async |member| loop {
            match fetch(member).await {
                Ok(result) => break Some((member, result)),
                Err(error) if environment.get_time_ms() >= deadline_ms => {
                    failures.borrow_mut().insert(member, error);
                    break None;
                }
                Err(_) => environment.sleep(RETRY_DELAY_MS).await,
            }
        };
        let members = registry.get_members(cell).unwrap_or_default().iter();
        let members = members.map(|it| it.station).filter(|it| *it != self.signer);
        let mut pending = FuturesUnordered::from_iter(members.clone().map(repeat_fetch));
        let mut results = BTreeMap::new();
        while results.len() < quorum_size {
            if results.len() + pending.len() < quorum_size {
                let describe_failure = |(member, error): (&StationId, &anyhow::Error)| {
                    let name = registry.get_station(*member).map(|station| &*station.name);
                    format!("\n  {}: {error:#}", name.unwrap_or_default())
                };
                bail!(
                    "fewer than {quorum_size} members of cell {cell} listed the station's signatures:{}",
                    String::from_iter(failures.borrow().iter().map(describe_failure))
                );
            }
            results.extend(pending.next().await.flatten());
        }
        let (min_wait_ms, max_wait_ms) = STRAGGLER_WAIT_RANGE_MS;
        let elapsed_ms = environment.get_time_ms().saturating_sub(start_ms);
        let mut timeout = pin!(environment.sleep(elapsed_ms.clamp(min_wait_ms, max_wait_ms)));
        while (members.clone()).any(|it| is_awaited(&it) && !results.contains_key(&it))
            && let Either::Left((Some(result), _)) = select(pending.next(), &mut timeout).await
        {
            results.extend(result);
        }
        Ok(results)
    }
}

fn require_progress(has_advanced: bool, length: usize) -> Result<()> {
    ensure!(
        has_advanced && length <= MAX_LIST_LENGTH,
        "its list has an empty page or more than {MAX_LIST_LENGTH} entries"
    );
    Ok(())
}

/// Returns all that `survivor` holds of the signatures of the lost `signer`.
pub(super) async fn fetch_survivor_list(
    environment: &impl OperatorEnvironment,
    (cell, signer): (CellId, StationId),
    survivor: StationId,
) -> Result<SigningHistory> {
    let collector = Collector {
        environment,
        cell,
        signer,
        must_be_final: false,
    };
    let list = (collector.fetch_list(survivor, collector.get_exposure_limit())).await?;
    let delivery = (collector.fetch_delivery(survivor, (Vec::new(), 0), |_| true)).await?;
    Ok(keep_all_statements(cell, vec![(survivor, list, delivery)]))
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

/// Returns the statements of the revoked `signer` that stay valid, from the final lists of at least `q`
/// other members. A member that fails is asked again until `deadline_ms`, and as long in each later step.
pub(super) async fn collect_final_lists(
    environment: &impl OperatorEnvironment,
    (cell, signer): (CellId, StationId),
    deadline_ms: u64,
) -> Result<SigningHistory> {
    let collector = Collector {
        environment,
        cell,
        signer,
        must_be_final: true,
    };
    let timeout_ms = deadline_ms.saturating_sub(environment.get_time_ms());
    let get_deadline_ms = || environment.get_time_ms().saturating_add(timeout_ms);
    let (registry, limit) = (environment.get_registry(), collector.get_exposure_limit());
    let quorum = registry.parameters().quorum;
    let is_declared = registry.get_capture_period(signer).is_some();
    let fetch_latest = async |member| collector.fetch_list(member, limit).await;
    let latest = (collector.collect_quorum(deadline_ms, |_| true, fetch_latest)).await?;
    let first_period = match is_declared {
        true => limit,
        false => find_first_hidden_period(latest.values(), quorum, limit),
    };
    // A list starts with its latest period, or else with `limit`.
    let fetch_earlier = async |member| {
        let is_complete = |list: &&StatementList| {
            list.values()
                .max()
                .is_none_or(|period| limit.min(*period) <= first_period)
        };
        match latest.get(&member).filter(is_complete) {
            Some(list) => Ok(list.clone()),
            None => collector.fetch_list(member, first_period).await,
        }
    };
    let is_listed = |member: &StationId| latest.contains_key(member);
    let lists = (collector.collect_quorum(get_deadline_ms(), is_listed, fetch_earlier)).await?;
    let common = CommonTestimony::new(lists.values(), quorum);
    let fetch_answer = async |member| {
        let list = match lists.get(&member) {
            Some(list) => list.clone(),
            None => collector.fetch_list(member, first_period).await?,
        };
        let selection = match is_declared {
            true => (Vec::new(), 0),
            false => (common.list_other_roots(&list), first_period),
        };
        let delivery = collector.fetch_delivery(member, selection, |it| !common.contains(it));
        Ok((member, list, delivery.await?))
    };
    let is_listed = |member: &StationId| lists.contains_key(member);
    let answers = (collector.collect_quorum(get_deadline_ms(), is_listed, fetch_answer)).await?;
    let mut answers = Vec::from_iter(answers.into_values());
    remove_long_answers(&mut answers, quorum);
    Ok(match is_declared {
        true => keep_all_statements(cell, answers),
        false => keep_known_statements((cell, quorum), first_period, &common, answers),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use pastnet_deployment::{Change, ChangeBuilder};
    use pastnet_evidence::test_support::{CELL, TestCell};
    use pastnet_evidence::{Record, Registry, Statement, StatementKind, hash_leaf};
    use tokio::time::Instant;

    use super::super::handover::MAX_OPTIONAL_LIST_LENGTH;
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
            } else if let Request::ListTestimony(_) = request {
                return Ok(Response::Testimony {
                    entries: Vec::new(),
                    has_more: false,
                    is_final: true,
                });
            }
            let answer = (self.get_answer)(station.0);
            self.sleep(answer.delay_ms).await;
            let sign_root = |number: usize| {
                let statement = Statement {
                    kind: StatementKind::Seal,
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
