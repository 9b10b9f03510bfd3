//! Schedules a LoRa concentrator's replies into the sensors' receive windows, within its duty cycle.
//! It does no IO, so the simulator runs it too.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use pastnet_protocol::lora::{RECEIVE_DELAYS_MS, Region, get_airtime_us};
use pastnet_protocol::{Reply, ReplyBody, SensorId};

use super::airtime_budget::AirtimeBudget;

/// A packet forwarder needs a packet this long before its transmission.
const MIN_LEAD_MS: u64 = 200;
/// The time between two packets. A sensor keeps listening for twice this after each that it receives.
const PACKET_GAP_MS: u64 = 100;
/// A further packet for the same sensor displaces the oldest.
const MAX_QUEUED_PACKETS: usize = 6;
/// Sensors are remembered in two generations of this size.
const SENSORS_PER_GENERATION: usize = 16_384;

/// A packet that a concentrator has received.
#[derive(Clone, Copy, Debug)]
pub struct Uplink {
    /// The station's monotonic time, and the concentrator's microsecond counter, at its end.
    pub end_ms: u64,
    pub counter_us: u32,
    pub frequency_hz: u32,
    pub spreading_factor: u8,
    /// Whether it is an empty frame, which asks for the time. Its reply has priority, because a sensor
    /// that gets none takes readings that never verify. Any other reply can come later.
    pub is_synchronization: bool,
}

/// A packet to transmit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Downlink {
    pub sensor: SensorId,
    pub times_ms: Range<u64>,
    /// The concentrator's counter at the start.
    pub counter_us: u32,
    pub frequency_hz: u32,
    pub spreading_factor: u8,
    pub packet: Vec<u8>,
}

struct Mailbox {
    uplink: Uplink,
    /// The window in which replies have started, and when the next packet can follow them.
    open_window: Option<(usize, u64)>,
    packets: VecDeque<Vec<u8>>,
}

/// The transmitter of one concentrator.
pub struct ReceiveWindows {
    mailboxes: [HashMap<SensorId, Mailbox>; 2],
    region: Region,
    /// By receive window.
    budgets: [AirtimeBudget; 2],
    /// The scheduled transmissions that have not ended.
    busy_times_ms: Vec<Range<u64>>,
}

impl ReceiveWindows {
    pub fn new(now_ms: u64, region: Region) -> Self {
        Self {
            mailboxes: Default::default(),
            region,
            budgets: (region.get_duty_cycles_permille())
                .map(|limit| AirtimeBudget::new(now_ms, limit)),
            busy_times_ms: Vec::new(),
        }
    }

    /// Stops using the receive window with `window_index`.
    pub fn disable_window(&mut self, window_index: usize) {
        self.budgets[window_index] = AirtimeBudget::DISABLED;
    }

    /// Returns the frequency of the last uplink of `sensor`, if the region has no window after it.
    pub fn find_unanswerable_frequency_hz(&self, sensor: SensorId) -> Option<u32> {
        let mailbox = self
            .mailboxes
            .iter()
            .find_map(|mailboxes| mailboxes.get(&sensor))?;
        let uplink_hz = mailbox.uplink.frequency_hz;
        (self.region.get_window_frequencies_hz(uplink_hz) == [None; 2]).then_some(uplink_hz)
    }

    /// Opens the windows that follow `uplink`, and schedules the replies that missed earlier ones.
    pub fn handle_uplink(
        &mut self,
        sensor: SensorId,
        uplink: Uplink,
        is_last_fragment: bool,
    ) -> Vec<Downlink> {
        let previous = (self.mailboxes.iter_mut()).find_map(|mailboxes| mailboxes.remove(&sensor));
        if self.mailboxes[0].len() >= SENSORS_PER_GENERATION {
            self.mailboxes.swap(0, 1);
            self.mailboxes[0].clear();
        }
        // The sensor has often retried since, so a late reply must not take the airtime of a new one.
        let has_spare_airtime =
            (self.budgets.iter()).any(|budget| budget.has_spare_airtime(uplink.end_ms));
        let packets = previous
            .filter(|_| has_spare_airtime)
            .map(|mailbox| mailbox.packets)
            .unwrap_or_default();
        self.mailboxes[0].insert(
            sensor,
            Mailbox {
                uplink,
                open_window: None,
                packets,
            },
        );
        if !is_last_fragment {
            return Vec::new();
        }
        self.schedule_packets(uplink.end_ms, sensor)
    }

