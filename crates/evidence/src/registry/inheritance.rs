//! Which earlier holders' secrets a successor may use, and which of its signatures their declarations expose.

use std::ops::Range;

use pastnet_protocol::{CellId, MAX_SLOTS, StationId};

use super::{Registry, Tenure};
use crate::{DeliveryLimit, Inheritance, KEY_PERIOD_MS, SlotSet, get_key_period};

/// The secret of an earlier holder of a slot, as a later holder may use it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InheritedSecret<'a> {
    pub tenure: &'a Tenure,
    /// The reading timestamps for which its witnesses count.
    pub timestamps: Range<u64>,
    /// The greatest [`Inheritance::delay_ms`] of the changes since `tenure`.
    pub delay_ms: u64,
}

/// The signatures of one successor that can rest on the secret of a declared station.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exposure {
    pub signer: StationId,
    /// The key period from which the declared station's captor had the secret.
    pub first_period: u32,
    inheritance: Inheritance,
    /// Before this timestamp more than `k` slots had a declared holder. Those could give a seal a
    /// receive time that hides the delay.
    exempt_from_ms: u64,
}

impl Exposure {
    /// Returns whether this applies to the signatures of `station` in key period `period`.
    #[inline]
    pub fn has_key(&self, station: StationId, period: u32) -> bool {
        station == self.signer && period >= self.first_period
    }

    /// Returns whether such a signature is distrusted for a reading with these times.
    #[inline]
    pub fn has_reading(&self, timestamp_ms: u64, received_s: u32) -> bool {
        let received_s = match timestamp_ms < self.exempt_from_ms {
            true => u32::MAX,
            false => received_s,
        };
        self.inheritance.allows_vouch(timestamp_ms, received_s)
    }
}

impl Registry {
    /// Returns the longest time for which a reading can await a timely certificate under the delivery limit of any
    /// cell, or under the latest one, which may still await its attestation.
    pub fn get_max_delay_ms(&self) -> u64 {
        let limit = self.list_delivery_limits().next_back();
        let limit = limit.map_or_else(DeliveryLimit::default, |(_, limit)| *limit);
        let cells =
            (self.list_delivery_limits().nth(1).into_iter()).flat_map(|_| self.list_cells());
        let limits = cells.filter_map(|cell| self.list_attested_limits(cell).next_back());
        let max_delay_ms = limits.fold(limit.max_delay_ms, |max_ms, (it, _)| {
            max_ms.max(it.max_delay_ms)
        });
        max_delay_ms.min(self.parameters.witness_retention_ms)
    }

    /// Returns whether `f` slots of `cell` have a retired holder that is declared, or whose disk is not erased. With
    /// `k` captured members, those disks can forge a reading or the ack that sets a sensor's clock.
    pub fn can_retired_disks_forge(&self, cell: CellId) -> bool {
        let retired = (self.list_tenures(cell).iter()).filter(|it| it.until_ms.is_some());
        let exposed = retired
            .filter(|it| !it.is_disk_erased || self.get_capture_period(it.station).is_some());
        SlotSet::from_iter(exposed.map(|it| it.slot)).len() >= self.parameters.quorum.f.into()
    }

