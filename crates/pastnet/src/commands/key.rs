//! `pastnet key`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use pastnet_admin::{KeyRole, SensorImpact, Session, list_keys};
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_evidence::{Record, Registry};

use crate::arguments::{DeploymentArgument, TypedTime, parse_reason, resolve_time};
use crate::confirmation::require_confirmation;
use crate::declaration::get_preview_timeout;
use crate::exhibit_list::print_exhibits;
use crate::record_id::{format_short_id, has_id_prefix, parse_id_prefix};
use crate::series_record::describe_entry;

const EXAMPLES: &str = "\
Examples:
  pastnet key issue --role operator --name field-team --output field-team.key
  PASTNET_OPERATOR_KEY=field-team.key pastnet declare --sensor sensor-3 --at now --reason 'seal broken'
  pastnet key revoke --name field-team --reason 'laptop stolen' --void-from 2027-03-01T00:00:00Z
  pastnet key list";

/// Issue, revoke and list operator and reader keys
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    #[command(subcommand)]
    action: Action,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    /// Signs declarations, withdrawals and new sensors; certified by the root key
    Operator,
    /// Connects to stations; certified by an operator key
    Reader,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Generate a key and publish its certificate
    Issue {
        /// What the key permits
        #[arg(long)]
        role: Role,
        /// The holder's name; shown by `pastnet log`
        #[arg(long)]
        name: String,
        /// A new file for the secret key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// End a key's authority; needs the root key
    Revoke {
        /// The key's name or public key
        #[arg(long)]
        name: String,
        /// Why the key is revoked; shown by `pastnet log`
        #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
        reason: String,
        /// Also void the key's records that are dated from this time on
        #[arg(long, value_name = "TIME")]
        void_from: Option<TypedTime>,
        /// Also void this record, whatever its date: at least 8 digits of its id; repeatable
        #[arg(long = "void", value_name = "RECORD", value_parser = parse_id_prefix)]
        void_ids: Vec<String>,
        /// Skip the confirmation
        #[arg(long)]
        yes: bool,
    },
    /// Print every key's name, role, state and public key
    List,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let session = Session::open(&deployment)?;
    match arguments.action {
        Action::Issue { role, name, output } => {
            let role = match role {
                Role::Operator => KeyRole::Operator,
                Role::Reader => KeyRole::Reader,
            };
            session.refresh_all_cells(&[])?;
            session.issue_key(role, &name, &output)?;
            println!("Wrote the key {name} to {}.", output.display());
        }
        Action::Revoke {
            name,
            reason,
            void_from,
            void_ids,
            yes,
        } => {
            let mut unreachable_cells = session.refresh_reachable_cells()?;
            let key = session.find_key(&name)?;
            let void_from = resolve_time(void_from, session.get_registry().get_time_zone())?;
            let is_retained = |record: &Record| {
                record.get_issued_at_ms() < void_from.unwrap_or(u64::MAX)
                    && !void_ids.iter().any(|prefix| has_id_prefix(record, prefix))
            };
            let registry = session.get_registry();
            let mut records: Vec<&Record> = registry.list_records().collect();
            records.retain(|record| *record.get_signer() == key.public_key);
            records.sort_by_key(|record| record.get_issued_at_ms());
            for prefix in &void_ids {
                let match_count = records
                    .iter()
                    .filter(|record| has_id_prefix(record, prefix))
                    .count();
                anyhow::ensure!(
                    match_count == 1,
                    "--void {prefix:?} matches {match_count} of the key's records; expected exactly one"
                );
            }
            eprintln!(
                "The key's records follow. A thief can backdate one, so check each that stays."
            );
            for record in records {
                let is_retained = is_retained(record) && registry.is_record_effective(record);
                eprintln!("{}", describe_outcome(record, is_retained));
            }
            let timeout = get_preview_timeout(yes);
            print_impacts(
                &deployment,
                &session.preview_revocation(&key, is_retained, timeout)?,
            );
            require_confirmation(&format!("Revoke the key {name} permanently?"), yes)?;
            if !yes {
                unreachable_cells = session.refresh_reachable_cells()?;
            }
            session.revoke_key(&key, is_retained, &reason, &unreachable_cells)?;
            if !unreachable_cells.is_empty() {
                let cells = Vec::from_iter(unreachable_cells.iter().map(ToString::to_string));
                anyhow::bail!(
                    "the key {name} is revoked in every cell but {}, which gave no quorum. Its records \
                     there stay in force, also those listed as void. Repeat this command with the same \
                     options as soon as every cell has a quorum",
                    cells.join(", ")
                );
            }
            println!("Revoked the key {name}.");
            (session.refresh_all_scopes())
                .context("cannot check what the key has signed meanwhile; see `pastnet log`")?;
            let discard_result = session.discard_void_records(&key);
            report_unlisted_records(&registry, &session.get_registry(), &key.public_key)?;
            discard_result
                .context("the stations still store the key's void records; repeat the command")?;
        }
        Action::List => {
            session.refresh_all_cells(&[])?;
            let registry = session.get_registry();
            for key in list_keys(&registry) {
                let role = if key.role == KeyRole::Operator {
                    "operator"
                } else {
                    "reader"
                };
                let state = match registry.get_revocation_body(&key.public_key) {
                    Some(revocation) if !revocation.exempt_cells.is_empty() => "partial",
                    _ if key.is_valid => "valid",
                    _ => "revoked",
                };
                println!(
                    "{:<24} {role:<9} {state:<8} {}",
                    key.name.escape_debug().to_string(),
                    hex::encode(key.public_key)
                );
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Names the sites, readings and exhibits that a revocation changes.
fn print_impacts(deployment: &Deployment, impacts: &[SensorImpact]) {
    if impacts.is_empty() {
        return eprintln!("The revocation changes no site, reading or exhibit.");
    }
    eprintln!("The revocation changes these sites and readings:");
    for impact in impacts {
        let SensorImpact {
            sites,
            name,
            range_ms,
            ..
        } = impact;
        let start = match range_ms.start {
            0 => "the beginning".to_owned(),
            start_ms => format_timestamp(start_ms),
        };
        let end = match range_ms.end {
            u64::MAX => "on".to_owned(),
            end_ms => format!("to {}", format_timestamp(end_ms)),
        };
        let sites = Vec::from_iter(sites.iter().map(|site| format!("{site:?}")));
        eprintln!(
            "  site {}, sensor {name:?}, {}{} readings from {start} {end}: {}",
            sites.join(" and "),
            if impact.is_count_complete {
                ""
            } else {
                "at least "
            },
            impact.reading_count,
            impact.causes.join("; ")
        );
    }
    let by_sensor = BTreeMap::from_iter(impacts.iter().map(|impact| (impact.sensor, impact)));
    print_exhibits(deployment, |entry| {
        entry.sensors.iter().any(|sensor| {
            by_sensor.get(&sensor.id).is_some_and(|impact| {
                // A reading from before a compromise time can have been received after it.
                let end_ms = sensor
                    .complete_until_ms
                    .max(sensor.last_certified_ms.map_or(0, |it| it + 1));
                impact.range_ms.start < end_ms && sensor.from_ms < impact.range_ms.end
            })
        })
    });
}

fn describe_outcome(record: &Record, is_retained: bool) -> String {
    let outcome = if is_retained { "stays" } else { "void" };
    let date = format_timestamp(record.get_issued_at_ms());
    let description = match record.get_series_entry() {
        Some(entry) => describe_entry(entry),
        None => record.get_body().get_kind().to_owned(),
    };
    let id = format_short_id(&record.id());
    format!("  {outcome:<5} {id} {date} {description}")
}

/// Fails if `key` has signed records of `current` that the registry behind the printed list lacked.
/// The revocation does not wait for their review, since a thief could sign one after another.
fn report_unlisted_records(
    listed: &Registry,
    current: &Registry,
    key: &[u8; 32],
) -> anyhow::Result<()> {
    let unlisted = (current.list_records())
        .filter(|record| record.get_signer() == key && listed.get_record(&record.id()).is_none());
    let lines = Vec::from_iter(
        unlisted.map(|record| describe_outcome(record, current.is_record_effective(record))),
    );
    anyhow::ensure!(
        lines.is_empty(),
        "the key is revoked, but it signed these records after the list was made:\n{}\n\
         Repeat the command with --void for one that must not stay, and sign a genuine void one again with another key",
        lines.join("\n")
    );
    Ok(())
}
