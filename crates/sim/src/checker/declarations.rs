//! Which declarations a query must, and may, have taken into account.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};

use super::stability::RecordSet;
use crate::history::{Query, Subject};

pub(super) struct Declaration {
    compromise_ms: u64,
    /// Present for an end of service, which is at `compromise_ms`.
    stored_ms: Option<u64>,
    /// The stored times that clients have seen, which replace `stored_ms`.
    pub attested_ms: BTreeSet<u64>,
    started_ms: u64,
    pub acked_ms: Option<u64>,
    pub withdrawal_started_ms: Option<u64>,
    pub withdrawal_acked_ms: Option<u64>,
}

impl Declaration {
    fn is_certain(&self, query: &Query) -> bool {
        self.acked_ms
            .is_some_and(|acked_ms| acked_ms < query.started_ms)
            && self
                .withdrawal_started_ms
                .is_none_or(|started_ms| started_ms > query.at_ms)
    }

    fn is_possible(&self, query: &Query) -> bool {
        self.started_ms <= query.at_ms
            && self
                .withdrawal_acked_ms
                .is_none_or(|acked_ms| acked_ms >= query.started_ms)
    }
}

/// The earliest compromise time that applies to a query.
pub(super) struct CompromiseBounds {
    /// Over the declarations in force throughout the query.
    pub certain_ms: Option<u64>,
    /// Over the declarations that the query may have seen.
    pub possible_ms: Option<u64>,
    /// The same without the cell's own declarations.
    pub by_operator_ms: Option<u64>,
}

impl CompromiseBounds {
    pub fn add_certain_time(&mut self, time_ms: u64) {
        self.certain_ms = Some(self.certain_ms.unwrap_or(time_ms).min(time_ms));
    }
}

pub(super) struct ServiceEnd {
    end_ms: u64,
    stored_ms: u64,
    /// Whether it was in force throughout the query.
    pub is_certain: bool,
}

impl ServiceEnd {
    pub fn covers_reading(&self, timestamp_ms: u64, received_ms: u64) -> bool {
        timestamp_ms >= self.end_ms && received_ms >= self.stored_ms
    }
}

#[derive(Default)]
pub(super) struct Declarations {
    entries: Vec<Declaration>,
    by_id: HashMap<String, usize>,
    by_sensor: HashMap<String, Vec<usize>>,
    by_station: HashMap<String, Vec<usize>>,
}

impl Declarations {
    pub fn start_declaration(
        &mut self,
        id: &str,
        subject: &Subject,
        compromise_ms: u64,
        stored_ms: Option<u64>,
        started_ms: u64,
    ) {
        let entry_index = self.entries.len();
        self.entries.push(Declaration {
            compromise_ms,
            stored_ms,
            attested_ms: BTreeSet::new(),
            started_ms,
            acked_ms: None,
            withdrawal_started_ms: None,
            withdrawal_acked_ms: None,
        });
        self.by_id.insert(id.to_owned(), entry_index);
        let (entry_indices, name) = match subject {
            Subject::Sensor(name) => (&mut self.by_sensor, name),
            Subject::Station(name) => (&mut self.by_station, name),
        };
        entry_indices
            .entry(name.clone())
            .or_default()
            .push(entry_index);
    }

    pub fn get_mut(&mut self, id: &str) -> Result<&mut Declaration> {
        let entry_index = self
            .by_id
            .get(id)
            .with_context(|| format!("declaration {id} has no declaring event"))?;
        Ok(&mut self.entries[*entry_index])
    }

    pub fn get_compromise_bounds(&self, query: &Query) -> CompromiseBounds {
        let find_earliest = |predicate: fn(&Declaration, &Query) -> bool| {
            self.list_entries(self.by_sensor.get(&query.sensor))
                .filter(|declaration| {
                    declaration.stored_ms.is_none() && predicate(declaration, query)
                })
                .map(|declaration| declaration.compromise_ms)
                .min()
        };
        let cell_times = query.cell_declarations_ms.iter().copied();
        let certain_ms = cell_times
            .clone()
            .collect::<Option<Vec<_>>>()
            .and_then(|times| times.into_iter().max());
        CompromiseBounds {
            by_operator_ms: find_earliest(Declaration::is_possible),
            certain_ms: find_earliest(Declaration::is_certain)
                .into_iter()
                .chain(certain_ms)
                .min(),
            possible_ms: find_earliest(Declaration::is_possible)
                .into_iter()
                .chain(cell_times.flatten())
                .min(),
        }
    }