    /// Returns those of [`Self::list_inherited_secrets`] with which the holder of `tenure` may vouch. If
    /// [`Self::can_retired_disks_forge`], the first disk that is not erased ends the list.
    pub fn list_usable_secrets(&self, cell: CellId, tenure: &Tenure) -> Vec<InheritedSecret<'_>> {
        let needs_erasure = self.can_retired_disks_forge(cell);
        (self.list_inherited_secrets(cell, tenure).into_iter())
            .take_while(|secret| secret.tenure.is_disk_erased || !needs_erasure)
            .collect()
    }

    /// Returns the secrets that the holder of `tenure` gets, latest generation first. A declared
    /// station ends the list, because its captor also has the secrets that it had inherited.
    pub fn list_inherited_secrets(
        &self,
        cell: CellId,
        tenure: &Tenure,
    ) -> Vec<InheritedSecret<'_>> {
        let (mut secrets, mut inheritance) = (Vec::new(), tenure.inheritance);
        let (mut timestamps, mut delay_ms) = (0..u64::MAX, 0);
        for earlier in self.list_tenures(cell).iter().rev() {
            if earlier.slot != tenure.slot || earlier.generation >= tenure.generation {
                continue;
            }
            let Some(terms) = std::mem::replace(&mut inheritance, earlier.inheritance) else {
                break;
            };
            timestamps = timestamps.start.max(terms.from_ms)..timestamps.end.min(terms.until_ms);
            delay_ms = terms.delay_ms.max(delay_ms);
            if timestamps.is_empty() || self.get_capture_period(earlier.station).is_some() {
                break;
            }
            secrets.push(InheritedSecret {
                tenure: earlier,
                timestamps: timestamps.clone(),
                delay_ms,
            });
        }
        secrets
    }

    /// Returns what the declarations in force of the past members of `cell` expose of their successors.
    pub fn list_exposures(&self, cell: CellId) -> Vec<Exposure> {
        let (tenures, mut exposures) = (self.list_tenures(cell), Vec::new());
        let mut declared_until_ms = [0; MAX_SLOTS];
        for declared in tenures {
            let Some(captured_ms) = self.get_capture_time_ms(declared.station) else {
                continue;
            };
            declared_until_ms[declared.slot] = declared.until_ms.unwrap_or(u64::MAX);
            let successors = (tenures.iter())
                .filter(|it| it.slot == declared.slot && it.generation > declared.generation);
            if let Some(inheritance) = successors.clone().next().and_then(|it| it.inheritance) {
                exposures.extend(successors.map(|successor| Exposure {
                    signer: successor.station,
                    first_period: get_key_period(captured_ms),
                    inheritance,
                    exempt_from_ms: 0,
                }));
            }
        }
        declared_until_ms.sort_unstable();
        for exposure in &mut exposures {
            exposure.exempt_from_ms =
                declared_until_ms[MAX_SLOTS - 1 - usize::from(self.parameters.quorum.k)];
        }
        exposures
    }

    /// Returns the timestamp from which no signature for a reading rests on the keys or the secret of `tenure`.
    pub fn get_signing_end_ms(&self, cell: CellId, tenure: &Tenure) -> u64 {
        let is_successor =
            |it: &&Tenure| it.slot == tenure.slot && it.generation == tenure.generation + 1;
        let successor = self.list_tenures(cell).iter().find(is_successor);
        let inherited_ms = successor
            .and_then(|it| it.inheritance)
            .map_or(0, |it| it.until_ms);
        let until_ms = tenure.until_ms.unwrap_or(u64::MAX);
        until_ms.saturating_add(KEY_PERIOD_MS).max(inherited_ms)
    }

    /// Returns the timestamp from which at most `k` slots of `cell` can have given a reading a declared
    /// signature, so that each of its proofs is trusted with its signed time.
    pub fn get_trusted_from_ms(&self, cell: CellId) -> u64 {
        let mut ends_ms = [0; MAX_SLOTS];
        for tenure in self.list_tenures(cell) {
            if self.get_capture_period(tenure.station).is_some() {
                let end_ms = &mut ends_ms[tenure.slot];
                *end_ms = self.get_signing_end_ms(cell, tenure).max(*end_ms);
            }
        }
        ends_ms.sort_unstable();
        ends_ms[MAX_SLOTS - 1 - usize::from(self.parameters.quorum.k)]
    }

    /// Returns the earliest time of the declarations in force of `station`. A slot secret does not
    /// evolve, so the age of the station's signing key does not matter.
    fn get_capture_time_ms(&self, station: StationId) -> Option<u64> {
        let records = self.list_station_declarations(station).iter();
        let declarations = records.filter_map(|record| self.get_declaration_in_force(record));
        declarations.map(|declaration| declaration.at_ms).min()
    }
}
