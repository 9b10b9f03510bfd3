//! What the sensors' windows save in airtime, and the readings that they can leave without a proof.

use pastnet_protocol::lora::get_airtime_us;
use pastnet_protocol::{SensorId, split_datagram};
use pastnet_sensor::SensorConfig;

use super::radio::{RadioPlan, estimate_frame_bytes};
use crate::DeploymentSpec;

impl RadioPlan {
    /// Compares the longest window in `spec` with a window of 1, on the LoRa radio of `plan` or else in
    /// bytes. Returns `None` if every window is 1.
    pub fn describe_window_cost(spec: &DeploymentSpec, plan: Option<&Self>) -> Option<String> {
        let configs = spec.sensors.iter().map(|sensor| {
            let mut config =
                SensorConfig::new(SensorId(0), spec.parameters.quorum, sensor.sample_period_ms);
            config.witness_length = spec.parameters.witness_length;
            config.window_length = sensor.window_length.unwrap_or(config.window_length);
            (config, sensor.variables.len())
        });
        let (config, channel_count) = configs.max_by_key(|(config, _)| config.window_length)?;
        let describe_frame = |window_length| {
            let frame_bytes = estimate_frame_bytes(
                &SensorConfig {
                    window_length,
                    ..config
                },
                channel_count,
            );
            let Some(settings) = plan.map(|plan| plan.settings) else {
                return format!("{frame_bytes} bytes a frame");
            };
            let max_bytes = settings.configure_sensor(config).max_frame_bytes.into();
            let mut airtime_us = 0;
            split_datagram(SensorId(0), &vec![0; frame_bytes], max_bytes, |packet| {
                airtime_us += get_airtime_us(settings.spreading_factor, packet.len());
            });
            format!(
                "{frame_bytes} bytes and {} ms a frame",
                airtime_us.div_ceil(1000)
            )
        };
        (config.window_length > 1).then(|| {
            format!(
                "window            up to {} reading(s) of a destroyed sensor, or on each side of a lost block, get no proof: {}\n\
                 {:18}with --window-length 1, none: {}",
                config.window_length - 1,
                describe_frame(config.window_length),
                "",
                describe_frame(1)
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::lora::Region;
    use pastnet_storage::LoraSettings;

    use super::*;

    #[test]
    fn cost_names_both_windows_in_bytes_and_in_airtime() {
        let mut spec = DeploymentSpec::generate(7, 1);
        let text = RadioPlan::describe_window_cost(&spec, None).unwrap();
        assert!(
            text.contains("up to 2 reading") && text.contains(": 38 bytes a frame\n"),
            "{text}"
        );
        assert!(text.ends_with("none: 75 bytes a frame"), "{text}");
        let lora = LoraSettings {
            region: Region::Eu868,
            transmit_power_dbm: None,
        };
        spec.sensors[0].sample_period_ms = 20_000;
        let plan = RadioPlan::preview(&spec, 7, lora).unwrap();
        let text = RadioPlan::describe_window_cost(&spec, Some(&plan)).unwrap();
        assert!(
            text.ends_with("none: 75 bytes and 134 ms a frame"),
            "{text}"
        );
        spec.sensors[0].window_length = Some(1);
        assert_eq!(RadioPlan::describe_window_cost(&spec, None), None);
    }
}
