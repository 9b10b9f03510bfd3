//! The server side of Semtech's UDP packet-forwarder protocol, versions 1 and 2.
//!
//! It shares the radio address with plain frames: its first byte is 1 or 2, and theirs at least 64.

mod airtime_budget;
mod windows;

use std::net::{IpAddr, SocketAddr};

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};
use pastnet_evidence::read::{LoraProblem, LoraStatus};
use pastnet_notary::FORWARDER_IP;
use pastnet_protocol::lora::{Region, SPREADING_FACTORS};
use pastnet_protocol::{Frame, Reply, identify_uplink};
use pastnet_storage::LoraSettings;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub use self::windows::{Downlink, ReceiveWindows, Uplink};

const PUSH_DATA: u8 = 0;
const PUSH_ACK: u8 = 1;
const PULL_DATA: u8 = 2;
const PULL_RESP: u8 = 3;
const PULL_ACK: u8 = 4;
const TX_ACK: u8 = 5;
/// Further concentrators are ignored until one has been silent for [`CONCENTRATOR_TIMEOUT_MS`].
const MAX_CONCENTRATORS: usize = 8;
const CONCENTRATOR_TIMEOUT_MS: u64 = 600_000;
/// A problem is logged at most this often, and reported for as long unless a reply then succeeds.
const PROBLEM_DURATION_MS: u64 = 600_000;
const BASE64: GeneralPurpose = GeneralPurpose::new(
    &base64::alphabet::STANDARD,
    GeneralPurposeConfig::new().with_decode_padding_mode(DecodePaddingMode::Indifferent),
);

/// The part of a PUSH_DATA object that is used. Its packets are parsed one by one, since an FSK
/// packet has other types.
#[derive(Deserialize)]
struct PushData {
    #[serde(default)]
    rxpk: Vec<Value>,
}

#[derive(Deserialize)]
struct ReceivedPacket {
    tmst: u32,
    /// In MHz.
    freq: f64,
    /// 1 if the CRC is valid. Some forwarders omit it, and send only such packets.
    stat: Option<i8>,
    datr: String,
    data: String,
}

struct Concentrator {
    /// Its identifier and host, so that another host cannot take over its replies.
    identity: ([u8; 8], IpAddr),
    heard_ms: u64,
    /// The source and the protocol version of its last PULL_DATA.
    pull_route: Option<(SocketAddr, u8)>,
    /// `None` without a region.
    windows: Option<ReceiveWindows>,
}

/// The packet forwarders of one station.
#[derive(Default)]
pub(crate) struct Forwarders {
    /// The region and the transmit power in dBm.
    transmitter: Option<(Region, u8)>,
    concentrators: Vec<Concentrator>,
    next_token: u16,
    /// Datagrams for the socket.
    pub outputs: Vec<(SocketAddr, Vec<u8>)>,
    status: LoraStatus,
    /// When `status.problem` last occurred, and when one is logged next.
    problem_ms: u64,
    next_log_ms: u64,
}

/// Returns whether `datagram` belongs to this protocol.
pub(crate) fn is_forwarder_datagram(datagram: &[u8]) -> bool {
    matches!(datagram, [1 | 2, ..])
}

/// Parses the JSON at the start of `body`. Some forwarders send the NUL that ends their string.
fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    serde_json::Deserializer::from_slice(body)
        .into_iter()
        .next()?
        .ok()
}

impl Forwarders {
    pub fn new(settings: Option<LoraSettings>) -> anyhow::Result<Self> {
        let get_transmitter = |lora: LoraSettings| anyhow::Ok((lora.region, lora.get_power_dbm()?));
        Ok(Self {
            transmitter: settings.map(get_transmitter).transpose()?,
            ..Self::default()
        })
    }

    pub fn get_status(&self, now_ms: u64) -> LoraStatus {
        LoraStatus {
            problem: (self.status.problem)
                .filter(|_| now_ms < self.problem_ms + PROBLEM_DURATION_MS),
            ..self.status
        }
    }

