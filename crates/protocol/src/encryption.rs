//! Encrypts the values in a frame without changing its length. See `journal/private-values.md`.
//!
//! The cipher is a Feistel network over a whole payload or run, with the index and the timestamp as its
//! tweak. It has no key stream: if a rollback of the flash repeats a tweak, only equality shows.

use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::bytes::{ByteReader, ByteWriter};
use crate::hash::{Purpose, copy_prefix, erase_scratch, hash_fields, hash_message};
use crate::{
    EncodedFrame, Error, Frame, Key, LinkKey, LinkTag, MAX_PAYLOAD_BYTES, MAX_RUN_BYTES, Result,
    SensorId, WindowLayout, wire,
};

const ROUND_COUNT: u8 = 4;
/// The key, the purpose, the field and the round, the length, the index and the timestamp.
const ROUND_PREFIX_BYTES: usize = 32 + 1 + 1 + 2 + 4 + 8;
const SELECTOR_BYTES: usize = 4;
const _: () = assert!(MAX_PAYLOAD_BYTES <= MAX_RUN_BYTES);

/// The secret of one cell and key epoch, which all its members have.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct ValueSecret(pub [u8; 32]);

/// The key that encrypts one sensor's values in one key epoch.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct ValueKey(pub Key);

/// What the cipher is applied to.
#[derive(Clone, Copy)]
enum Field {
    Payload = 0,
    /// The hash of a range would let a listener confirm guessed values.
    Selector = 1,
    Run = 2,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Encrypt,
    Decrypt,
}

impl ValueSecret {
    pub fn derive_key(&self, sensor: SensorId) -> ValueKey {
        let output = hash_fields(&self.0, Purpose::ValueKey, &[&sensor.0.to_le_bytes()]);
        ValueKey(copy_prefix(&output))
    }

    /// Returns this secret of `key_epoch` in a form that only the holder of `wrapping_secret` can read.
    pub fn wrap(&self, wrapping_secret: &[u8; 32], key_epoch: u16) -> [u8; 32] {
        let mask = hash_fields(
            wrapping_secret,
            Purpose::SecretMask,
            &[&key_epoch.to_le_bytes()],
        );
        core::array::from_fn(|offset| self.0[offset] ^ mask[offset])
    }

    /// Reverses [`Self::wrap`].
    pub fn unwrap(wrapped: &[u8; 32], wrapping_secret: &[u8; 32], key_epoch: u16) -> Self {
        Self(Self(*wrapped).wrap(wrapping_secret, key_epoch))
    }

    /// A public value that identifies this secret.
    pub fn compute_check(&self) -> [u8; 32] {
        hash_fields(&self.0, Purpose::SecretCheck, &[])
    }
}

impl ValueKey {
    /// Encrypts a plain `frame` of version 3, and replaces its link tag with that of the result.
    pub fn encrypt_frame(
        &self,
        frame: &mut [u8],
        layout: &WindowLayout,
        link_key: &LinkKey,
    ) -> Result<EncodedFrame> {
        self.transform_frame(frame, layout, Direction::Encrypt)?;
        Ok(EncodedFrame::write_link_tag(frame, link_key))
    }

    /// Reverses [`Self::encrypt_frame`], but keeps the link tag, which replies quote. The shares are over the
    /// digest of the result. On `Err`, `frame` is unusable.
    pub fn decrypt_frame(&self, frame: &mut [u8], layout: &WindowLayout) -> Result<()> {
        self.transform_frame(frame, layout, Direction::Decrypt)
    }

    /// Decrypts a payload of [`Frame::split_blocks`]. The result still needs [`crate::Payload::decode`].
    ///
    /// # Panics
    /// If `payload` is longer than [`MAX_RUN_BYTES`].
    pub fn decrypt_payload(&self, index: u32, timestamp_ms: u64, payload: &mut [u8]) {
        let tweak = (Field::Payload, index, timestamp_ms);
        self.permute_bytes(tweak, payload, Direction::Decrypt);
    }

    /// Reverses [`Self::decrypt_payload`].
    pub fn encrypt_payload(&self, index: u32, timestamp_ms: u64, payload: &mut [u8]) {
        let tweak = (Field::Payload, index, timestamp_ms);
        self.permute_bytes(tweak, payload, Direction::Encrypt);
    }

