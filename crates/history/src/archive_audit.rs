//! Checks that each archived seal, checkpoint, pack and token is intact, also one that no reader needs at present.

use anyhow::{Result, ensure};
use pastnet_archive::{Archive, Checkpoint, CheckpointId, DamagedToken, PackBuilder, PackId};
use pastnet_protocol::CellId;
use pastnet_rows::format_timestamp;
use pastnet_storage::Segment;
use rayon::prelude::*;

use crate::store::block_on;

/// Returns a description of the object if `result` is an error.
fn describe_damage(cell: CellId, kind: &str, first_ms: u64, result: Result<()>) -> Option<String> {
    let error = result.err()?;
    Some(format!(
        "the {kind} of cell {cell} from {} is damaged: {error:#}",
        format_timestamp(first_ms)
    ))
}

/// A gateway cannot overwrite a month checkpoint. It adds a newer one, so only the newest of a month must be intact.
fn list_damaged_months(archive: &Archive, cell: CellId) -> Result<Vec<String>> {
    let mut ids = block_on(archive.list_month_checkpoints(cell, 0..u64::MAX))?;
    ids.retain(CheckpointId::is_month);
    let check_month = |ids: &[CheckpointId]| {
        let id = *ids.iter().max_by_key(|id| id.as_of_ms)?;
        let result = block_on(archive.check_month_checkpoint(cell, id));
        describe_damage(cell, "month checkpoint", id.first_ms, result)
    };
    let months = ids.par_chunk_by(|a, b| a.get_range_ms() == b.get_range_ms());
    Ok(months.filter_map(check_month).collect())
}

/// Compares each pack that readers use with its seals. One takes hundreds of megabytes, so they take turns.
async fn list_damaged_packs(archive: &Archive, cell: CellId) -> Result<Vec<String>> {
    let (packs, mut problems) = (archive.list_packs(cell, 0..u64::MAX).await?, Vec::new());
    for &pack in &packs {
        let range_ms = pack.first_ms..pack.last_ms.saturating_add(1);
        let mut seals = archive.list_packable_seals(cell, &range_ms).await?;
        seals.retain(|(id, _)| PackId::select_newest(&packs, id) == Some(pack));
        if seals.is_empty() {
            continue;
        }
        let read_file = |id| async move { archive.read_segment(cell, &id).await };
        let result = match PackBuilder::load(&seals, read_file).await {
            Ok(builder) => archive.compare_pack(cell, pack, builder).await?.map(drop),
            Err(error) => Err(error),
        };
        problems.extend(describe_damage(cell, "pack", pack.first_ms, result));
    }
    Ok(problems)
}

/// Returns a description of each damaged object of `cell`.
pub fn list_damaged_objects(archive: &Archive, cell: CellId) -> Result<Vec<String>> {
    let describe = |kind, first_ms, result| describe_damage(cell, kind, first_ms, result);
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
    let results = seals.chain(checkpoints).chain(tokens);
    let mut problems: Vec<_> = (results.filter_map(Result::transpose)).collect::<Result<_>>()?;
    problems.extend(list_damaged_months(archive, cell)?);
    problems.extend(block_on(list_damaged_packs(archive, cell))?);
    Ok(problems)
}
