//! `pastnet withdraw`.

use std::process::ExitCode;

use anyhow::{Result, bail};
use pastnet_evidence::{Record, RecordBody, Withdrawal};

use super::log::describe_record;
use crate::arguments::{DeploymentArgument, parse_reason};
use crate::confirmation::require_confirmation;
use crate::connection::Connection;
use crate::declaration::submit_records;
use crate::record_id::{has_id_prefix, parse_id_prefix};
use crate::series_record::{describe_entry, open_session, print_records};

const EXAMPLES: &str = "\
Examples:
  pastnet log
  pastnet withdraw 3f9a1c07d2e4 --reason 'The enclosure was opened by our own technician'

Both records stay in the log. Other declarations of the same sensor or station stay in force.";

/// Withdraw a declaration, a retirement, a rating, a shift or an annotation
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// The record's id, or at least its first 8 digits
    #[arg(value_name = "ID", value_parser = parse_id_prefix)]
    id: String,
    /// Why; it becomes part of the permanent record
    #[arg(long, value_name = "TEXT", value_parser = parse_reason)]
    reason: String,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = Connection::open(&arguments.deployment.directory)?;
    let id = &arguments.id;
    let records = connection.find_in_registry(&format!("record {id}"), |registry| {
        let matches = registry
            .list_records()
            .filter(|record| has_id_prefix(record, id));
        Some(matches.cloned().collect::<Vec<Record>>()).filter(|records| !records.is_empty())
    })?;
    let [record] = &records[..] else {
        bail!(
            "{} records have ids that start with {id}; give more digits",
            records.len()
        )
    };
    if let Some(entry) = record.get_series_entry() {
        let session = open_session(&connection.deployment, &[&entry.site])?;
        eprintln!("Withdrawing {}: {:?}", describe_entry(entry), entry.reason);
        require_confirmation("Sign and send it?", arguments.yes)?;
        let records = session.withdraw_series_entry(entry, &arguments.reason)?;
        print_records(&connection.deployment, &records);
        return Ok(ExitCode::SUCCESS);
    }
    let kind = record.get_body().get_kind();
    if !record.get_body().is_withdrawable() {
        bail!(
            "record {id} is of kind {kind}; expected a declaration, an end of service or a series record"
        );
    }
    let registry = connection.client.get_registry();
    if !registry.is_record_in_force(record) {
        bail!("{kind} {id} is not in force: it is withdrawn, or its signer's key is revoked");
    }
    eprintln!(
        "Withdrawing {}: {:?}",
        describe_record(&registry, record),
        record.get_body().get_reason().unwrap_or_default()
    );
    let withdrawal = Withdrawal {
        declaration: record.id(),
        scope: record.scope(),
        reason: arguments.reason,
    };
    submit_records(
        &connection,
        vec![RecordBody::Withdrawal(withdrawal)],
        arguments.yes,
    )?;
    Ok(ExitCode::SUCCESS)
}