    fn transform_frame(
        &self,
        bytes: &mut [u8],
        layout: &WindowLayout,
        direction: Direction,
    ) -> Result<()> {
        let frame = Frame::parse(bytes)?;
        let (mark_offset, mark) =
            wire::locate_encryption_mark(wire::decode_first_byte(bytes[0])?.0)
                .filter(|_| frame.is_encrypted() == (direction == Direction::Decrypt))
                .ok_or(Error::Malformed)?;
        let end_offset = bytes.len() - size_of::<LinkTag>();
        let body_offset = end_offset - frame.block_bytes().len();
        let has_range = frame.ack_request().range.is_some();
        let first = (frame.first_index(), frame.first_timestamp_ms());
        let (first_index, first_ms) = (first.0.unwrap_or(0), first.1.unwrap_or(0));
        let cursor = (frame.run_bytes().is_none()).then(|| frame.start_blocks(layout));
        let (header, body) = bytes[..end_offset].split_at_mut(body_offset);
        match cursor.transpose()? {
            Some(mut cursor) => {
                while let Some(block) = cursor.read_block(body, layout)? {
                    let (reading, end) = (block.reading, cursor.offset - block.witnesses.len());
                    let tweak = (Field::Payload, reading.index, reading.timestamp_ms);
                    let start = end - reading.payload.len();
                    self.permute_bytes(tweak, &mut body[start..end], direction);
                }
            }
            None if body.len() > MAX_RUN_BYTES => return Err(Error::Malformed),
            None => {
                let mut reader = ByteReader::new(body);
                let tweak = (Field::Run, reader.read_u32()?, reader.read_varint()?);
                let start = body.len() - reader.remaining().len();
                self.permute_bytes(tweak, &mut body[start..], direction);
            }
        }
        if has_range {
            let selector = &mut header[body_offset - SELECTOR_BYTES..];
            self.permute_bytes(
                (Field::Selector, first_index, first_ms),
                selector,
                direction,
            );
        }
        header[mark_offset] ^= mark;
        Ok(())
    }

    fn permute_bytes(&self, tweak: (Field, u32, u64), bytes: &mut [u8], direction: Direction) {
        // The usual payload fits in one block of the hash, and a small buffer is cheaper to erase.
        match ROUND_PREFIX_BYTES + bytes.len() {
            ..=64 => self.run_rounds::<64>(tweak, bytes, direction),
            _ => self.run_rounds::<{ ROUND_PREFIX_BYTES + MAX_RUN_BYTES }>(tweak, bytes, direction),
        }
    }

    /// The halves of the network are the high and the low nibbles of `bytes`.
    fn run_rounds<const N: usize>(
        &self,
        (field, index, timestamp_ms): (Field, u32, u64),
        bytes: &mut [u8],
        direction: Direction,
    ) {
        let mut buffer = [0; N];
        let message = &mut buffer[..(ROUND_PREFIX_BYTES + bytes.len()).max(64)];
        message[..size_of::<Key>()].copy_from_slice(&self.0);
        for step in 0..ROUND_COUNT {
            let round = match direction {
                Direction::Encrypt => step,
                Direction::Decrypt => ROUND_COUNT - 1 - step,
            };
            let input_mask = 0x0f << (4 * (round % 2));
            let mut writer = ByteWriter::new(&mut message[32..]);
            writer.write_bytes(&[Purpose::CipherRound as u8, (field as u8) << 4 | round]);
            writer.write_bytes(&(bytes.len() as u16).to_le_bytes());
            writer.write_bytes(&index.to_le_bytes());
            writer.write_bytes(&timestamp_ms.to_le_bytes());
            (bytes.iter()).for_each(|byte| writer.write_u8(byte & input_mask));
            let seed = hash_message(message);
            let is_short = bytes.len() <= seed.len();
            for (chunk, number) in bytes.chunks_mut(seed.len()).zip(0..) {
                let pad = match is_short {
                    true => seed,
                    false => hash_fields(&seed, Purpose::CipherExpansion, &[&[number]]),
                };
                (chunk.iter_mut().zip(pad)).for_each(|(byte, pad)| *byte ^= pad & !input_mask);
            }
        }
        erase_scratch(message);
    }
}
