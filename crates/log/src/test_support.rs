//! A log in memory, with four cosigners that sign whatever they are given.

use std::collections::BTreeMap;

use pastnet_evidence::{Hash, RootFingerprint};

use crate::{
    CosignerKey, Entry, HEAD_PATH, KEY_PATH, LogKey, SignedHead, TILE_WIDTH, Tile, TileCache,
    TreeBuilder, encode_heads, format_heads_path,
};

/// Clone it to make a fork.
#[derive(Clone)]
pub struct MemoryLog {
    pub key: LogKey,
    pub cosigners: Vec<CosignerKey>,
    /// The content of the log's directory, by path.
    pub files: BTreeMap<String, Vec<u8>>,
    /// Every result of [`Self::append`].
    pub heads: Vec<SignedHead>,
    builder: TreeBuilder,
}

impl MemoryLog {
    pub fn new(fingerprint: RootFingerprint) -> Self {
        let create_cosigner = |index: u8| {
            let name = format!("cosigner.example/{index}");
            CosignerKey::from_seed(&name, &[index; 32]).expect("the name is valid")
        };
        Self {
            key: LogKey::from_seed(fingerprint, &[0xff; 32]),
            cosigners: Vec::from_iter((0..4).map(create_cosigner)),
            files: BTreeMap::new(),
            heads: Vec::new(),
            builder: TreeBuilder::default(),
        }
    }

    /// Returns a policy that needs three of the cosigners, and has none of the optional lines.
    pub fn format_policy(&self) -> String {
        let mut text = format!("log {}\n", self.key.get_verifier_key());
        for (index, cosigner) in self.cosigners.iter().enumerate() {
            text += &format!("witness w{index} {}\n", cosigner.get_verifier_key());
        }
        text + "group three 3 w0 w1 w2 w3\nquorum three\n"
    }

    pub fn get_size(&self) -> u64 {
        self.builder.get_edge().get_size()
    }

    /// Appends `entries`, and returns the tree head that all cosigners sign at `time_ms`.
    pub fn append(&mut self, entries: &[Entry], time_ms: u64) -> SignedHead {
        let old_size = self.get_size();
        let encoded = Vec::from_iter(entries.iter().map(Entry::encode));
        let mut tiles = self.builder.append(&encoded).expect("entries decode");
        tiles.extend(self.builder.encode_partial_tiles(old_size));
        (self.files).extend((tiles.into_iter()).map(|(tile, bytes)| (tile.format_path(), bytes)));
        let size = self.get_size();
        let mut head = (self.key).sign_head(size, self.builder.get_edge().compute_root());
        for cosigner in &self.cosigners {
            let line = cosigner.cosign(&head, time_ms / 1000);
            head.add_cosignature(cosigner.get_verifier_key(), &line);
        }
        if size > old_size {
            let file = self.files.entry(format_heads_path((size - 1) / TILE_WIDTH));
            file.or_default().extend(encode_heads([&head]));
        }
        (self.files).insert(HEAD_PATH.to_owned(), head.to_string().into_bytes());
        let key = format!("{}\n", self.key.get_verifier_key());
        self.files.insert(KEY_PATH.to_owned(), key.into_bytes());
        self.heads.push(head.clone());
        head
    }

    pub fn prove_inclusion(&self, index: u64, size: u64) -> Vec<Hash> {
        self.compute_proof(|cache| cache.prove_inclusion(index, size))
    }

    pub fn prove_consistency(&self, old_size: u64, new_size: u64) -> Vec<Hash> {
        self.compute_proof(|cache| cache.prove_consistency(old_size, new_size))
    }

    fn compute_proof(&self, prove: impl Fn(&TileCache) -> Result<Vec<Hash>, Tile>) -> Vec<Hash> {
        let mut cache = TileCache::new(self.get_size());
        loop {
            match prove(&cache) {
                Ok(proof) => return proof,
                Err(tile) => (cache.insert_tile(tile, &self.files[&tile.format_path()]))
                    .expect("the tile is complete"),
            }
        }
    }
}