    /// Answers `datagram`, and returns the radio packets in it, each with the address for replies.
    pub fn handle_datagram(
        &mut self,
        now_ms: u64,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Vec<(SocketAddr, Vec<u8>)> {
        let Some((
            &[
                version,
                token_low,
                token_high,
                kind @ (PUSH_DATA | PULL_DATA | TX_ACK),
                identifier @ ..,
            ],
            body,
        )) = datagram.split_first_chunk::<12>()
        else {
            return Vec::new();
        };
        let Some(index) = self.find_concentrator(now_ms, (identifier, source.ip())) else {
            return Vec::new();
        };
        let mut send_ack = |kind| {
            self.outputs
                .push((source, vec![version, token_low, token_high, kind]))
        };
        match kind {
            PUSH_DATA => {
                send_ack(PUSH_ACK);
                let push = parse_body::<PushData>(body);
                self.status.ignored_packets += u64::from(push.is_none());
                let address = SocketAddr::new(FORWARDER_IP, index as u16);
                return (push.into_iter().flat_map(|push| push.rxpk))
                    .filter_map(|packet| {
                        let payload = self.receive_packet(now_ms, index, packet);
                        self.status.ignored_packets += u64::from(payload.is_none());
                        Some((address, payload?))
                    })
                    .collect();
            }
            PULL_DATA => {
                send_ack(PULL_ACK);
                self.concentrators[index].pull_route = Some((source, version));
            }
            _ => {
                let report: Value = parse_body(body).unwrap_or_default();
                self.handle_transmit_ack(now_ms, index, &report["txpk_ack"]);
            }
        }
        Vec::new()
    }

    /// Sends `packet` through the concentrator for which [`Self::handle_datagram`] gave `address`.
    pub fn send_reply(&mut self, now_ms: u64, address: SocketAddr, packet: &[u8]) {
        let index = usize::from(address.port());
        let (Some(concentrator), Ok(reply)) =
            (self.concentrators.get_mut(index), Reply::parse(packet))
        else {
            return;
        };
        let cause = match &mut concentrator.windows {
            None => "station.toml sets no `region` under [lora]".to_owned(),
            Some(windows) => match windows.find_unanswerable_frequency_hz(reply.sensor) {
                Some(uplink_hz) => {
                    format!("{uplink_hz} Hz is no uplink channel of the `region` in station.toml")
                }
                None => {
                    let downlinks = windows.send_reply(now_ms, reply.sensor, packet);
                    return self.send_downlinks(now_ms, index, downlinks);
                }
            },
        };
        self.record_problem(now_ms, LoraProblem::CannotAnswer, &cause);
    }

    fn handle_transmit_ack(&mut self, now_ms: u64, index: usize, report: &Value) {
        let get_code = |name| {
            report[name]
                .as_str()
                .filter(|code| !["", "NONE"].contains(code))
        };
        if let Some(error) = get_code("error") {
            let cause = format!("the concentrator refused a reply with the error {error:.32}");
            self.record_problem(now_ms, LoraProblem::CannotAnswer, &cause);
        } else if let Some(warning) = get_code("warn") {
            // The power may be above the requested one, so only the window with the highest limit is safe.
            if let Some((Region::Eu868, _)) = self.transmitter
                && let Some(windows) = &mut self.concentrators[index].windows
            {
                windows.disable_window(0);
            }
            let cause = format!(
                "the concentrator warns of {warning:.32} and used {:.32} dBm before its antenna gain",
                report["value"].to_string()
            );
            self.record_problem(now_ms, LoraProblem::PowerChanged, &cause);
        } else {
            self.status.problem = None;
        }
    }

    fn record_problem(&mut self, now_ms: u64, problem: LoraProblem, cause: &str) {
        match problem {
            LoraProblem::CannotAnswer => self.status.refused_replies += 1,
            LoraProblem::PowerChanged => self.status.power_warnings += 1,
        }
        (self.status.problem, self.problem_ms) = (Some(problem), now_ms);
        if now_ms >= self.next_log_ms {
            self.next_log_ms = now_ms + PROBLEM_DURATION_MS;
            tracing::warn!(?cause, "a LoRa reply was not sent as configured");
        }
    }

    fn find_concentrator(&mut self, now_ms: u64, identity: ([u8; 8], IpAddr)) -> Option<usize> {
        let concentrators = &mut self.concentrators;
        if let Some(index) = concentrators
            .iter()
            .position(|known| known.identity == identity)
        {
            concentrators[index].heard_ms = now_ms;
            return Some(index);
        }
        let windows = self.transmitter.map(|(region, power_dbm)| {
            let mut windows = ReceiveWindows::new(now_ms, region);
            if power_dbm > region.get_max_powers_dbm()[0] {
                windows.disable_window(0);
            }
            windows
        });
        let concentrator = Concentrator {
            identity,
            heard_ms: now_ms,
            pull_route: None,
            windows,
        };
        let index = if concentrators.len() < MAX_CONCENTRATORS {
            concentrators.push(concentrator);
            concentrators.len() - 1
        } else {
            let index = (concentrators.iter())
                .position(|known| now_ms - known.heard_ms >= CONCENTRATOR_TIMEOUT_MS)?;
            concentrators[index] = concentrator;
            index
        };
        tracing::info!(host = %identity.1, identifier = format!("{:016x}", u64::from_be_bytes(identity.0)), "a packet forwarder connected");
        Some(index)
    }

    /// Returns the payload of an intact LoRa packet from a sensor, and opens its receive windows.
    fn receive_packet(&mut self, now_ms: u64, index: usize, packet: Value) -> Option<Vec<u8>> {
        let packet = ReceivedPacket::deserialize(packet)
            .ok()
            .filter(|packet| packet.stat.is_none_or(|stat| stat == 1))?;
        let spreading_factor = (packet
            .datr
            .strip_prefix("SF")?
            .strip_suffix("BW125")?
            .parse()
            .ok())
        .filter(|factor| SPREADING_FACTORS.contains(factor))?;
        let payload = BASE64.decode(&packet.data).ok()?;
        let (sensor, is_last_fragment) = identify_uplink(&payload)?;
        let uplink = Uplink {
            end_ms: now_ms,
            counter_us: packet.tmst,
            frequency_hz: (packet.freq * 1e6).round() as u32,
            spreading_factor,
            is_synchronization: Frame::parse(&payload).is_ok_and(|frame| frame.is_empty()),
        };
        if let Some(windows) = &mut self.concentrators[index].windows {
            let downlinks = windows.handle_uplink(sensor, uplink, is_last_fragment);
            self.send_downlinks(now_ms, index, downlinks);
        }
        Some(payload)
    }

    fn send_downlinks(&mut self, now_ms: u64, index: usize, downlinks: Vec<Downlink>) {
        for downlink in downlinks {
            let (Some((address, version)), Some((region, power_dbm))) =
                (self.concentrators[index].pull_route, self.transmitter)
            else {
                let cause = "the packet forwarder sends no PULL_DATA; check its `serv_port_down`";
                self.record_problem(now_ms, LoraProblem::CannotAnswer, cause);
                continue;
            };
            // Version 1 has no TX_ACK, and so no token.
            self.next_token = self.next_token.wrapping_add(1);
            let [token_low, token_high] = (self.next_token * u16::from(version == 2)).to_le_bytes();
            let body = json!({"txpk": {
                "imme": false,
                "tmst": downlink.counter_us,
                "freq": f64::from(downlink.frequency_hz) / 1e6,
                "rfch": 0,
                "powe": power_dbm,
                "modu": "LORA",
                "datr": format!("SF{}BW{}", downlink.spreading_factor, region.get_downlink_bandwidth_khz()),
                "codr": "4/5",
                "ipol": true,
                "size": downlink.packet.len(),
                "data": BASE64.encode(&downlink.packet),
            }});
            let header = [version, token_low, token_high, PULL_RESP];
            self.outputs
                .push((address, [&header, body.to_string().as_bytes()].concat()));
        }
    }
}

#[cfg(test)]
mod tests {
    use pastnet_protocol::{
        FrameHeader, FrameWriter, LinkKey, MAX_FRAME_BYTES, SensorId, encode_gap_report,
    };

