//! The request for the leaves of a retiring station's testimony.

use pastnet_protocol::{CellId, StationId};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Excerpt, MerkleTree, Signature, Statement, StatementKind, hash_leaf};

/// The first bytes of a root.
pub type RootPrefix = [u8; 8];
/// Orders the entries of an answer. The leaf index is `None` for a whole testimony.
pub type TestimonyCursor = (RootPrefix, Option<u32>);

pub fn get_root_prefix(statement: &Statement) -> RootPrefix {
    std::array::from_fn(|index| statement.root[index])
}

/// Selects the stored testimony of `signer` that has one of `root_prefixes`, or that the station's
/// [`super::Response::Statements`] omit because it has never held all the leaves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestimonyQuery {
    pub cell: CellId,
    pub signer: StationId,
    /// Ascending.
    pub root_prefixes: Vec<RootPrefix>,
    /// The last entry of the previous page.
    pub after: Option<TestimonyCursor>,
}

/// What a station holds of one testimony.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeldTestimony {
    Whole(Statement, Signature, Vec<ByteBuf>),
    Excerpt(Excerpt),
}

impl HeldTestimony {
    pub fn get_cursor(&self) -> TestimonyCursor {
        match self {
            Self::Whole(statement, ..) => (get_root_prefix(statement), None),
            Self::Excerpt(it) => (get_root_prefix(&it.statement), Some(it.leaf_index)),
        }
    }

    /// Returns the statement and its unverified signature, if that is testimony and covers the leaves.
    pub fn check_inclusion(&self) -> Option<(&Statement, &Signature)> {
        let (statement, signature) = match self {
            Self::Whole(statement, signature, leaves) => {
                let hashes = leaves.iter().map(|leaf| hash_leaf(leaf)).collect();
                let tree = MerkleTree::from_leaf_hashes(hashes);
                let expected = Statement::from_tree(statement.kind, statement.cell, &tree);
                (*statement == expected).then_some((statement, signature))?
            }
            Self::Excerpt(excerpt) => {
                excerpt.check_inclusion().ok()?;
                (&excerpt.statement, &excerpt.signatures[0])
            }
        };
        (statement.kind == StatementKind::Testimony).then_some((statement, signature))
    }

    pub fn list_leaves(&self) -> Vec<&[u8]> {
        match self {
            Self::Whole(.., leaves) => leaves.iter().map(|leaf| &leaf[..]).collect(),
            Self::Excerpt(excerpt) => vec![&excerpt.leaf],
        }
    }
}
