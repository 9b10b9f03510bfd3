//! One interface to the present sensor firmware and to the released one that stays in the field.

use pastnet_protocol::{Decimal, MAX_FRAME_BYTES};
use pastnet_sensor::{MAX_STATE_BYTES, ReplyOutcome, Result, TakenReading, Transmission};

use crate::scenario::SensorClass;

/// Defines [`Firmware`] with the given methods, which both `Sensor` types have.
macro_rules! define_firmware {
    (@trait $(fn $name:ident(self: $receiver:ty $(, $argument:ident: $type:ty)*) -> $output:ty;)*) => {
        /// The methods of [`pastnet_sensor::Sensor`] that a device calls.
        pub trait Firmware: Send {
            $(fn $name(self: $receiver $(, $argument: $type)*) -> $output;)*

            /// Whether the sensor still holds the reading at `index` outside its block queue.
            fn is_retained(&self, _index: u32) -> bool {
                false
            }

            fn get_first_buffered_index(&self) -> u32 {
                self.next_index() - self.buffered_block_count()
            }
        }
    };
    (@impl $sensor:ty, { $($extra:item)* }, $(fn $name:ident(self: $receiver:ty $(, $argument:ident: $type:ty)*) -> $output:ty;)*) => {
        impl Firmware for $sensor {
            $(fn $name(self: $receiver $(, $argument: $type)*) -> $output {
                <$sensor>::$name(self $(, $argument)*)
            })*
            $($extra)*
        }
    };
    ($($methods:tt)*) => {
        define_firmware!(@trait $($methods)*);
        define_firmware!(@impl pastnet_sensor::Sensor, {
            fn is_retained(&self, index: u32) -> bool {
                Self::is_retained(self, index)
            }
        }, $($methods)*);
        define_firmware!(@impl pastnet_sensor_0_5::Sensor, {}, $($methods)*);
    };
}

define_firmware! {
    fn buffered_block_count(self: &Self) -> u32;
    fn can_take_reading(self: &Self, channel_count: usize) -> bool;
    fn close_windows(self: &mut Self, now: u64) -> ();
    fn get_next_sample_time(self: &Self) -> Option<u64>;
    fn get_next_timeout(self: &Self) -> u64;
    fn get_wall_ms(self: &Self, now: u64) -> Option<u64>;
    fn handle_datagram(self: &mut Self, now: u64, datagram: &[u8], on_acked: &mut dyn FnMut(u32)) -> ReplyOutcome;
    fn handle_timeout(self: &mut Self, now: u64) -> ();
    fn is_deferred(self: &Self, index: u32) -> bool;
    fn is_drained(self: &Self) -> bool;
    fn key_epoch(self: &Self) -> u16;
    fn needs_persist(self: &Self) -> bool;
    fn next_index(self: &Self) -> u32;
    fn poll_transmit(self: &mut Self, now: u64, output: &mut [u8; MAX_FRAME_BYTES]) -> Option<Transmission>;
    fn save_state(self: &mut Self, output: &mut [u8; MAX_STATE_BYTES]) -> usize;
    fn split_frame(self: &Self, frame: &[u8], send_packet: &mut dyn FnMut(&[u8])) -> ();
    fn take_reading(self: &mut Self, now: u64, values: &[Option<Decimal>]) -> Result<TakenReading>;
    fn take_sample(self: &mut Self, now: u64, values: &[Option<Decimal>]) -> Result<TakenReading>;
}

/// Boots the firmware of `class` from the stored `state`.
pub fn load_firmware(state: &[u8], class: &SensorClass) -> Result<Box<dyn Firmware>> {
    if !(class.emulates_release_0_2 || class.emulates_release_0_5) {
        return Ok(Box::new(pastnet_sensor::Sensor::load_state(state)?));
    }
    let mut sensor = Box::new(pastnet_sensor_0_5::Sensor::load_state(state)?);
    sensor.reconfigure(pastnet_sensor_0_5::SensorConfig {
        emulates_release_0_2: class.emulates_release_0_2,
        ..*sensor.config()
    })?;
    Ok(sensor)
}
