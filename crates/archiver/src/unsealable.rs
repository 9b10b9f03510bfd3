//! Finds the certificates that no seal can replace, and that therefore reach the archive only in a
//! checkpoint of their own.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use pastnet_client::MIN_STRAGGLER_WAIT;
use pastnet_evidence::read::{Request, Response, SensorRange};
use pastnet_evidence::{Hash, hash_leaf};
use pastnet_protocol::CellId;

use crate::Archiver;

impl Archiver {
    /// Returns each range before `to_ms` in which `cell` keeps such certificates, ascending in time,
    /// and the name that its checkpoint has in place of a seal's root.
    pub(crate) async fn list_unsealable_ranges(
        &self,
        cell: CellId,
        to_ms: u64,
    ) -> Result<Vec<(SensorRange, Hash)>> {
        let (client, request) = (&self.client, Request::ListUnsealable { cell, to_ms });
        let registry = client.get_registry();
        let (stations, request) = (self.list_member_stations(cell), &request);
        let fetch_list = |station| async move {
            match client.request(station, request).await {
                Ok(Response::Unsealable(list)) => Ok(list),
                _ => Err(()),
            }
        };
        let results = (client.ask_quorum(&stations, MIN_STRAGGLER_WAIT, fetch_list)).await;
        let lists = Vec::from_iter(results.into_iter().flat_map(|(_, list)| list));
        let quorum = registry.parameters().quorum;
        ensure!(
            lists.len() >= quorum.size(),
            "{} stations listed their unsealable certificates; a quorum is {}",
            lists.len(),
            quorum.size()
        );
        let name_range = |(range, score): (SensorRange, u32)| {
            // A score grows with the evidence only under the same records.
            let ids = registry.list_relevant_record_ids(cell, &[range.sensor]);
            let fields = [
                range.sensor.0.into(),
                range.from_ms,
                range.to_ms,
                score.into(),
            ];
            let bytes = [
                fields.map(u64::to_le_bytes).as_flattened(),
                ids.as_flattened(),
            ]
            .concat();
            (range, hash_leaf(&bytes))
        };
        Ok(select_scores(lists, quorum.k.into())
            .map(name_range)
            .collect())
    }
}

/// Iterates in time order over the ranges in the stations' `lists`, each with its `(k + 1)`-th highest
/// score. Captured stations cannot raise that above an honest score. They cannot hide a certificate
/// that `q` slots list either, because `k + 1` of those are honest.
fn select_scores(
    lists: Vec<Vec<(SensorRange, u32)>>,
    k: usize,
) -> impl Iterator<Item = (SensorRange, u32)> {
    let mut scores = BTreeMap::<_, Vec<u32>>::new();
    for (range, score) in lists.into_iter().flat_map(BTreeMap::from_iter) {
        scores
            .entry((range.from_ms, range))
            .or_default()
            .push(score);
    }
    scores
        .into_iter()
        .filter_map(move |((_, range), mut scores)| {
            scores.sort_unstable();
            Some((range, scores.into_iter().nth_back(k)?))
        })
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::SensorId;

    use super::*;

    #[test]
    fn k_stations_can_neither_add_a_range_nor_choose_its_score() {
        let [kept, forged] = [0, 1].map(|number| SensorRange {
            sensor: SensorId(number),
            from_ms: 0,
            to_ms: 10,
        });
        let mut lists = vec![vec![(kept, 5)]; 3];
        lists.push(vec![(kept, 99), (forged, 1), (forged, 2), (forged, 3)]);
        lists.push(vec![(kept, 1), (forged, 1)]);
        assert_eq!(Vec::from_iter(select_scores(lists, 2)), [(kept, 5)]);
    }
}
