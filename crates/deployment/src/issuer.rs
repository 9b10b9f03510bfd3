//! Derives slot secrets and sensor keys from the authority key.

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Registry, SlotId, Tenure};
use pastnet_protocol::{CellId, RekeySecret, SensorId, SlotSecret, ValueSecret};
use pastnet_sensor::{CellSecrets, Sensor, SensorConfig};

use pastnet_storage::config_files::Seed;

/// The authority key. It yields every sensor's keys for all time, so it belongs offline.
#[derive(Clone)]
pub struct SensorIssuer {
    secret: Seed,
}

impl SensorIssuer {
    pub(crate) fn new(secret: Seed) -> Self {
        Self { secret }
    }

    pub(crate) fn get_secret(&self) -> &Seed {
        &self.secret
    }

    /// Returns a public value that identifies the authority key.
    pub(crate) fn compute_fingerprint(&self) -> String {
        hex::encode(self.derive_secret("pastnet authority fingerprint v1", &[]))
    }

    /// Returns the initial state of `sensor`, valid from `now_ms` on, for a device that hears one
    /// station. Two devices with one sensor's state would fork it, so issue each sensor once. The sensor
    /// encrypts its values, unless its cell is from an earlier release and has no value secret yet.
    pub fn issue_state(
        &self,
        registry: &Registry,
        sensor: SensorId,
        now_ms: u64,
    ) -> Result<Sensor> {
        self.issue_configured_state(registry, create_sensor_config(registry, sensor)?, 0, now_ms)
    }

    /// Like [`Self::issue_state`], with the caller's `config` and `first_index`.
    pub fn issue_configured_state(
        &self,
        registry: &Registry,
        config: SensorConfig,
        first_index: u32,
        now_ms: u64,
    ) -> Result<Sensor> {
        let cell = config.sensor.cell();
        let (slot_secrets, key_epoch) = self.derive_cell_secrets(registry, cell)?;
        ensure!(
            key_epoch >= registry.get_first_key_epoch(config.sensor),
            "sensor {} was defined after a replacement in cell {cell} that this registry lacks; run \
             `pastnet publish` on the machine that defined it",
            config.sensor
        );
        let secrets = CellSecrets {
            slot_secrets: &slot_secrets,
            rekey_secret: &self.derive_rekey_secret(cell),
            key_epoch,
        };
        let mut sensor = Sensor::provision(config, &secrets, first_index, now_ms)?;
        if registry.list_value_secrets(cell).next().is_some() {
            let secret = self.derive_value_secret(cell, key_epoch);
            sensor.enable_encryption(&secret.derive_key(config.sensor))?;
        }
        Ok(sensor)
    }

    /// Returns the secret of the current holder of `slot`. It depends on the holder's signing root,
    /// so a replacement that was prepared and abandoned shares no secret with a later one.
    pub fn derive_slot_secret(
        &self,
        registry: &Registry,
        cell: CellId,
        slot: SlotId,
    ) -> Result<SlotSecret> {
        let tenure = (registry.list_tenures(cell).iter()).rfind(|tenure| tenure.slot == slot);
        let tenure = tenure.with_context(|| format!("slot {slot} of cell {cell} has no holder"))?;
        self.derive_tenure_secret(registry, cell, tenure)
    }

    /// Like [`Self::derive_slot_secret`], for the past or present holder of `tenure`.
    pub(crate) fn derive_tenure_secret(
        &self,
        registry: &Registry,
        cell: CellId,
        tenure: &Tenure,
    ) -> Result<SlotSecret> {
        let station = (registry.get_station(tenure.station))
            .with_context(|| format!("station {} has no record", tenure.station))?;
        Ok(SlotSecret(self.derive_secret(
            "pastnet slot secret v1",
            &[
                &cell.0.to_le_bytes(),
                &[tenure.slot.0],
                &tenure.generation.to_le_bytes(),
                &station.signing_root,
            ],
        )))
    }

    /// Returns the current secrets of `cell` by slot, and the cell's key epoch.
    pub fn derive_cell_secrets(
        &self,
        registry: &Registry,
        cell: CellId,
    ) -> Result<(Vec<SlotSecret>, u16)> {
        let slots = 0..registry.parameters().quorum.slot_count() as u8;
        let secrets = slots.map(|slot| self.derive_slot_secret(registry, cell, SlotId(slot)));
        Ok((
            secrets.collect::<Result<_>>()?,
            get_key_epoch(registry, cell),
        ))
    }

    /// Returns the secret behind the rekey chains of the sensors of `cell`.
    pub fn derive_rekey_secret(&self, cell: CellId) -> RekeySecret {
        RekeySecret(self.derive_secret("pastnet rekey secret v1", &[&cell.0.to_le_bytes()]))
    }

    /// Returns the secret behind the value keys of the sensors of `cell` in `key_epoch`.
    pub fn derive_value_secret(&self, cell: CellId, key_epoch: u16) -> ValueSecret {
        let fields: [&[u8]; _] = [&cell.0.to_le_bytes(), &key_epoch.to_le_bytes()];
        ValueSecret(self.derive_secret("pastnet value secret v1", &fields))
    }

    fn derive_secret(&self, context: &str, fields: &[&[u8]]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher.update(&*self.secret);
        for field in fields {
            hasher.update(field);
        }
        hasher.finalize().into()
    }
}

/// Returns the settings that the registry prescribes for `sensor`, with a `relay_count` of 1.
pub fn create_sensor_config(registry: &Registry, sensor: SensorId) -> Result<SensorConfig> {
    let definition = registry
        .get_sensor(sensor)
        .with_context(|| format!("sensor {sensor} has no record"))?;
    let parameters = registry.parameters();
    Ok(SensorConfig {
        window_length: definition.window_length,
        witness_length: parameters.witness_length,
        clock_tolerance_ms: parameters
            .clock_tolerance_ms
            .try_into()
            .context("clock_tolerance_ms exceeds 49 days")?,
        ..SensorConfig::new(sensor, parameters.quorum, definition.sample_period_ms)
    })
}

/// Returns the number of slot changes that `cell` has had.
pub(crate) fn get_key_epoch(registry: &Registry, cell: CellId) -> u16 {
    let members = registry.get_members(cell).unwrap_or_default();
    members.iter().map(|member| member.generation).sum()
}
