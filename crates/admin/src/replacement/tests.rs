//! Runs the replacements of two machines against stations in memory, on a virtual clock.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{bail, ensure};
use pastnet_deployment::{DeploymentSpec, Provisioned, list_station_cells, provision};
use pastnet_evidence::read::{Refusal, SlotStatus, Status};
use pastnet_evidence::test_support::START_MS;
use pastnet_evidence::{RecordBody, Scope};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::Instant;

use super::*;

/// The time that each request, read and write takes.
const LATENCY_MS: u64 = 100;
/// From a simultaneous start to one after the first command has ended.
const START_OFFSETS_MS: [u64; 9] = [0, 50, 150, 250, 350, 450, 550, 750, 3000];

struct Network {
    provisioned: Provisioned,
    /// The records that a quorum holds.
    published: RefCell<Registry>,
    dead_stations: RefCell<Vec<StationId>>,
    /// The members that keep their connections alive, and answer nothing.
    stalling_stations: Vec<StationId>,
    /// The station whose spool has frames.
    spooling_station: Option<StationId>,
    /// The members that lack their old seals.
    refilling_stations: RefCell<Vec<StationId>>,
    /// The stations that answer as release 0.5.0 does.
    previous_release_stations: Vec<StationId>,
    /// The stations that answer as release 0.6.0 does.
    release_0_6_stations: Vec<StationId>,
    skips_wait: bool,
    start: Instant,
}

struct Machine<'a> {
    network: &'a Network,
    number: u8,
    registry: RefCell<Registry>,
}

fn copy_records(source: &RefCell<Registry>, target: &RefCell<Registry>) {
    let records = source.borrow().list_records().cloned().collect();
    target.borrow_mut().insert_all(records).unwrap();
}

impl Network {
    fn new(station_count: usize, dead_station: Option<StationId>) -> Self {
        let spec = DeploymentSpec::generate(station_count, 2);
        let provisioned = provision(&spec, &mut StdRng::seed_from_u64(0), START_MS).unwrap();
        Self {
            published: RefCell::new(provisioned.registry.clone()),
            provisioned,
            dead_stations: RefCell::new(Vec::from_iter(dead_station)),
            stalling_stations: Vec::new(),
            spooling_station: None,
            refilling_stations: RefCell::default(),
            previous_release_stations: Vec::new(),
            release_0_6_stations: Vec::new(),
            skips_wait: false,
            start: Instant::now(),
        }
    }

    /// Returns two cells that release 0.5.0 has provisioned. It still runs on `member_count` members of cell 0.
    fn new_during_upgrade(member_count: usize) -> Self {
        let mut network = Self::new(14, None);
        let registry = &mut network.provisioned.registry;
        let records = registry.list_records().filter(|it| it.get_version() < 7);
        let records = Vec::from_iter(records.cloned());
        *registry = Registry::from_records(registry.fingerprint(), records).unwrap();
        let members = &registry.get_members(CellId(0)).unwrap()[..member_count];
        network.previous_release_stations = members.iter().map(|it| it.station).collect();
        network.published.replace(registry.clone());
        network
    }

    fn is_serving(&self, station: StationId) -> bool {
        !self.dead_stations.borrow().contains(&station)
            && !self.published.borrow().is_station_revoked(station)
    }

    fn require_quorums(&self, cells: &[CellId]) -> Result<()> {
        let registry = self.published.borrow();
        for cell in cells {
            let members = registry.get_members(*cell).unwrap().iter();
            let count = members.filter(|it| self.is_serving(it.station)).count();
            ensure!(count >= registry.parameters().quorum.size(), "no quorum");
        }
        Ok(())
    }

    fn get_member_name(&self, cell: u16, slot: usize) -> String {
        let registry = &self.provisioned.registry;
        let station = registry.get_members(CellId(cell)).unwrap()[slot].station;
        registry.get_station(station).unwrap().name.clone()
    }

