//! Delivery of a replaced slot's keys by radio.
//!
//! A sensor and the authority share a one-way chain with one key per key epoch. Each message is
//! encrypted under the current key and moves the sensor to the next, so a later thief cannot open
//! a recorded message. Stations only forward the bytes.
//!
//! A sensor that encrypts its values gets a longer message, which also has its next value key.

use chacha20poly1305::{AeadInPlace, ChaCha20Poly1305, KeyInit};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::bytes::{ByteReader, ByteWriter};
use crate::chain::CHAIN_STATE_BYTES;
use crate::hash::{Purpose, copy_prefix, hash_fields};
use crate::reply::{TYPE_REKEY, TYPE_VALUE_REKEY, write_reply_header};
use crate::{Error, Key, Result, SensorId, SlotKeys, SlotSecret, ValueKey, get_time_period};

/// After the first byte, the sensor and the key epoch. The header ends with the nonce, and is not encrypted.
const NONCE_OFFSET: usize = 7;
/// Slot, link key, index chain seed, time period and time chain.
const SLOT_KEYS_BYTES: usize = 1 + 16 + 16 + 4 + CHAIN_STATE_BYTES;
const TAG_BYTES: usize = 16;
/// The size of a rekey message, which is a complete radio datagram.
pub const REKEY_MESSAGE_BYTES: usize = PLAIN_FORMAT.header_bytes + SLOT_KEYS_BYTES + TAG_BYTES;
/// The same for a message with a value key.
pub const VALUE_REKEY_MESSAGE_BYTES: usize =
    VALUE_FORMAT.header_bytes + SLOT_KEYS_BYTES + size_of::<Key>() + TAG_BYTES;

struct Format {
    reply_type: u8,
    header_bytes: usize,
    cipher_purpose: Purpose,
}

const PLAIN_FORMAT: Format = Format {
    reply_type: TYPE_REKEY,
    header_bytes: NONCE_OFFSET + 8,
    cipher_purpose: Purpose::RekeyCipher,
};
/// The short nonce keeps the message within [`crate::MAX_REPLY_BYTES`]. A cipher key seals a second message
/// only after an aborted replacement.
const VALUE_FORMAT: Format = Format {
    reply_type: TYPE_VALUE_REKEY,
    header_bytes: NONCE_OFFSET + 4,
    cipher_purpose: Purpose::ValueRekeyCipher,
};

/// The authority's secret for one cell. It derives every sensor's [`RekeyChain`], and no station
/// holds it.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct RekeySecret(pub [u8; 32]);

/// One sensor's index in its rekey chain.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct RekeyChain {
    pub key: Key,
    /// The number of messages applied.
    pub key_epoch: u16,
}

impl RekeySecret {
    /// The chain of `sensor` after `key_epoch` messages.
    pub fn derive_chain(&self, sensor: SensorId, key_epoch: u16) -> RekeyChain {
        let seed = hash_fields(&self.0, Purpose::RekeySeed, &[&sensor.0.to_le_bytes()]);
        let mut chain = RekeyChain {
            key: copy_prefix(&seed),
            key_epoch: 0,
        };
        (0..key_epoch).for_each(|_| chain.advance());
        chain
    }
}

/// The key epoch that a rekey `message` applies to, which stations read to choose what to deliver.
pub fn get_rekey_epoch(message: &[u8]) -> Option<u16> {
    Some(u16::from_le_bytes(
        *message.get(..NONCE_OFFSET)?.last_chunk()?,
    ))
}

/// Builds the datagram that moves `sensor` from `key_epoch` to `key_epoch + 1` and gives it the
/// keys of `new_secret` for `slot`, usable for timestamps from the key period of `since_ms`.
/// Deterministic.
pub fn seal_rekey(
    rekey_secret: &RekeySecret,
    sensor: SensorId,
    key_epoch: u16,
    slot: u8,
    new_secret: &SlotSecret,
    since_ms: u64,
) -> [u8; REKEY_MESSAGE_BYTES] {
    let chain = rekey_secret.derive_chain(sensor, key_epoch);
    chain.seal_message(&PLAIN_FORMAT, sensor, (slot, new_secret, since_ms), &[])
}

/// Like [`seal_rekey`] for a sensor that encrypts its values, with its `value_key` of the next epoch.
pub fn seal_value_rekey(
    rekey_secret: &RekeySecret,
    sensor: SensorId,
    key_epoch: u16,
    (slot, new_secret, since_ms): (u8, &SlotSecret, u64),
    value_key: &ValueKey,
) -> [u8; VALUE_REKEY_MESSAGE_BYTES] {
    let chain = rekey_secret.derive_chain(sensor, key_epoch);
    chain.seal_message(
        &VALUE_FORMAT,
        sensor,
        (slot, new_secret, since_ms),
        &value_key.0,
    )
}