    /// Returns the ends of service that `query` may have seen.
    pub fn list_service_ends(&self, query: &Query) -> Vec<ServiceEnd> {
        let entries = self.list_entries(self.by_sensor.get(&query.sensor));
        // A time before the submission excuses no `retired`, and the latest time binds.
        let list_ends = |entry: &Declaration| {
            let stored_ms = entry.stored_ms?;
            let times_ms = [entry.attested_ms.first(), entry.attested_ms.last()];
            Some([0, 1].map(|index| ServiceEnd {
                end_ms: entry.compromise_ms,
                stored_ms:
                    times_ms[index].map_or(stored_ms, |time_ms| entry.started_ms.max(*time_ms)),
                is_certain: index == 1 && entry.is_certain(query),
            }))
        };
        (entries.filter(|entry| entry.is_possible(query)))
            .filter_map(list_ends)
            .flatten()
            .collect()
    }

    /// Returns the declarations of the query's sensor and of `stations` that the query saw, unless
    /// one was being made or withdrawn meanwhile.
    pub fn list_seen(&self, stations: &[String], query: &Query) -> Option<RecordSet> {
        let station_indices = stations.iter().map(|station| self.by_station.get(station));
        let entry_indices = station_indices.chain([self.by_sensor.get(&query.sensor)]);
        (entry_indices.flatten().flatten())
            .filter(|entry_index| self.entries[**entry_index].is_possible(query))
            .map(|entry_index| {
                self.entries[*entry_index]
                    .is_certain(query)
                    .then_some(*entry_index)
            })
            .chain(query.cell_declarations_ms.iter().map(|time_ms| {
                time_ms
                    .filter(|_| query.cell_declarations_ms.len() == 1)
                    .map(|time_ms| time_ms as usize)
            }))
            .collect()
    }

    /// Returns whether a declaration of `sensor` has been withdrawn.
    pub fn has_withdrawal(&self, sensor: &str) -> bool {
        self.list_entries(self.by_sensor.get(sensor))
            .any(|declaration| declaration.withdrawal_started_ms.is_some())
    }

    /// Returns the start of the last withdrawal for `sensor`, unless one of its declarations has none.
    pub fn get_last_withdrawal_ms(&self, sensor: &str) -> Option<u64> {
        self.list_entries(self.by_sensor.get(sensor))
            .filter(|declaration| declaration.stored_ms.is_none())
            .try_fold(0, |last_ms, declaration| {
                declaration
                    .withdrawal_started_ms
                    .map(|time_ms| time_ms.max(last_ms))
            })
    }

    /// Returns from when no operator's declaration of `sensor` is in force: 0 if there was none, and
    /// `None` if one has no acknowledged withdrawal.
    pub fn get_undeclared_ms(&self, sensor: &str) -> Option<u64> {
        self.list_entries(self.by_sensor.get(sensor))
            .filter(|declaration| declaration.stored_ms.is_none())
            .try_fold(0, |last_ms, declaration| {
                Some(declaration.withdrawal_acked_ms?.max(last_ms))
            })
    }

    /// Returns the least compromise time of each of the `stations` that `query` may have seen
    /// declared, in ascending order.
    pub fn list_station_compromises(&self, stations: &[String], query: &Query) -> Vec<u64> {
        let mut times_ms = Vec::from_iter(stations.iter().filter_map(|station| {
            self.list_entries(self.by_station.get(station))
                .filter(|declaration| declaration.is_possible(query))
                .map(|declaration| declaration.compromise_ms)
                .min()
        }));
        times_ms.sort_unstable();
        times_ms
    }

    fn list_entries<'a>(
        &'a self,
        entry_indices: Option<&'a Vec<usize>>,
    ) -> impl Iterator<Item = &'a Declaration> {
        entry_indices
            .into_iter()
            .flatten()
            .map(|entry_index| &self.entries[*entry_index])
    }
}
