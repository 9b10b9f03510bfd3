//! The series records that have no effect, or that an exhibit's maker was free to leave out.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use pastnet_evidence::{
    Hash, Record, Registry, Scope, SeriesEffect, SeriesTarget, StoredSeriesRecord,
};
use pastnet_protocol::SensorId;
use pastnet_rows::format_timestamp;
use serde::Serialize;

use crate::SensorFindings;
use crate::series_records::{RecordFilter, get_effect_name};

/// For each sensor, the records that `k + 1` summaries of one page name.
pub(crate) type ListedIds = BTreeSet<(SensorId, Hash)>;

/// Why a series record has no effect.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum InactiveCause {
    /// `issued_at_ms` is the date that the root key gave the revocation.
    Revoked {
        id: String,
        issued_at_ms: u64,
    },
    Unattested,
    Withdrawn {
        id: String,
        stored_ms: u64,
    },
    /// A rating of the root key or an equal offset applies instead.
    Overridden {
        id: String,
    },
}

impl fmt::Display for InactiveCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Revoked { id, issued_at_ms } => {
                let time = format_timestamp(*issued_at_ms);
                write!(
                    formatter,
                    "its key was revoked by record {id:.12}, dated {time}"
                )
            }
            Self::Overridden { id } => {
                write!(formatter, "the earlier record {id:.12} applies instead")
            }
            Self::Unattested => write!(formatter, "the cell has not attested its stored time"),
            Self::Withdrawn { id, stored_ms } => {
                let time = format_timestamp(*stored_ms);
                write!(
                    formatter,
                    "it was withdrawn by record {id:.12}, stored at {time}"
                )
            }
        }
    }
}

/// A series record that is inactive, unlisted or both.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct RecordStatus {
    pub site: String,
    pub issued_at_ms: u64,
    pub id: String,
    pub kind: &'static str,
    pub variable: String,
    pub signer: Option<String>,
    /// The signer's public key.
    pub signer_key: String,
    pub reason: String,
    pub stored_ms: Option<u64>,
    /// The record that a withdrawal names.
    pub withdrawn_id: Option<String>,
    pub inactive_cause: Option<InactiveCause>,
    /// No page of its sensor has `k + 1` summaries that name it. Also true if that holds for all its
    /// attestations, or for the revocation of its signer.
    pub is_unlisted: bool,
}

impl RecordStatus {
    /// Returns whether the maker was free to choose its effect. Without a stored time it has none.
    pub fn is_unconfirmed(&self) -> bool {
        self.is_unlisted && self.stored_ms.is_some()
    }
}

impl fmt::Display for RecordStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            kind,
            id,
            variable,
            site,
            ..
        } = self;
        let signer = self.signer.as_deref().unwrap_or_default();
        write!(
            formatter,
            "{kind} {id:.12} of {variable:?} at site {site:?}, signed by {signer:?}"
        )
    }
}

fn find_inactive_cause(stored: &StoredSeriesRecord<'_>) -> Option<InactiveCause> {
    let withdrawn = (stored.withdrawal).map(|(withdrawal, stored_ms)| InactiveCause::Withdrawn {
        id: hex::encode(withdrawal.id()),
        stored_ms,
    });
    withdrawn.or(stored.overridden_by.map(|other| InactiveCause::Overridden {
        id: hex::encode(other.id()),
    }))
}

/// Lists the inactive or unlisted series records that concern the ranges of `sensors`, under the rule of
/// `exhibit_version`.
pub(crate) fn list_record_statuses(
    registry: &Registry,
    sensors: &[SensorFindings],
    listed_ids: &ListedIds,
    exhibit_version: u32,
) -> BTreeSet<RecordStatus> {
    let mut statuses = BTreeSet::new();
    for sensor in sensors {
        let stored_records = registry.list_series_records(sensor.id).into_iter();
        let stored_records =
            BTreeMap::from_iter(stored_records.map(|stored| (stored.record.id(), stored)));
        let filter = RecordFilter::new(registry, sensor, exhibit_version);
        let get_status = |record: &Record| {
            let entry = record.get_series_entry()?;
            let withdrawn_id = match entry.effect {
                SeriesEffect::Withdrawal(id) => Some(id),
                _ => None,
            };
            // A withdrawal applies whatever site, variable and range it states.
            let subject_record =
                withdrawn_id.map_or(Some(record), |id| registry.get_record(&id))?;
            let target = registry.get_series_target(subject_record);
            let subject = subject_record.get_series_entry()?;
            filter.get_concerned_range_ms(&target.unwrap_or(SeriesTarget::from_entry(subject)))?;
            let home = target.and_then(|it| it.home).unwrap_or(sensor.id);
            // A withdrawal of an earlier release can be stored in another cell than its subject.
            let cell = match record.scope() {
                Scope::Cell(cell) => cell,
                Scope::Global => home.cell(),
            };
            let is_listed = |record: &Record| {
                [sensor.id, home]
                    .iter()
                    .any(|id| listed_ids.contains(&(*id, record.id())))
            };
            let stored_ms = registry.get_stored_time_ms(record, cell);
            let revocation = registry.get_revocation(record.get_signer());
            let inactive_cause = match revocation.filter(|_| !registry.is_record_effective(record))
            {
                Some(revocation) => Some(InactiveCause::Revoked {
                    id: hex::encode(revocation.id()),
                    issued_at_ms: revocation.get_issued_at_ms(),
                }),
                None if stored_ms.is_none() => Some(InactiveCause::Unattested),
                None => stored_records
                    .get(&record.id())
                    .and_then(find_inactive_cause),
            };
            let has_listed_time = (registry.list_stored_times(&record.id(), cell))
                .any(|(other, _)| is_listed(other) && registry.is_record_effective(other));
            let is_unlisted = !(is_listed(record)
                && (has_listed_time || stored_ms.is_none())
                && revocation.is_none_or(is_listed));
            (is_unlisted || inactive_cause.is_some()).then(|| RecordStatus {
                site: subject.site.clone(),
                issued_at_ms: record.get_issued_at_ms(),
                id: hex::encode(record.id()),
                kind: get_effect_name(&entry.effect),
                variable: subject.variable.clone(),
                signer_key: hex::encode(record.get_signer()),
                signer: registry
                    .get_signer_name(record.get_signer())
                    .map(str::to_owned),
                reason: entry.reason.clone(),
                stored_ms,
                withdrawn_id: withdrawn_id.map(hex::encode),
                inactive_cause,
                is_unlisted,
            })
        };
        statuses.extend(
            registry
                .list_series_history(sensor.id)
                .into_iter()
                .filter_map(get_status),
        );
    }
    statuses
}
