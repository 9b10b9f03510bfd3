//! A captured station that keeps its peers' testimony and offers it again after they have pruned it.

use std::collections::BTreeMap;

use pastnet_notary::message::{
    CellMessage, Evidence, EvidenceId, FetchedEvidence, SetKind, SyncBody, SyncMessage,
    decode_value, encode_value,
};
use pastnet_notary::packed::{iterate_items, push_item};
use pastnet_protocol::{CellId, StationId};

use super::adversary::Adversary;

/// The number of testimonies per cell that the adversary keeps.
const MAX_RETAINED_COUNT: usize = 200;

/// Encoded testimony by cell and id.
pub(super) type RetainedEvidence = BTreeMap<CellId, BTreeMap<EvidenceId, Vec<u8>>>;

impl Adversary {
    /// Fetches what `peer` announces, keeps what it delivers, and serves what it asks for.
    pub(super) fn replay_evidence(
        &mut self,
        peer: StationId,
        cell: CellId,
        message: &CellMessage<'_>,
    ) {
        let retained = self.retained_evidence.entry(cell).or_default();
        let (set, has_capacity) = (SetKind::Testimony, retained.len() < MAX_RETAINED_COUNT);
        let (token, body) = match message {
            CellMessage::Heartbeat(heartbeat) if has_capacity => {
                let mut requests = Vec::new();
                for id in &heartbeat.inventory.ids {
                    if id.signer == peer && !retained.contains_key(id) {
                        push_item(&mut requests, &encode_value(id));
                        // The hint asks for the readings.
                        push_item(&mut requests, &[1]);
                    }
                }
                (0, SyncBody::Get(requests))
            }
            CellMessage::Sync(message) if message.set == set => {
                for item in iterate_items(&message.body.unpack_items()).filter(|_| has_capacity) {
                    retained.extend(identify_item(item).map(|id| (id, item.to_vec())));
                }
                let find_item = |(id, _)| decode_value(id).and_then(|id| retained.get(&id));
                let items = Vec::from_iter(message.body.list_requests().map(find_item));
                if items.iter().all(Option::is_none) {
                    return;
                }
                let items = items
                    .into_iter()
                    .map(|item| item.map_or(&[][..], Vec::as_slice));
                (message.token, SyncBody::from_items(items))
            }
            _ => return,
        };
        self.send_cell_message(
            peer,
            cell,
            CellMessage::Sync(SyncMessage { set, token, body }),
        );
    }

    /// Adds the kept testimony to the ids in `message`, if it lists any.
    pub(super) fn announce_retained_evidence(&self, cell: CellId, message: &mut CellMessage<'_>) {
        let kept_ids = self
            .retained_evidence
            .get(&cell)
            .into_iter()
            .flat_map(BTreeMap::keys);
        match message {
            CellMessage::Heartbeat(heartbeat) => heartbeat.inventory.ids.extend(kept_ids),
            CellMessage::Sync(SyncMessage {
                set: SetKind::Testimony,
                body: SyncBody::Ids { ids, .. },
                ..
            }) => kept_ids.for_each(|id| push_item(ids, &encode_value(id))),
            _ => {}
        }
    }
}

fn identify_item(item: &[u8]) -> Option<EvidenceId> {
    Some(match decode_value(item)? {
        FetchedEvidence::Full(evidence) => Evidence::get_id(&evidence),
        FetchedEvidence::Short(short) | FetchedEvidence::Supplemented(short, _) => {
            EvidenceId::new(short.signature.station, &short.statement, None)
        }
    })
}