    use super::*;

    const SOURCE: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1700);

    fn create_datagram(kind: u8, identifier: u8, body: &str) -> Vec<u8> {
        [
            &[2, 0xab, 0xcd, kind][..],
            &[identifier; 8],
            body.as_bytes(),
        ]
        .concat()
    }

    fn create_forwarders(region: Region, transmit_power_dbm: Option<u8>) -> Forwarders {
        Forwarders::new(Some(LoraSettings {
            region,
            transmit_power_dbm,
        }))
        .unwrap()
    }

    /// Answers a frame on `frequency_mhz`, and returns the `txpk` object or null.
    fn exchange_packets(forwarders: &mut Forwarders, now_ms: u64, frequency_mhz: f64) -> Value {
        let mut output = [0; MAX_FRAME_BYTES];
        let frame = FrameWriter::new(&mut output, FrameHeader::default()).finish(&LinkKey([0; 16]));
        let data = BASE64.encode(&output[..frame.length]);
        let push =
            json!({"rxpk": [{"tmst": 0, "freq": frequency_mhz, "datr": "SF8BW125", "data": data}]});
        forwarders.handle_datagram(now_ms, SOURCE, &create_datagram(PULL_DATA, 1, ""));
        let packets = forwarders.handle_datagram(
            now_ms,
            SOURCE,
            &create_datagram(PUSH_DATA, 1, &format!("{push}\0")),
        );
        forwarders.outputs.clear();
        forwarders.send_reply(now_ms, packets[0].0, &encode_gap_report(SensorId(0), 1));
        let response = forwarders
            .outputs
            .pop()
            .and_then(|(_, bytes)| parse_body::<Value>(&bytes[4..]));
        response.unwrap_or_default()["txpk"].take()
    }

