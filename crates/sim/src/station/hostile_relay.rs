//! What a captured station does to radio traffic.

use std::net::SocketAddr;

use pastnet_evidence::Registry;
use pastnet_notary::Output;
use pastnet_protocol::{
    CustodyKey, Frame, MAX_REPLY_BYTES, STATED_TIME_UNIT_MS, compute_share, encode_ack,
    encode_custody_receipt, encode_gap_report, encode_negative_ack, encode_tagged_receipt,
    split_datagram,
};
use rand::Rng;

use super::adversary::{Adversary, Effect, MAX_REPLAY_DELAY_MS};
use crate::scenario::Behaviour;

const MAX_HOLD_MS: u64 = 20_000;

impl Adversary {
    /// Returns whether the node receives the frame now.
    pub(super) fn intercept_frame(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        source: SocketAddr,
        datagram: &[u8],
    ) -> bool {
        self.observe_frame(registry, datagram);
        let receive = || Effect::Receive {
            source,
            datagram: datagram.to_vec(),
        };
        if self.has_behaviour(Behaviour::ReplayFrames) {
            let delay_ms = self.random.random_range(0..MAX_REPLAY_DELAY_MS);
            self.add_effect(delay_ms, receive());
        }
        if self.has_behaviour(Behaviour::FakeAcks) {
            if let Ok(frame) = Frame::parse(datagram) {
                let datagram = self.create_fake_reply(registry, now_ms, &frame);
                let max_bytes = if frame.ack_request().needs_fragments {
                    0
                } else {
                    MAX_REPLY_BYTES
                };
                split_datagram(frame.sensor(), &datagram, max_bytes, |packet| {
                    let (destination, datagram) = (source, packet.to_vec());
                    self.add_effect(
                        0,
                        Effect::Send(Output::Radio {
                            destination,
                            datagram,
                        }),
                    );
                });
            }
            return false;
        }
        if self.has_behaviour(Behaviour::DelayFrames) {
            let delay_ms = self.random.random_range(0..MAX_HOLD_MS);
            self.add_effect(delay_ms, receive());
            return false;
        }
        !self.has_behaviour(Behaviour::DropFrames)
    }

    pub(super) fn intercept_reply(&mut self, destination: SocketAddr, datagram: Vec<u8>) {
        if self.has_behaviour(Behaviour::WithholdReplies) {
            return;
        }
        let send = || {
            Effect::Send(Output::Radio {
                destination,
                datagram: datagram.clone(),
            })
        };
        if self.has_behaviour(Behaviour::ReplayFrames) {
            let delay_ms = self.random.random_range(0..MAX_REPLAY_DELAY_MS);
            self.add_effect(delay_ms, send());
        }
        let delay_ms = if self.has_behaviour(Behaviour::DelayFrames) {
            self.random.random_range(0..MAX_HOLD_MS)
        } else {
            0
        };
        self.add_effect(delay_ms, send());
    }

    /// Returns a gap report, a fragment, a custody receipt, a negative ack, an ack with the station's own valid share only, or
    /// an ack that adds guessed shares for the other slots.
    fn create_fake_reply(
        &mut self,
        registry: &Registry,
        now_ms: u64,
        frame: &Frame<'_>,
    ) -> Vec<u8> {
        let mut reply = [0; MAX_REPLY_BYTES];
        if self.random.random_ratio(1, 3) {
            let index =
                (frame.first_index().unwrap_or(0)).saturating_sub(self.random.random_range(0..30));
            return encode_gap_report(frame.sensor(), index).to_vec();
        }
        if self.random.random_ratio(1, 6) {
            self.random.fill(&mut reply[..]);
            let mut fragments = Vec::new();
            split_datagram(frame.sensor(), &reply, 0, |fragment| {
                fragments.push(fragment.to_vec())
            });
            return fragments.swap_remove(self.random.random_range(0..fragments.len()));
        }
        let stated_time_ms = (now_ms + self.random.random_range(0..2) * 3_600_000)
            .next_multiple_of(STATED_TIME_UNIT_MS);
        let variant = self.random.random_range(0..4);
        let guessed_count = if variant == 0 {
            registry.parameters().quorum.slot_count() as u8
        } else {
            0
        };
        let mut shares: Vec<_> = (0..guessed_count)
            .map(|slot| (slot, self.random.random()))
            .collect();
        let mut custody_key = None;
        if let Some((slot, link_key)) = self.derive_link_key(registry, frame.sensor()) {
            custody_key = Some(CustodyKey::derive(slot, &link_key));
            shares.push((
                slot,
                compute_share(&link_key, &frame.digest(), stated_time_ms),
            ));
        }
        let length = if variant == 3 {
            encode_negative_ack(frame, &mut reply)
        } else if variant == 2 || shares.is_empty() {
            match custody_key.filter(|_| frame.ack_request().needs_receipt_tag) {
                Some(key) => encode_tagged_receipt(frame, &key, &mut reply),
                None => encode_custody_receipt(frame, &mut reply),
            }
        } else {
            encode_ack(frame, stated_time_ms, &shares, &mut reply)
        };
        reply[..length].to_vec()
    }
}