    /// Runs machine `number`'s replacement of `retired_name` after `delay_ms`.
    async fn replace_station(
        &self,
        number: u8,
        retired_name: &str,
        delay_ms: u64,
    ) -> Result<String> {
        let machine = Machine {
            network: self,
            number,
            registry: RefCell::new(self.provisioned.registry.clone()),
        };
        machine.sleep(delay_ms).await;
        let mut procedure = Procedure {
            environment: &machine,
            issuer: &self.provisioned.issuer,
            rng: StdRng::seed_from_u64(u64::from(number) + 1),
            reason: "test",
        };
        let new_station = NewStation {
            retired_name: retired_name.to_owned(),
            name: Some(format!("successor-{number}")),
            addresses: None,
            location: None,
        };
        let options = ReplacementOptions {
            timeout: Duration::from_secs(900),
            skips_wait: self.skips_wait,
        };
        procedure.replace_station(&new_station, options).await
    }

    /// Runs two machines' replacements, and returns the successors' names that they report.
    async fn replace_concurrently(&self, names: [String; 2], offset_ms: u64) -> Vec<String> {
        let (first, second) = tokio::join!(
            self.replace_station(0, &names[0], 0),
            self.replace_station(1, &names[1], offset_ms)
        );
        let results = [first, second].into_iter();
        (results.filter_map(|result| result.inspect_err(|error| println!("{error:#}")).ok()))
            .collect()
    }

    /// Panics unless each of `successors` holds one slot, and no other replacement was published.
    #[track_caller]
    fn assert_successors(&self, successors: &[String], expected_count: usize) {
        let registry = self.published.borrow();
        for name in successors {
            let station = registry.find_station(name).expect(name);
            assert_eq!(list_station_cells(&registry, station).len(), 1, "{name}");
        }
        let records = registry.list_records();
        let replacements = records.filter(|it| matches!(it.get_body(), RecordBody::Replacement(_)));
        assert_eq!(replacements.count(), expected_count);
    }
}

impl OperatorEnvironment for Machine<'_> {
    fn get_time_ms(&self) -> u64 {
        START_MS + self.network.start.elapsed().as_millis() as u64
    }

    async fn sleep(&self, duration_ms: u64) {
        tokio::time::sleep(Duration::from_millis(duration_ms)).await;
    }

    async fn send_request(&self, station: StationId, request: &Request) -> Result<Response> {
        self.sleep(LATENCY_MS).await;
        if self.network.stalling_stations.contains(&station) {
            std::future::pending::<()>().await;
        }
        ensure!(self.network.is_serving(station), "connection refused");
        let cells = list_station_cells(&self.network.published.borrow(), station);
        let create_slot = |cell: &CellId| SlotStatus {
            cell: cell.0,
            is_caught_up: true,
            is_disk_intact: !self.network.refilling_stations.borrow().contains(&station),
            is_clock_confirmed: true,
            horizon_ms: u64::from(self.network.refilling_stations.borrow().contains(&station)),
            ..SlotStatus::default()
        };
        Ok(match request {
            Request::Status => Response::Status(serde_json::to_string(&Status {
                slots: cells.iter().map(create_slot).collect(),
                relay: pastnet_evidence::read::RelayStatus {
                    spooled_frames: u64::from(self.network.spooling_station == Some(station)),
                    ..Default::default()
                },
                ..Status::default()
            })?),
            Request::ListStatements(_) => Response::Statements {
                statements: Vec::new(),
                has_more: false,
                is_final: true,
            },
            Request::ListTestimony(_) if self.network.release_0_6_stations.contains(&station) => {
                Response::Refused(Refusal::Invalid("malformed request".to_owned()))
            }
            Request::ListTestimony(_) => Response::Testimony {
                entries: Vec::new(),
                has_more: false,
                is_final: true,
            },
            Request::PutRecords { .. } => Response::Stored,
            Request::ListRecords { .. } => Response::RecordIds(Vec::new()),
            Request::DigestSegments { .. } => {
                match self.network.previous_release_stations.contains(&station) {
                    true => Response::Refused(Refusal::Invalid("malformed request".to_owned())),
                    false => Response::SegmentDigests(Vec::new()),
                }
            }
            _ => bail!("unexpected request"),
        })
    }

    fn get_registry(&self) -> Arc<Registry> {
        Arc::new(self.registry.borrow().clone())
    }

    async fn refresh_registry(&self, cells: &[CellId]) -> Result<()> {
        copy_records(&self.network.published, &self.registry);
        self.sleep(LATENCY_MS).await;
        self.network.require_quorums(cells)
    }

    fn insert_records(&self, _: Vec<Record>) {
        unreachable!("the members list no record")
    }

    fn get_lease_holder(&self) -> Hash {
        [self.number; 32]
    }

    fn start_change(&self) -> Result<ChangeBuilder> {
        let provisioned = &self.network.provisioned;
        Ok(ChangeBuilder::new(
            self.registry.borrow().clone(),
            provisioned.coverage.clone(),
            provisioned.root_key.clone(),
            self.get_time_ms(),
        ))
    }

    fn commit_change(&self, change: Change) -> Result<()> {
        self.registry.replace(change.registry);
        Ok(())
    }

    async fn publish_changes(&self, cells: &[CellId]) -> Result<()> {
        self.sleep(LATENCY_MS).await;
        copy_records(&self.registry, &self.network.published);
        self.network.require_quorums(cells)
    }
}

