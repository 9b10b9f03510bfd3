//! The custody receipts of spooled frames. None leaves before its frame is durable.

use std::net::SocketAddr;

use pastnet_protocol::{
    CustodyKey, Frame, MAX_REPLY_BYTES, encode_custody_receipt, encode_tagged_receipt,
};

use super::Sender;
use super::spool::compute_hash;
use crate::recent::RecentMap;
use crate::station::Outbox;

/// A reassembled block is remembered for one to two generations of this many.
const MAX_REASSEMBLED_BLOCKS: usize = 1 << 16;

#[derive(Default)]
pub struct Receipts {
    uncommitted: Vec<(SocketAddr, Vec<u8>)>,
    /// The hashes of the blocks in the latest spooled frames that came in fragments.
    reassembled_blocks: RecentMap<u64, (), MAX_REASSEMBLED_BLOCKS>,
}

impl Receipts {
    /// Prepares the receipt of a `frame` that the spool has just taken, with a tag if there is a `key`.
    ///
    /// A relay cannot tell whether fragments belong together. A tag covers all bytes, as does any receipt
    /// of version 3, so the sensor can. Otherwise only the second reassembly of a block gets a receipt.
    pub fn add_receipt(&mut self, sender: Sender, frame: &Frame<'_>, key: Option<CustodyKey>) {
        let is_confirmed =
            frame.is_version_3() || !sender.is_reassembled || self.record_reassembly(frame);
        let mut receipt = [0; MAX_REPLY_BYTES];
        let length = match key {
            Some(key) => encode_tagged_receipt(frame, &key, &mut receipt),
            None if is_confirmed => encode_custody_receipt(frame, &mut receipt),
            None => return,
        };
        (self.uncommitted).push((sender.address, receipt[..length].to_vec()));
    }

    /// Returns true if an earlier reassembled frame had the same block. A fragmented frame has one
    /// block, which its retransmissions encode alike.
    fn record_reassembly(&mut self, frame: &Frame<'_>) -> bool {
        let source = (frame.sensor(), frame.key_epoch());
        let first_block = (frame.first_index(), frame.first_timestamp_ms());
        let hash = compute_hash((source, first_block, frame.block_bytes()));
        let is_known = self.reassembled_blocks.contains_key(&hash);
        self.reassembled_blocks.insert(hash, (), 0);
        is_known
    }

    /// Transmits the receipts. The spool must have been committed since the last one was added.
    pub fn transmit_receipts(&mut self, outbox: &mut Outbox) {
        for (address, receipt) in self.uncommitted.drain(..) {
            outbox.transmit(address, &receipt);
        }
    }
}
