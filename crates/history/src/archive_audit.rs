//! Checks that each archived seal, checkpoint and token is intact, also one that no reader needs at present.

use anyhow::{Result, ensure};
use pastnet_archive::{Archive, Checkpoint, DamagedToken};
use pastnet_protocol::CellId;
use pastnet_rows::format_timestamp;
use pastnet_storage::Segment;
use rayon::prelude::*;

use crate::store::block_on;

/// Returns a description of each damaged object of `cell`.
pub fn list_damaged_objects(archive: &Archive, cell: CellId) -> Result<Vec<String>> {
    let describe = |kind: &str, first_ms: u64, result: Result<()>| {
        let error = result.err()?;
        Some(format!(
            "the {kind} of cell {cell} from {} is damaged: {error:#}",
            format_timestamp(first_ms)
        ))
    };
    let seals = block_on(archive.list_segments(cell, 0..u64::MAX))?
        .into_par_iter()
        .map(|id| {
            let bytes = block_on(archive.read_segment(cell, &id))?;
            let check_seal = || {
                ensure!(
                    Segment::parse(&bytes)?.0.id() == id,
                    "its content differs from its name"
                );
                Ok(())
            };
            Ok(describe("seal", id.first_ms, check_seal()))
        });
    let checkpoints = block_on(archive.list_current_checkpoints(cell, 0..u64::MAX))?
        .into_par_iter()
        .map(|id| {
            let bytes = block_on(archive.read_checkpoint_file(cell, &id))?;
            Ok(describe(
                "checkpoint",
                id.first_ms,
                Checkpoint::decode(&bytes).map(drop),
            ))
        });
    // The gateway cannot overwrite a damaged token. It adds another one of the same authority.
    let tokens = block_on(archive.list_tokens(cell, 0..u64::MAX))?;
    let tokens = tokens
        .par_chunk_by(|a, b| (a.seal, &a.authority) == (b.seal, &b.authority))
        .map(|ids| {
            let mut result = Ok(());
            for id in ids {
                match block_on(archive.read_token(cell, id)) {
                    Ok(_) => return Ok(None),
                    Err(error) if error.is::<DamagedToken>() => result = Err(error),
                    Err(error) => return Err(error),
                }
            }
            Ok(describe("token", ids[0].seal.first_ms, result))
        });
    (seals
        .chain(checkpoints)
        .chain(tokens)
        .filter_map(Result::transpose))
    .collect()
}