    #[test]
    fn reply_has_the_bandwidth_and_power_of_the_region_or_is_reported_as_impossible() {
        let packet = exchange_packets(&mut create_forwarders(Region::Us915, Some(20)), 0, 904.1);
        assert_eq!(
            [&packet["freq"], &packet["datr"], &packet["powe"]],
            [&json!(923.9), &json!("SF8BW500"), &json!(20)]
        );
        let packet = exchange_packets(&mut create_forwarders(Region::Eu868, Some(20)), 0, 868.1);
        assert_eq!(
            packet["freq"], 869.525,
            "the first window allows only 16 dBm"
        );
        for mut forwarders in [
            Forwarders::default(),
            create_forwarders(Region::Eu868, None),
        ] {
            assert_eq!(exchange_packets(&mut forwarders, 0, 904.1), Value::Null);
            assert_eq!(
                forwarders.get_status(0).problem,
                Some(LoraProblem::CannotAnswer)
            );
            assert_eq!(forwarders.get_status(PROBLEM_DURATION_MS).problem, None);
        }
    }

    #[test]
    fn transmit_acks_are_counted_and_a_power_warning_ends_the_first_window() {
        let mut forwarders = create_forwarders(Region::Eu868, None);
        assert_eq!(exchange_packets(&mut forwarders, 0, 868.1)["freq"], 868.1);
        for (body, expected) in [
            (
                "{\"txpk_ack\":{\"error\":\"TX_POWER\"}}\0",
                Some(LoraProblem::CannotAnswer),
            ),
            (r#"{"txpk_ack":{"error":""}}"#, None),
            (
                r#"{"txpk_ack":{"warn":"TX_POWER","value":12}}"#,
                Some(LoraProblem::PowerChanged),
            ),
            ("\0", None),
        ] {
            forwarders.handle_datagram(0, SOURCE, &create_datagram(TX_ACK, 1, body));
            assert_eq!(forwarders.get_status(0).problem, expected, "{body}");
        }
        assert_eq!(
            (
                forwarders.status.refused_replies,
                forwarders.status.power_warnings
            ),
            (1, 1)
        );
        assert_eq!(
            exchange_packets(&mut forwarders, 20_000, 868.1)["freq"],
            869.525
        );
    }

    #[test]
    fn only_intact_lora_frames_of_a_push_are_taken_and_answered_at_the_pull_address() {
        let mut output = [0; MAX_FRAME_BYTES];
        let length = FrameWriter::new(&mut output, FrameHeader::default())
            .finish(&LinkKey([0; 16]))
            .length;
        let frame = &output[..length];
        let data = BASE64.encode(frame);
        let push = json!({"stat": {"rxnb": 5}, "rxpk": [
            {"tmst": 1, "freq": 868.8, "stat": 1, "modu": "FSK", "datr": 50000, "data": data},
            {"tmst": 2, "freq": 868.1, "stat": -1, "datr": "SF7BW125", "data": data},
            {"tmst": 3, "freq": 868.1, "stat": 1, "datr": "SF255BW125", "data": data},
            {"tmst": 4, "freq": 868.1, "stat": 1, "datr": "SF7BW125", "data": "!"},
            {"tmst": 7, "freq": 867.3, "stat": 1, "datr": "SF9BW125", "data": data.trim_end_matches('=')},
        ]});
        let mut forwarders = create_forwarders(Region::Eu868, None);
        let pull_source = SocketAddr::new(SOURCE.ip(), 1701);
        forwarders.handle_datagram(0, pull_source, &create_datagram(PULL_DATA, 1, ""));
        let packets = forwarders.handle_datagram(
            0,
            SOURCE,
            &create_datagram(PUSH_DATA, 1, &push.to_string()),
        );
        assert!(packets.iter().map(|(_, packet)| packet).eq([frame]));
        assert_eq!(forwarders.status.ignored_packets, 4);
        forwarders.send_reply(10, packets[0].0, &encode_gap_report(SensorId(0), 1));
        let [pull_ack, push_ack, (address, response)] = &forwarders.outputs[..] else {
            panic!("expected three datagrams");
        };
        assert_eq!(*pull_ack, (pull_source, vec![2, 0xab, 0xcd, 4]));
        assert_eq!(*push_ack, (SOURCE, vec![2, 0xab, 0xcd, 1]));
        assert_eq!((*address, response[3]), (pull_source, 3));
        let packet = &serde_json::from_slice::<Value>(&response[4..]).unwrap()["txpk"];
        assert_eq!(
            [&packet["tmst"], &packet["freq"], &packet["datr"]],
            [&json!(5_000_007), &json!(867.3), &json!("SF9BW125")]
        );
    }

    #[test]
    fn malformed_datagrams_and_excess_concentrators_are_ignored() {
        let mut forwarders = Forwarders::default();
        for identifier in 0..20 {
            let datagram = create_datagram(PUSH_DATA, identifier, r#"{"rxpk":[[],1,{"tmst":-1}]}"#);
            for length in 0..=datagram.len() {
                assert_eq!(
                    forwarders.handle_datagram(0, SOURCE, &datagram[..length]),
                    []
                );
            }
        }
        assert_eq!(forwarders.concentrators.len(), MAX_CONCENTRATORS);
        let refusal = create_datagram(TX_ACK, 19, r#"{"txpk_ack":{"error":"TOO_LATE"}}"#);
        forwarders.handle_datagram(CONCENTRATOR_TIMEOUT_MS, SOURCE, &refusal);
        assert_eq!(forwarders.status.refused_replies, 1);
    }
}