    /// Schedules `packet`, or keeps it for a later window. It is dropped if `sensor` was not heard.
    pub fn send_reply(&mut self, now_ms: u64, sensor: SensorId, packet: &[u8]) -> Vec<Downlink> {
        let mailbox = (self.mailboxes.iter_mut()).find_map(|mailboxes| mailboxes.get_mut(&sensor));
        if let Some(Mailbox { packets, .. }) = mailbox
            && !packets.iter().any(|queued| queued == packet)
        {
            // A newer ack covers at least as much, and airtime is scarce if the older one still waits.
            if is_ack(packet) {
                packets.retain(|queued| !is_ack(queued));
            }
            if packets.len() == MAX_QUEUED_PACKETS {
                packets.pop_front();
            }
            packets.push_back(packet.to_vec());
        }
        self.schedule_packets(now_ms, sensor)
    }

    fn schedule_packets(&mut self, now_ms: u64, sensor: SensorId) -> Vec<Downlink> {
        self.busy_times_ms.retain(|times_ms| times_ms.end > now_ms);
        std::iter::from_fn(|| self.schedule_packet(now_ms, sensor)).collect()
    }

    fn schedule_packet(&mut self, now_ms: u64, sensor: SensorId) -> Option<Downlink> {
        let mailbox =
            (self.mailboxes.iter_mut()).find_map(|mailboxes| mailboxes.get_mut(&sensor))?;
        let uplink = mailbox.uplink;
        let airtime_us = get_airtime_us(uplink.spreading_factor, mailbox.packets.front()?.len())
            .div_ceil(u64::from(self.region.get_downlink_bandwidth_khz() / 125));
        let frequencies_hz = self.region.get_window_frequencies_hz(uplink.frequency_hz);
        let get_times_ms = |start_ms| start_ms..start_ms + airtime_us.div_ceil(1000);
        let budgets = (self.budgets)
            .map(|budget| budget.deduct_airtime(now_ms, airtime_us, uplink.is_synchronization));
        let is_usable = |&(window, start_ms): &(usize, u64)| {
            let end_ms = get_times_ms(start_ms).end;
            frequencies_hz[window].is_some()
                && budgets[window].is_some()
                && start_ms >= now_ms + MIN_LEAD_MS
                && (self.busy_times_ms.iter()).all(|busy| {
                    busy.end + PACKET_GAP_MS <= start_ms || end_ms + PACKET_GAP_MS <= busy.start
                })
        };
        // A sensor that has received a packet in its first window does not open the second.
        let (window, start_ms) = match mailbox.open_window {
            Some(next) => Some(next).filter(is_usable),
            None => (RECEIVE_DELAYS_MS
                .iter()
                .map(|delay_ms| uplink.end_ms + delay_ms)
                .enumerate())
            .find(is_usable),
        }?;
        let times_ms = get_times_ms(start_ms);
        self.budgets[window] = budgets[window]?;
        self.busy_times_ms.push(times_ms.clone());
        mailbox.open_window = Some((window, times_ms.end + PACKET_GAP_MS));
        Some(Downlink {
            sensor,
            counter_us: (uplink.counter_us)
                .wrapping_add((1000 * (start_ms - uplink.end_ms)) as u32),
            times_ms,
            frequency_hz: frequencies_hz[window]?,
            spreading_factor: uplink.spreading_factor,
            packet: mailbox.packets.pop_front()?,
        })
    }
}

