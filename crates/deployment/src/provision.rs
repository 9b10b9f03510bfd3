//! Creates all keys and records of a new deployment in memory.

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Activation, Migration, NamedKey, RecordBody, RecordKey, Registry};
use pastnet_protocol::StationId;
use pastnet_storage::{FileSystem, LoraSettings};
use rand::rngs::{OsRng, StdRng};
use rand::{CryptoRng, SeedableRng, TryRngCore};

use crate::change::{Change, ChangeBuilder};
use crate::coverage::Coverage;
use crate::issuer::SensorIssuer;
use crate::planner::{PlanReport, RadioPlan};
use crate::spec::{DeploymentSpec, StationSpec};
use crate::station_keys::{StationKeys, derive_public_key};
use crate::time::get_wall_time_ms;
use pastnet_storage::config_files::{Seed, generate_seed};

/// A deployment in memory. Station `i` of the spec has `StationId(i)`.
pub struct Provisioned {
    pub registry: Registry,
    pub root_key: RecordKey,
    pub operator_key: RecordKey,
    /// The transport seed of readers.
    pub reader_key: Seed,
    pub issuer: SensorIssuer,
    pub coverage: Coverage,
    pub stations: Vec<StationKeys>,
}

/// Plans `spec` and generates its keys. The result is a function of the arguments alone.
pub fn provision(
    spec: &DeploymentSpec,
    rng: &mut impl CryptoRng,
    now_ms: u64,
) -> Result<Provisioned> {
    provision_with_placement(spec, rng, None, now_ms)
}

/// Like [`provision`], with keys from the operating system, the same plan for the same `spec`, and
/// confirmed definitions.
pub(crate) fn provision_reproducibly(spec: &DeploymentSpec, now_ms: u64) -> Result<Provisioned> {
    let placement_rng = create_placement_rng(&spec.stations);
    let mut provisioned =
        provision_with_placement(spec, &mut OsRng.unwrap_err(), Some(placement_rng), now_ms)?;
    let key = provisioned.root_key.clone();
    let mut builder = ChangeBuilder::new(provisioned.registry, Coverage::default(), key, now_ms);
    builder.confirm_definitions()?;
    provisioned.registry = builder.finish().registry;
    Ok(provisioned)
}

/// Returns the generator that groups `stations` into cells, so that a dry run shows the real plan.
/// It need not be secret, because the registry publishes the cells.
pub fn create_placement_rng(stations: &[StationSpec]) -> StdRng {
    let names = Vec::from_iter(stations.iter().map(|station| station.name.as_str()));
    StdRng::from_seed(blake3::hash(names.join("\n").as_bytes()).into())
}

fn provision_with_placement(
    spec: &DeploymentSpec,
    rng: &mut impl CryptoRng,
    placement_rng: Option<StdRng>,
    now_ms: u64,
) -> Result<Provisioned> {
    spec.parameters.validate().map_err(anyhow::Error::msg)?;
    let quorum = spec.parameters.quorum;
    ensure!(
        spec.stations.len() >= quorum.slot_count(),
        "there are {} stations, but a cell with f = {} and k = {} needs at least {}",
        spec.stations.len(),
        quorum.f,
        quorum.k,
        quorum.slot_count()
    );
    let root_key = RecordKey::from_seed(&generate_seed(rng));
    let operator_key = RecordKey::from_seed(&generate_seed(rng));
    let reader_key = generate_seed(rng);
    let issuer = SensorIssuer::new(generate_seed(rng));
    let registry = Registry::new(root_key.get_fingerprint());
    let mut builder = ChangeBuilder::new(registry, Coverage::default(), root_key.clone(), now_ms);
    builder.add_records(vec![
        RecordBody::Parameters(spec.parameters),
        RecordBody::Operator(NamedKey {
            name: "operator".to_owned(),
            key: operator_key.get_public_key(),
        }),
        RecordBody::Reader(NamedKey {
            name: "reader".to_owned(),
            key: derive_public_key(&reader_key),
        }),
    ])?;
    // Every station's first registry holds the limit, so it needs no time to be stored.
    let limit = builder.add_record(RecordBody::DeliveryLimit(spec.delivery_limit))?;
    let activation = builder.add_record(RecordBody::Activation(Activation {
        record: limit.id(),
        scope: limit.scope(),
        at_ms: 0,
    }))?;
    builder.add_record(RecordBody::Migration(Migration {
        listed_records: vec![activation.id()],
    }))?;
    let station_ids = builder.add_stations(&spec.stations, rng)?;
    match placement_rng {
        Some(mut rng) => builder.add_cells(&station_ids, spec.cell_count, &mut rng)?,
        None => builder.add_cells(&station_ids, spec.cell_count, rng)?,
    }
    builder.add_value_secrets(&issuer, &builder.get_registry().list_cells())?;
    builder.add_sensors(&spec.sensors)?;
    let Change {
        registry,
        coverage,
        stations,
        ..
    } = builder.finish();
    Ok(Provisioned {
        registry,
        root_key,
        operator_key,
        reader_key,
        issuer,
        coverage,
        stations,
    })
}

impl PlanReport {
    /// Checks `spec` by provisioning it with keys that are then discarded, and returns its plan.
    pub fn preview(spec: &DeploymentSpec) -> Result<Self> {
        let provisioned = provision_reproducibly(spec, get_wall_time_ms())?;
        Ok(Self::new(&provisioned.registry, &provisioned.coverage))
    }
}

impl RadioPlan {
    /// Plans the radio of `spec` without writing anything. See [`Self::create`].
    pub fn preview(
        spec: &DeploymentSpec,
        spreading_factor: u8,
        lora: LoraSettings,
    ) -> Result<Self> {
        let provisioned = provision_reproducibly(spec, get_wall_time_ms())?;
        Self::create(
            &provisioned.registry,
            &provisioned.coverage,
            spreading_factor,
            lora,
        )
    }
}

impl Provisioned {
    /// Writes the keys directory of `station` to `keys`.
    pub fn write_station_keys(&self, station: StationId, keys: &dyn FileSystem) -> Result<()> {
        let station_keys = self.stations.iter().find(|keys| keys.station == station);
        let station_keys =
            station_keys.with_context(|| format!("station {station} was not provisioned"))?;
        station_keys.write_files(&self.registry, &self.issuer, keys)
    }
}
