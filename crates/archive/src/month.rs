//! Month checkpoints: a quorum's summaries of a closed month, without the lists of hashes that its seals give.
//!
//! The object has one [section](crate::sections) for each page, which is zstd over its postcard encoding.

use std::collections::BTreeSet;
use std::io::Read;
use std::ops::Range;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use futures::try_join;
use pastnet_evidence::read::{SealedEntries, SealedSummary};
use pastnet_protocol::{CellId, SensorId};
use serde::{Deserialize, Serialize};

use crate::layout::{MonthName, ObjectName};
use crate::sections::{SectionReader, encode_object};
use crate::{Archive, CheckpointId};

const MAX_PAGE_BYTES: u64 = 128 << 20;

/// The answers to one query.
#[derive(Serialize, Deserialize)]
pub struct MonthPage {
    /// Of distinct slots.
    pub summaries: Vec<SealedSummary>,
    /// Those that a quorum of `summaries` has.
    pub entries: Vec<SealedEntries>,
}

/// The sensors of each page.
type MonthIndex = Vec<BTreeSet<SensorId>>;

impl Archive {
    /// Stores `pages`, whose summaries cover the range of `id`. The mark of a finished month has none.
    pub async fn save_month_checkpoint(
        &self,
        cell: CellId,
        id: CheckpointId,
        pages: &[MonthPage],
    ) -> Result<()> {
        let list_sensors = |page: &MonthPage| page.entries.iter().map(|it| it.sensor).collect();
        let index: MonthIndex = pages.iter().map(list_sensors).collect();
        let encode_page = |page| Ok(zstd::bulk::compress(&postcard::to_stdvec(page)?, 0)?);
        let (_, parts) = encode_object(
            &index,
            pages.iter().map(encode_page).collect::<Result<_>>()?,
        )?;
        (self
            .store
            .write_parts(&MonthName(id).format_path(cell), parts))
        .await
    }

    /// Returns the month checkpoints and the marks of finished months that overlap `range_ms`, ascending.
    pub async fn list_month_checkpoints(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<CheckpointId>> {
        let names: Vec<MonthName> = self.list_names(cell, range_ms).await?;
        Ok(names.into_iter().map(|name| name.0).collect())
    }

    /// Like [`Self::list_current_checkpoints`], with the month checkpoints.
    pub async fn list_usable_checkpoints(
        &self,
        cell: CellId,
        range_ms: Range<u64>,
    ) -> Result<Vec<CheckpointId>> {
        let (mut ids, months) = try_join!(
            self.list_current_checkpoints(cell, range_ms.clone()),
            self.list_month_checkpoints(cell, range_ms)
        )?;
        ids.extend(months.into_iter().filter(CheckpointId::is_month));
        ids.sort();
        Ok(ids)
    }

    /// Returns the sensors that the checkpoint `id`, hourly or of a month, covers.
    pub async fn read_checkpoint_sensors(
        &self,
        cell: CellId,
        id: CheckpointId,
    ) -> Result<BTreeSet<SensorId>> {
        if id.is_month() {
            return Ok(self
                .open_month(cell, id)
                .await?
                .content
                .into_iter()
                .flatten()
                .collect());
        }
        let pages = self.read_checkpoint(cell, &id).await?.pages;
        Ok((pages
            .iter()
            .flat_map(|page| &page.ranges)
            .map(|range| range.sensor))
        .collect())
    }

    /// Fails unless every page of the month checkpoint `id` is intact. It checks no signature.
    pub async fn check_month_checkpoint(&self, cell: CellId, id: CheckpointId) -> Result<()> {
        let sensors = self.read_checkpoint_sensors(cell, id).await?;
        self.read_month_pages(cell, id, &sensors).await.map(drop)
    }

    async fn open_month(
        &self,
        cell: CellId,
        id: CheckpointId,
    ) -> Result<SectionReader<MonthIndex>> {
        SectionReader::open(&self.store, MonthName(id).format_path(cell)).await
    }

    /// Returns the pages that concern `sensors`, without checking their signatures.
    pub(crate) async fn read_month_pages(
        &self,
        cell: CellId,
        id: CheckpointId,
        sensors: &BTreeSet<SensorId>,
    ) -> Result<Vec<MonthPage>> {
        let reader = self.open_month(cell, id).await?;
        let read_page = async |number| {
            let (section, mut content) = (reader.read_section(number).await?, Vec::new());
            (zstd::Decoder::new(&section[..])?.take(MAX_PAGE_BYTES)).read_to_end(&mut content)?;
            let page: MonthPage = postcard::from_bytes(&content)?;
            ensure!(
                (page.summaries.iter()).all(|summary| summary.body.range_ms == id.get_range_ms()),
                "a summary has another range"
            );
            Ok(page)
        };
        let numbers =
            (0..reader.content.len()).filter(|it| !reader.content[*it].is_disjoint(sensors));
        try_join_all(Vec::from_iter(numbers).into_iter().map(read_page)).await
    }
}
