//! The attributes that both the import and the totals of counters interpret.

pub use pastnet_evidence::{ROLLOVER_ATTRIBUTE, SAME_REGISTER_ATTRIBUTE, is_attribute};
use pastnet_evidence::{Registry, Sensor};
use pastnet_protocol::{Decimal, SensorId};

/// Returns whether `sensor` has `attribute` with the value `yes` or `true`.
pub fn has_flag(sensor: &Sensor, attribute: &str) -> bool {
    sensor.attributes.iter().any(|(name, value)| {
        is_attribute(name, attribute) && ["yes", "true"].contains(&&*value.to_ascii_lowercase())
    })
}

/// Returns whether `id` is stated to read the register of its predecessor.
pub fn has_same_register(registry: &Registry, id: SensorId) -> bool {
    (registry.get_sensor(id))
        .and_then(|sensor| registry.get_sensor_at(id, sensor.installed_at_ms))
        .is_some_and(|description| has_flag(description, SAME_REGISTER_ATTRIBUTE))
}

/// Returns the value of the attribute `counter rollover`, if `text` is a valid one.
pub fn parse_modulus(text: &str) -> Option<Decimal> {
    let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    (text.splitn(2, '.').all(is_digits) && digit_count <= 18).then(|| text.parse().ok())?
}