impl RekeyChain {
    fn seal_message<const N: usize>(
        &self,
        format: &Format,
        sensor: SensorId,
        (slot, new_secret, since_ms): (u8, &SlotSecret, u64),
        suffix: &[u8],
    ) -> [u8; N] {
        let time_period = get_time_period(since_ms).unwrap_or(u32::MAX);
        let keys = new_secret.derive_slot_keys(sensor, time_period);
        // The nonce depends on all inputs of the plaintext that can vary in one epoch, so repeating an
        // aborted replacement with other inputs does not reuse it.
        let nonce = hash_fields(
            &new_secret.0,
            Purpose::RekeyNonce,
            &[&sensor.0.to_le_bytes(), &[slot], &time_period.to_le_bytes()],
        );
        let mut message = [0; N];
        let mut writer = ByteWriter::new(&mut message);
        write_reply_header(&mut writer, format.reply_type, sensor);
        writer.write_bytes(&self.key_epoch.to_le_bytes());
        writer.write_bytes(&nonce[..format.header_bytes - NONCE_OFFSET]);
        writer.write_u8(slot);
        writer.write_bytes(&keys.link_key);
        writer.write_bytes(&new_secret.derive_index_seed(sensor));
        writer.write_bytes(&time_period.to_le_bytes());
        writer.write_bytes(&keys.time_chain);
        writer.write_bytes(suffix);
        let (header, rest) = message.split_at_mut(format.header_bytes);
        let (plaintext, tag) = rest.split_at_mut(SLOT_KEYS_BYTES + suffix.len());
        let computed_tag = (self.derive_cipher(format))
            .encrypt_in_place_detached(&get_nonce(header).into(), header, plaintext)
            .expect("the plaintext is far below the cipher's length limit");
        tag.copy_from_slice(&computed_tag);
        message
    }

    /// Authenticates and decrypts the message for this chain's epoch, erases that epoch's key, and
    /// returns the slot and its keys. On `Err` the chain is unchanged.
    pub fn open(&mut self, message: &[u8; REKEY_MESSAGE_BYTES]) -> Result<(u8, SlotKeys)> {
        self.open_message(&PLAIN_FORMAT, message, &mut [])
    }

    /// Like [`Self::open`], for a message of [`seal_value_rekey`].
    pub fn open_with_value_key(
        &mut self,
        message: &[u8; VALUE_REKEY_MESSAGE_BYTES],
    ) -> Result<(u8, SlotKeys, ValueKey)> {
        let mut value_key = ValueKey([0; _]);
        let (slot, keys) = self.open_message(&VALUE_FORMAT, message, &mut value_key.0)?;
        Ok((slot, keys, value_key))
    }

    fn open_message(
        &mut self,
        format: &Format,
        message: &[u8],
        suffix: &mut [u8],
    ) -> Result<(u8, SlotKeys)> {
        let (header, rest) = message.split_at(format.header_bytes);
        let (ciphertext, tag) = rest.split_at(SLOT_KEYS_BYTES + suffix.len());
        let is_for_this_epoch = header[..NONCE_OFFSET].ends_with(&self.key_epoch.to_le_bytes());
        if !is_for_this_epoch || self.key_epoch == u16::MAX {
            return Err(Error::AuthenticationFailed);
        }
        let mut buffer = Zeroizing::new([0; SLOT_KEYS_BYTES + size_of::<Key>()]);
        let plaintext = &mut buffer[..ciphertext.len()];
        plaintext.copy_from_slice(ciphertext);
        self.derive_cipher(format)
            .decrypt_in_place_detached(&get_nonce(header).into(), header, plaintext, tag.into())
            .map_err(|_| Error::AuthenticationFailed)?;
        let mut reader = ByteReader::new(plaintext);
        let slot = reader.read_u8()?;
        let keys = SlotKeys {
            link_key: reader.read_array()?,
            index_chain: crate::chain::start_chain(reader.read_bytes(size_of::<Key>())?, 0),
            index: 0,
            time_period: reader.read_u32()?,
            time_chain: reader.read_array()?,
        };
        suffix.copy_from_slice(reader.remaining());
        self.advance();
        Ok((slot, keys))
    }

    /// The value of [`crate::FrameHeader::attempt`] that makes a frame unpredictable, so that its
    /// ack cannot have been collected before it was sent. It is keyed by this chain because that
    /// is the one secret of a sensor that no station has. It has 56 bits and never equals a counter.
    pub fn derive_challenge(&self, attempt: u64) -> u64 {
        let output = hash_fields(&self.key, Purpose::Challenge, &[&attempt.to_le_bytes()]);
        u64::from_le_bytes(copy_prefix(&output)) >> 9 | 1 << 55
    }

    fn advance(&mut self) {
        self.key = copy_prefix(&hash_fields(&self.key, Purpose::RekeyStep, &[]));
        self.key_epoch += 1;
    }

    fn derive_cipher(&self, format: &Format) -> ChaCha20Poly1305 {
        let key = Zeroizing::new(hash_fields(&self.key, format.cipher_purpose, &[]));
        ChaCha20Poly1305::new(key.as_ref().into())
    }
}

fn get_nonce(header: &[u8]) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[..header.len() - NONCE_OFFSET].copy_from_slice(&header[NONCE_OFFSET..]);
    nonce
}