#[tokio::test(start_paused = true)]
async fn record_of_version_8_is_refused_if_more_than_k_members_run_release_0_6() {
    let mut network = Network::new(7, None);
    let registry = network.provisioned.registry.clone();
    let (k, (_, sensor)) = (
        registry.parameters().quorum.k,
        registry.list_sensors().next().unwrap(),
    );
    let entries = [pastnet_evidence::SeriesEntry {
        site: sensor.site.clone(),
        variable: sensor.variables[0].name.clone(),
        from_ms: START_MS,
        to_ms: Some(START_MS + 1000),
        effect: pastnet_evidence::SeriesEffect::Exclude,
        reason: "test".to_owned(),
    }];
    for member_count in [usize::from(k), usize::from(k) + 1] {
        let members = &registry.get_members(CellId(0)).unwrap()[..member_count];
        network.release_0_6_stations = members.iter().map(|it| it.station).collect();
        let machine = Machine {
            network: &network,
            number: 0,
            registry: RefCell::new(registry.clone()),
        };
        let mut builder = machine.start_change().unwrap();
        builder.add_series_entries(&entries).unwrap();
        let result =
            crate::upgrade::require_readable_records(&machine, &builder.finish().records).await;
        let is_refused =
            result.is_err_and(|it| it.to_string().contains("release 0.6.0 cannot store"));
        assert_eq!(is_refused, member_count > usize::from(k));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_replacements_of_one_station_sign_one_successor() {
    for offset_ms in START_OFFSETS_MS {
        let network = Network::new(7, None);
        let names = [0, 0].map(|slot| network.get_member_name(0, slot));
        let successors = network.replace_concurrently(names, offset_ms).await;
        network.assert_successors(&successors, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_replacements_of_two_stations_get_distinct_ids() {
    for (offset_ms, other_cell) in START_OFFSETS_MS
        .into_iter()
        .flat_map(|it| [(it, 0), (it, 1)])
    {
        let network = Network::new(14, None);
        let names = [
            network.get_member_name(0, 0),
            network.get_member_name(other_cell, 1),
        ];
        let successors = network.replace_concurrently(names, offset_ms).await;
        assert_eq!(successors.len(), 2, "at offset {offset_ms} ms");
        network.assert_successors(&successors, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_replacements_keep_the_quorum_of_a_cell_with_a_dead_member() {
    for offset_ms in START_OFFSETS_MS {
        let network = Network::new(7, Some(StationId(6)));
        let names = ["station-0", "station-1"].map(str::to_owned);
        let successors = network.replace_concurrently(names, offset_ms).await;
        assert_eq!(successors.len(), 2, "at offset {offset_ms} ms");
        network.assert_successors(&successors, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn another_machine_completes_a_replacement_that_is_killed_at_any_step() {
    for kill_ms in (LATENCY_MS / 2..15 * LATENCY_MS).step_by(LATENCY_MS as usize) {
        let network = Network::new(7, None);
        let first = network.replace_station(0, "station-0", 0);
        drop(tokio::time::timeout(Duration::from_millis(kill_ms), first).await);
        let successor = network.replace_station(1, "station-0", 0).await.unwrap();
        network.assert_successors(&[successor], 1);
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_answers_nothing_does_not_delay_the_replacement_of_another() {
    for skips_wait in [false, true] {
        let mut network = Network::new(7, None);
        (network.stalling_stations, network.skips_wait) = (vec![StationId(6)], skips_wait);
        let replacement = network.replace_station(0, "station-0", 0);
        let result = tokio::time::timeout(Duration::from_secs(10), replacement).await;
        network.assert_successors(&[result.unwrap().unwrap()], 1);
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_runs_but_does_not_report_its_spool_is_not_revoked() {
    let mut network = Network::new(7, None);
    network.stalling_stations = vec![StationId(0)];
    let replacement = network.replace_station(0, "station-0", 0);
    let result = tokio::time::timeout(Duration::from_secs(1000), replacement).await;
    let error = result.unwrap().unwrap_err().to_string();
    assert!(error.contains("declare it if it is captured"), "{error}");
    assert!(!network.published.borrow().is_station_revoked(StationId(0)));
}

#[tokio::test(start_paused = true)]
async fn station_with_a_spool_is_not_revoked_without_a_wait_or_when_it_stops_answering() {
    for (skips_wait, is_relay) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut network = Network::new(8, None);
        let registry = network.published.borrow().clone();
        let mut stations = registry.list_stations();
        let station = (stations
            .find(|it| list_station_cells(&registry, it.id).is_empty() == is_relay))
        .unwrap();
        (network.spooling_station, network.skips_wait) = (Some(station.id), skips_wait);
        let stop_station = async {
            tokio::time::sleep(Duration::from_secs(20)).await;
            network.dead_stations.borrow_mut().push(station.id);
        };
        let (result, ()) = tokio::join!(network.replace_station(0, &station.name, 0), stop_station);
        let error = result.unwrap_err().to_string();
        assert!(error.contains("spool has 1 frames"), "{error}");
        assert!(!network.published.borrow().is_station_revoked(station.id));
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_dies_during_the_wait_for_a_lease_prevents_the_revocation() {
    let network = Network::new(7, Some(StationId(6)));
    let interrupted = network.replace_station(0, "station-6", 0);
    let kill_time = Duration::from_millis(3 * LATENCY_MS + LATENCY_MS / 2);
    drop(tokio::time::timeout(kill_time, interrupted).await);
    let kill_member = async {
        tokio::time::sleep(Duration::from_secs(20)).await;
        network.dead_stations.borrow_mut().push(StationId(5));
    };
    let (result, ()) = tokio::join!(network.replace_station(1, "station-0", 0), kill_member);
    assert!(!network.published.borrow().is_station_revoked(StationId(0)));
    let error = result.unwrap_err().to_string();
    assert!(error.contains("only 4 other members serve"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn replacement_waits_until_a_quorum_of_other_members_has_the_old_seals() {
    let network = Network::new(7, None);
    network
        .refilling_stations
        .replace(vec![StationId(5), StationId(6)]);
    let error = network
        .replace_station(0, "station-0", 0)
        .await
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("only 4 other members have all old seals"),
        "{error}"
    );
    assert!(!network.published.borrow().is_station_revoked(StationId(0)));
    // The loss of a member without its old seals costs no copy of them.
    let successor = network.replace_station(0, "station-6", 0).await.unwrap();
    network.assert_successors(&[successor], 1);
}

#[tokio::test(start_paused = true)]
async fn replacement_without_a_wait_keeps_a_quorum_of_members_with_the_old_seals() {
    let mut network = Network::new(7, None);
    network.skips_wait = true;
    (network.refilling_stations).replace(vec![StationId(5), StationId(6)]);
    let error = network
        .replace_station(0, "station-0", 0)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("still copy their old seals"),
        "{error}"
    );
    assert!(!network.published.borrow().is_station_revoked(StationId(0)));
}

#[tokio::test(start_paused = true)]
async fn replacement_in_a_cell_of_release_0_5_is_refused_before_the_revocation() {
    let network = Network::new_during_upgrade(3);
    let name = network.get_member_name(0, 6);
    let error = network.replace_station(0, &name, 0).await.unwrap_err();
    assert!(
        error.to_string().contains("still runs in cell 0"),
        "{error}"
    );
    let published = network.published.borrow();
    assert_eq!(published.len(), network.provisioned.registry.len());
}

#[tokio::test(start_paused = true)]
async fn station_is_revoked_only_if_a_quorum_of_other_members_runs_a_release_after_0_6() {
    for (old_ids, dead_id, is_replaceable) in [
        (&[5, 6][..], None, false),
        (&[5], Some(6), false),
        (&[0, 6], None, true),
        (&[6], Some(0), true),
    ] {
        let mut network = Network::new(7, dead_id.map(StationId));
        network.release_0_6_stations = old_ids.iter().copied().map(StationId).collect();
        let result = network.replace_station(0, "station-0", 0).await;
        let is_revoked = network.published.borrow().is_station_revoked(StationId(0));
        assert_eq!(is_revoked, is_replaceable, "{old_ids:?}: {result:?}");
        match result {
            Ok(successor) => network.assert_successors(&[successor], 1),
            Err(error) => assert!(error.to_string().contains("on station-5"), "{error:#}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn captured_members_cannot_prevent_a_replacement_by_posing_as_release_0_5() {
    let network = Network::new_during_upgrade(2);
    let name = network.get_member_name(0, 0);
    let successor = network.replace_station(0, &name, 0).await.unwrap();
    network.assert_successors(&[successor], 1);
}

#[tokio::test(start_paused = true)]
async fn relays_of_release_0_5_can_read_a_replacement_in_an_upgraded_cell() {
    for (network, expected_version) in [
        (Network::new_during_upgrade(7), 6),
        (Network::new(14, None), 7),
    ] {
        let name = network.get_member_name(1, 0);
        network.replace_station(0, &name, 0).await.unwrap();
        let published = network.published.borrow();
        let versions = (published.list_scope_records(Scope::Global)).map(Record::get_version);
        assert_eq!(versions.max(), Some(expected_version));
    }
}

#[tokio::test(start_paused = true)]
async fn declared_members_that_answer_do_not_prevent_a_recovery_with_the_successor_that_they_block()
{
    for declared_ids in [&[1, 5][..], &[]] {
        let network = Network::new(7, None);
        let machine = Machine {
            network: &network,
            number: 0,
            registry: RefCell::new(network.provisioned.registry.clone()),
        };
        let mut builder = machine.start_change().unwrap();
        for id in declared_ids {
            let subject = pastnet_evidence::Subject::Station {
                station: StationId(*id),
                last_proven_period: None,
            };
            let declaration = pastnet_evidence::Declaration {
                subject,
                at_ms: START_MS,
                reason: "test".to_owned(),
            };
            builder
                .add_record(RecordBody::Declaration(declaration))
                .unwrap();
        }
        machine.commit_change(builder.finish()).unwrap();
        network.refilling_stations.replace(vec![StationId(6)]);
        let mut procedure = Procedure {
            environment: &machine,
            issuer: &network.provisioned.issuer,
            rng: StdRng::seed_from_u64(1),
            reason: "test",
        };
        let lost = ["station-1", "station-5", "station-6"].map(NewStation::in_place);
        match procedure.prepare_recovery(&lost).await {
            Ok((_, successions)) => assert_eq!((declared_ids.len(), successions.len()), (2, 3)),
            Err(error) => assert!(
                declared_ids.is_empty() && error.to_string().contains("which is a quorum"),
                "{error:#}"
            ),
        }
    }
}
