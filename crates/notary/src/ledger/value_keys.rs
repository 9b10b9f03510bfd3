//! Decrypts the frames of sensors that encrypt their values. Any member of the cell can.

use std::borrow::Cow;

use pastnet_protocol::{Frame, SensorId, ValueKey};

use super::Ledger;

impl Ledger {
    /// Returns `None` until this slot has the record of `key_epoch`.
    pub fn find_value_key(&self, sensor: SensorId, key_epoch: u16) -> Option<ValueKey> {
        Some((self.value_secrets.get(usize::from(key_epoch))?).derive_key(sensor))
    }

    /// Notes the version of a saved `frame`, whose sensor is known.
    pub fn record_frame_version(&mut self, frame: &Frame<'_>) {
        self.update_series(frame.sensor(), |series, _| {
            series.has_version_3_frame |= frame.is_version_3()
        });
    }

    /// Returns true if the values of `sensor` may be secret from its relays.
    pub fn may_encrypt(&self, sensor: SensorId) -> bool {
        (self.get_series(sensor)).is_some_and(|series| series.has_version_3_frame)
    }

    /// Returns false if `frame` must wait for a record.
    pub fn can_decrypt(&self, frame: &Frame<'_>) -> bool {
        !frame.is_encrypted() || usize::from(frame.key_epoch()) < self.value_secrets.len()
    }

    /// Returns the plain form of `frame`. If it is malformed or has no key, it stays encrypted, and
    /// therefore fails to decode.
    pub fn decrypt_frame<'a>(&self, frame: &Frame<'a>) -> Cow<'a, [u8]> {
        let decrypt = || {
            let key = self.find_value_key(frame.sensor(), frame.key_epoch())?;
            let layout = self.get_series(frame.sensor())?.layout();
            let mut bytes = frame.as_bytes().to_vec();
            key.decrypt_frame(&mut bytes, &layout).ok()?;
            Some(Cow::Owned(bytes))
        };
        (frame.is_encrypted().then(decrypt).flatten()).unwrap_or(Cow::Borrowed(frame.as_bytes()))
    }
}
