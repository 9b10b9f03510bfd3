//! The value key, with which a sensor encrypts every frame that it sends.

use pastnet_protocol::{
    EncodedFrame, FrameHeader, FrameWriter, LinkKey, LinkTag, MAX_FRAME_BYTES, ValueKey,
};

use crate::memory::ENCRYPTION_BYTES;
use crate::{Error, Result, Sensor};

impl Sensor {
    /// The key of the present key epoch, as anyone who opens the device would find it. Without one, the
    /// sensor sends its values in the clear.
    pub fn get_value_key(&self) -> Option<ValueKey> {
        (self.has_value_key).then(|| ValueKey(*self.memory.get_value_key()))
    }

    /// Makes the sensor encrypt its values under `key`, which is that of its present key epoch. Its state then
    /// no longer loads in firmware up to release 0.5. Fails unless the sensor [`Self::is_drained`].
    pub fn enable_encryption(&mut self, key: &ValueKey) -> Result<()> {
        if !self.is_drained() {
            return Err(Error::InvalidConfig(
                "enable_encryption needs an empty buffer",
            ));
        }
        self.store_value_key(key);
        Ok(())
    }

    /// Erases the value key.
    pub fn disable_encryption(&mut self) {
        if self.has_value_key {
            self.store_value_key(&ValueKey([0; _]));
            self.has_value_key = false;
        }
    }

    pub(crate) fn store_value_key(&mut self, key: &ValueKey) {
        *self.memory.get_value_key_mut() = key.0;
        (self.has_value_key, self.is_dirty) = (true, true);
    }

    /// The bytes at the end of the memory that encryption takes.
    pub(crate) fn get_encryption_bytes(&self) -> usize {
        ENCRYPTION_BYTES * usize::from(self.has_value_key)
    }

    /// Starts a frame of version 3 if encryption or `needs_version_3` asks for that.
    pub(crate) fn start_frame<'a>(
        &self,
        output: &'a mut [u8; MAX_FRAME_BYTES],
        header: FrameHeader,
        needs_version_3: bool,
    ) -> FrameWriter<'a> {
        match self.has_value_key || needs_version_3 {
            true => FrameWriter::new_version_3(output, header),
            false => FrameWriter::new(output, header),
        }
    }

    /// Returns the `plain` frame in `output` as it is transmitted.
    pub(crate) fn encrypt_frame(
        &self,
        plain: EncodedFrame,
        output: &mut [u8],
        link_key: &LinkKey,
    ) -> EncodedFrame {
        self.get_value_key().map_or(plain, |key| {
            (key.encrypt_frame(&mut output[..plain.length], &self.config.layout(), link_key))
                .expect("the sensor has just encoded this frame in version 3")
        })
    }

    /// Remembers the receipt of the transmitted `frame`. Its attempt has only the plain frame's digest.
    pub(crate) fn store_receipt_code(&mut self, attempt_index: usize, frame: &EncodedFrame) {
        if self.has_value_key {
            self.memory.get_receipt_codes_mut()[attempt_index] =
                frame.digest.get_receipt_code(frame.link_tag);
        }
    }

    /// What a relay that has the intact frame of an attempt without a range quotes in its receipt.
    pub(crate) fn get_receipt_code(&self, attempt_index: usize) -> LinkTag {
        let attempt = self.link.attempts[attempt_index];
        match self.has_value_key {
            true => self.memory.get_receipt_codes()[attempt_index],
            false => { attempt.digest }.get_receipt_code(attempt.link_tag),
        }
    }
}
