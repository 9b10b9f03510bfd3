//! A deserializer that limits the memory of the decoded sequences. An element of one byte on the
//! wire can take dozens in memory, so a limit on the size of a message is not enough.

use std::cell::Cell;
use std::fmt;

use serde::Deserialize;
use serde::de::{
    DeserializeSeed, Deserializer, EnumAccess, Error, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// The limit is this plus [`MAX_EXPANSION`] times the encoded size.
const BASE_LIMIT_BYTES: usize = 8 << 20;
const MAX_EXPANSION: usize = 2;
/// The smallest allocation that an element can own.
const ALLOCATION_BYTES: usize = 32;

/// Like [`postcard::take_from_bytes`], but fails once the sequences exceed the limit.
pub(crate) fn take_from_bytes<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> postcard::Result<(T, &'a [u8])> {
    let mut deserializer = postcard::Deserializer::from_bytes(bytes);
    let value = T::deserialize(Limited {
        inner: &mut deserializer,
        remaining_bytes: &Cell::new(BASE_LIMIT_BYTES + MAX_EXPANSION * bytes.len()),
        is_collection: false,
    })?;
    Ok((value, deserializer.finalize()?))
}

/// Wraps any of serde's participants, so that the limit reaches all nested values.
struct Limited<'a, T> {
    inner: T,
    remaining_bytes: &'a Cell<usize>,
    /// Whether the elements that are visited next are allocated, unlike the fields of a tuple.
    is_collection: bool,
}

impl<'a, T> Limited<'a, T> {
    fn wrap<U>(&self, inner: U, is_collection: bool) -> Limited<'a, U> {
        Limited {
            inner,
            remaining_bytes: self.remaining_bytes,
            is_collection,
        }
    }

    fn charge_element<V, E: Error>(&self, element: V) -> Result<V, E> {
        if self.is_collection {
            let owned_bytes = ALLOCATION_BYTES * usize::from(std::mem::needs_drop::<V>());
            let remaining_bytes = (self.remaining_bytes.get())
                .checked_sub(size_of::<V>() + owned_bytes)
                .ok_or_else(|| E::custom("the decoded value exceeds the memory limit"))?;
            self.remaining_bytes.set(remaining_bytes);
        }
        Ok(element)
    }
}

macro_rules! forward_with_visitor {
    ($is_collection:literal: $($method:ident($($name:ident: $type:ty),*))*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            let visitor = self.wrap(visitor, $is_collection);
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

/// For the types without nested values.
macro_rules! forward_unwrapped {
    ($($method:ident)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Self::Error> {
            self.inner.$method(visitor)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Limited<'_, D> {
    type Error = D::Error;

    forward_unwrapped! {
        deserialize_any deserialize_ignored_any deserialize_identifier deserialize_unit
        deserialize_bool deserialize_char deserialize_f32 deserialize_f64
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
        deserialize_str deserialize_string deserialize_bytes deserialize_byte_buf
    }
    forward_with_visitor! { true: deserialize_seq() deserialize_map() }
    forward_with_visitor! { false:
        deserialize_option()
        deserialize_unit_struct(name: &'static str)
        deserialize_newtype_struct(name: &'static str)
        deserialize_tuple(length: usize)
        deserialize_tuple_struct(name: &'static str, length: usize)
        deserialize_struct(name: &'static str, fields: &'static [&'static str])
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

macro_rules! forward_visit {
    ($($method:ident($trait:ident))*) => {$(
        #[inline]
        fn $method<A: $trait<'de>>(self, access: A) -> Result<V::Value, A::Error> {
            let access = self.wrap(access, self.is_collection);
            self.inner.$method(access)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Limited<'_, V> {
    type Value = V::Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inner.expecting(formatter)
    }

    fn visit_none<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_none()
    }

    fn visit_unit<E: Error>(self) -> Result<V::Value, E> {
        self.inner.visit_unit()
    }

    forward_visit! {
        visit_some(Deserializer) visit_newtype_struct(Deserializer)
        visit_seq(SeqAccess) visit_map(MapAccess) visit_enum(EnumAccess)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Limited<'_, S> {
    type Value = S::Value;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<S::Value, D::Error> {
        let deserializer = self.wrap(deserializer, false);
        self.inner.deserialize(deserializer)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Limited<'_, A> {
    type Error = A::Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let element = self.inner.next_element_seed(self.wrap(seed, false))?;
        element.map(|value| self.charge_element(value)).transpose()
    }

    fn size_hint(&self) -> Option<usize> {
        self.inner.size_hint()
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Limited<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        let key = self.inner.next_key_seed(self.wrap(seed, false))?;
        key.map(|key| self.charge_element(key)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        let value = self.inner.next_value_seed(self.wrap(seed, false))?;
        self.charge_element(value)
    }
}

impl<'a, 'de, A: EnumAccess<'de>> EnumAccess<'de> for Limited<'a, A> {
    type Error = A::Error;
    type Variant = Limited<'a, A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        seed: S,
    ) -> Result<(S::Value, Self::Variant), A::Error> {
        let limit = self.wrap((), false);
        let (value, variant) = self.inner.variant_seed(seed)?;
        Ok((value, limit.wrap(variant, false)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Limited<'_, A> {
    type Error = A::Error;

    fn unit_variant(self) -> Result<(), A::Error> {
        self.inner.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        let seed = self.wrap(seed, false);
        self.inner.newtype_variant_seed(seed)
    }

    forward_with_visitor! { false:
        tuple_variant(length: usize)
        struct_variant(fields: &'static [&'static str])
    }
}

#[cfg(test)]
mod tests {
    use crate::encoding::{decode_value, encode_value};
    use crate::read::{MAX_MESSAGE_BYTES, Request, Response};

    #[test]
    fn nested_sequence_of_short_elements_is_refused() {
        type Nested = Option<Result<(u8, Vec<Vec<u8>>), ()>>;
        for (count, is_accepted) in [(100_000, true), (1_000_000, false)] {
            let value: Nested = Some(Ok((7, vec![vec![1]; count])));
            let decoded = decode_value::<Nested>(&encode_value(&value));
            assert!(decoded == is_accepted.then_some(value), "{count}");
        }
    }

    #[test]
    fn write_back_with_millions_of_keys_is_refused() {
        let encode_write_back = |key_count| {
            let (cell, excerpts) = (pastnet_protocol::CellId(0), Vec::new());
            let empty = Request::WriteBack { cell, excerpts }.encode();
            // The version, the variant and the cell precede the number of keys.
            let keys = encode_value(&vec![[0_u8, 0, 1, 1]; key_count]);
            [&empty[..3], &keys, &empty[4..]].concat()
        };
        assert!(Request::decode(&encode_write_back(1000)).is_ok());
        assert!(Request::decode(&encode_write_back(4_000_000)).is_err());
    }

    #[test]
    fn largest_list_of_ids_is_accepted() {
        let response = Response::RecordIds(vec![[7; 32]; MAX_MESSAGE_BYTES / 32 - 1]);
        assert!(Response::decode(&response.encode()).is_ok());
    }
}