fn is_ack(packet: &[u8]) -> bool {
    matches!(Reply::parse(packet), Ok(Reply { body: ReplyBody::Ack(ack), .. }) if !ack.is_negative())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACK: [u8; 24] = [1; 24];
    const SECOND_WINDOW_HZ: u32 = 869_525_000;

    fn create_uplink(end_ms: u64, frequency_hz: u32) -> Uplink {
        let counter_us = (u32::MAX - 1_000_000).wrapping_add((end_ms * 1000) as u32);
        Uplink {
            end_ms,
            counter_us,
            frequency_hz,
            spreading_factor: 7,
            is_synchronization: false,
        }
    }

    fn list_starts(downlinks: Vec<Downlink>) -> Vec<(u64, u32)> {
        downlinks
            .iter()
            .map(|downlink| (downlink.times_ms.start, downlink.frequency_hz))
            .collect()
    }

    #[test]
    fn a_reply_takes_the_first_window_that_is_free_and_not_too_close() {
        let mut windows = ReceiveWindows::new(0, Region::Eu868);
        for number in 0..3 {
            windows.handle_uplink(SensorId(number), create_uplink(0, 868_100_000), true);
        }
        let first = windows.send_reply(1_000, SensorId(0), &ACK);
        assert_eq!(first[0].counter_us, 3_999_999, "the counter wraps");
        assert_eq!(list_starts(first), [(5_000, 868_100_000)]);
        let mut send =
            |now_ms, number| list_starts(windows.send_reply(now_ms, SensorId(number), &ACK));
        assert_eq!(send(1_000, 1), [(6_000, SECOND_WINDOW_HZ)]);
        assert_eq!(send(1_000, 2), []);
        assert_eq!(send(1_000, 0), [(5_162, 868_100_000)]);
        assert_eq!(send(5_900, 1), [(6_162, SECOND_WINDOW_HZ)]);
        assert_eq!(send(6_200, 1), []);
        for (number, end_ms) in [(1, 20_000), (2, 30_000)] {
            let late =
                windows.handle_uplink(SensorId(number), create_uplink(end_ms, 867_100_000), true);
            assert_eq!(list_starts(late), [(end_ms + 5_000, 867_100_000)]);
        }
    }

    #[test]
    fn a_late_reply_is_dropped_while_airtime_is_scarce() {
        // The budget starts half full, and two acks take 15 s to refill.
        for (ack_count, expected_count) in [(2, 1), (3, 0)] {
            let mut windows = ReceiveWindows::new(0, Region::Eu868);
            windows.disable_window(1);
            for (now_ms, number) in (0..).step_by(200).zip(1..=ack_count) {
                windows.handle_uplink(SensorId(number), create_uplink(now_ms, 868_100_000), true);
                assert_eq!(windows.send_reply(now_ms, SensorId(number), &ACK).len(), 1);
            }
            windows.handle_uplink(SensorId(0), create_uplink(5_000, 868_100_000), true);
            assert_eq!(windows.send_reply(12_000, SensorId(0), &ACK), []);
            let late = windows.handle_uplink(SensorId(0), create_uplink(20_000, 868_100_000), true);
            assert_eq!(late.len(), expected_count, "after {ack_count} acks");
        }
    }

    #[test]
    fn nothing_is_sent_in_a_sub_band_with_a_lower_limit_or_outside_the_band() {
        let mut windows = ReceiveWindows::new(0, Region::Eu868);
        windows.handle_uplink(SensorId(0), create_uplink(0, 868_900_000), true);
        windows.handle_uplink(SensorId(1), create_uplink(500, 902_300_000), true);
        assert_eq!(
            list_starts(windows.send_reply(500, SensorId(0), &ACK)),
            [(6_000, SECOND_WINDOW_HZ)]
        );
        assert_eq!(windows.send_reply(500, SensorId(1), &ACK), []);
    }

    #[test]
    fn us915_and_au915_answer_on_their_downlink_channels_only() {
        for (region, uplink_hz, expected_hz) in [
            (Region::Us915, 902_300_000, Some(923_300_000)),
            (Region::Us915, 904_099_975, Some(923_900_000)),
            (Region::Us915, 914_900_000, Some(927_500_000)),
            (Region::Us915, 915_200_000, None),
            (Region::Us915, 868_100_000, None),
            (Region::Au915, 917_400_000, Some(925_100_000)),
            (Region::Au915, 914_900_000, None),
        ] {
            let mut windows = ReceiveWindows::new(0, region);
            let mut send = |number| {
                windows.handle_uplink(SensorId(number), create_uplink(0, uplink_hz), true);
                list_starts(windows.send_reply(500, SensorId(number), &ACK)).pop()
            };
            assert_eq!(send(0), expected_hz.map(|hz| (5_000, hz)), "{uplink_hz}");
            assert_eq!(send(1), expected_hz.and(Some((6_000, 923_300_000))));
        }
    }

    /// Returns the times of the replies in the 1% band, if a sensor asks every `interval_ms` in `times_ms`.
    fn list_reply_times_ms(
        times_ms: Range<u64>,
        interval_ms: usize,
        spreading_factor: u8,
        packet: &[u8],
    ) -> Vec<Range<u64>> {
        let mut windows = ReceiveWindows::new(0, Region::Eu868);
        windows.disable_window(1);
        let request_reply = |(now_ms, number)| {
            let uplink = Uplink {
                spreading_factor,
                is_synchronization: true,
                ..create_uplink(now_ms, 868_100_000)
            };
            windows.handle_uplink(SensorId(number), uplink, true);
            windows.send_reply(now_ms, SensorId(number), packet)
        };
        let downlinks = times_ms
            .step_by(interval_ms)
            .zip(0..)
            .flat_map(request_reply);
        downlinks.map(|downlink| downlink.times_ms).collect()
    }

    #[test]
    fn an_idle_concentrator_answers_a_burst_and_a_restarted_one_half_of_it() {
        for (start_ms, expected_counts) in [(600_000, 110..120), (0, 55..60)] {
            let replies = list_reply_times_ms(start_ms..start_ms + 30_000, 200, 7, &ACK);
            assert!(expected_counts.contains(&replies.len()), "{replies:?}");
        }
    }

    #[test]
    fn a_sensor_without_a_clock_is_answered_when_other_replies_have_spent_the_budget() {
        let mut windows = ReceiveWindows::new(0, Region::Eu868);
        windows.disable_window(1);
        let mut is_answered = |number: u32, is_synchronization| {
            let now_ms = 200 * u64::from(number);
            let uplink = Uplink {
                is_synchronization,
                ..create_uplink(now_ms, 868_100_000)
            };
            windows.handle_uplink(SensorId(number), uplink, true);
            !(windows.send_reply(now_ms, SensorId(number), &ACK)).is_empty()
        };
        let refused_number = (0..100)
            .find(|number| !is_answered(*number, false))
            .unwrap();
        assert!((1..=10).all(|offset| is_answered(refused_number + offset, true)));
        assert!(!is_answered(refused_number + 11, false));
    }

    #[test]
    fn a_burst_and_the_overload_after_it_stay_within_the_duty_cycle_in_every_hour() {
        const HOUR_MS: u64 = 3_600_000;
        for (spreading_factor, packet) in [(7, &ACK[..]), (9, &[1; 115]), (12, &[1; 51])] {
            let replies = list_reply_times_ms(HOUR_MS..3 * HOUR_MS, 500, spreading_factor, packet);
            let get_hour_total_ms = |index: usize| {
                (replies[index..].iter())
                    .take_while(|times_ms| times_ms.start < replies[index].start + HOUR_MS)
                    .map(|times_ms| times_ms.end - times_ms.start)
                    .sum::<u64>()
            };
            let total_ms = (0..replies.len()).map(get_hour_total_ms).max().unwrap();
            assert!(
                (33_000..=36_000).contains(&total_ms),
                "SF{spreading_factor}: {total_ms}"
            );
        }
    }

    #[test]
    fn each_window_stays_within_its_duty_cycle_under_overload() {
        let mut windows = ReceiveWindows::new(0, Region::Eu868);
        let mut totals_ms = [0, 0];
        for (now_ms, number) in (0..3_600_000).step_by(170).zip(0..) {
            windows.handle_uplink(SensorId(number), create_uplink(now_ms, 868_100_000), true);
            for downlink in windows.send_reply(now_ms, SensorId(number), &ACK) {
                totals_ms[usize::from(downlink.frequency_hz == SECOND_WINDOW_HZ)] +=
                    downlink.times_ms.count();
            }
        }
        assert!((28_000..=36_000).contains(&totals_ms[0]), "{totals_ms:?}");
        assert!((280_000..=360_000).contains(&totals_ms[1]), "{totals_ms:?}");
    }
}
