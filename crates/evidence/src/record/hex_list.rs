//! Serializes a list of digests as hexadecimal strings.

use serde::{Deserialize, Deserializer, Serializer};

use crate::Hash;

#[derive(Deserialize)]
struct HexHash(#[serde(with = "hex")] Hash);

pub fn serialize<S: Serializer>(hashes: &[Hash], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(hashes.iter().map(hex::encode))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Hash>, D::Error> {
    Ok(Vec::<HexHash>::deserialize(deserializer)?
        .into_iter()
        .map(|hash| hash.0)
        .collect())
}
