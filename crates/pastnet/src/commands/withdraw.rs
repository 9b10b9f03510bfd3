//! `pastnet withdraw`.

use std::collections::BTreeSet;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use pastnet_admin::Session;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::{Record, RecordBody, Registry, Scope, Withdrawal};

use super::log::describe_record;
use crate::arguments::{DeploymentArgument, parse_reason};
use crate::confirmation::require_confirmation;
use crate::connection::{Connection, add_refresh_error};
use crate::declaration::{confirm_records, sign_records, submit_records};
use crate::record_id::{has_id_prefix, parse_id_prefix};
use crate::series_record::{describe_entry, print_records};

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
    let refresh_result = connection.refresh_required_cells(|registry| {
        let record = registry
            .list_records()
            .find(|record| has_id_prefix(record, id))?;
        Some(registry.list_affected_cells(record))
    });
    let registry = connection.client.get_registry();
    let record = add_refresh_error(find_record(&registry, id), &refresh_result)?;
    refresh_result.context("nothing was withdrawn")?;
    if let Some(entry) = record.get_series_entry() {
        let session = Session::open(&connection.deployment)?;
        let target = registry.get_series_target(record);
        let site_ids = BTreeSet::from_iter(target.map(|target| target.site_id.to_owned()));
        session.refresh_site_ids(&site_ids)?;
        eprintln!("Withdrawing {}: {:?}", describe_entry(entry), entry.reason);
        if !arguments.yes {
            require_confirmation("Sign and send it?", false)?;
            session.refresh_site_ids(&site_ids)?;
        }
        let previous = session.get_registry();
        let records = session.withdraw_series_record(record, &arguments.reason)?;
        print_records(
            &connection.deployment,
            [&previous, &session.get_registry()],
            &records,
        );
        return Ok(ExitCode::SUCCESS);
    }
    let kind = record.get_body().get_kind();
    if !record.get_body().is_withdrawable() {
        bail!(
            "record {id} is of kind {kind}; expected a declaration, an end of service or a series record"
        );
    }
    // A second withdrawal of a cell's declaration would also end the cell's later ones.
    let require_in_force = || {
        let cells = registry.list_affected_cells(record);
        let scopes = Vec::from_iter(cells.into_iter().map(Scope::Cell));
        let refresh = connection.client.refresh_and_write_back(&scopes);
        let registry = (connection.runtime.block_on(refresh)).context("nothing was withdrawn")?;
        ensure!(
            registry.is_record_in_force(record),
            "{kind} {id} is not in force: it is withdrawn, or its signer's key is revoked"
        );
        Ok(())
    };
    require_in_force()?;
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
    // A cell ignores the forks of a sensor until the date of this withdrawal, or its attestation.
    connection
        .runtime
        .block_on(connection.client.check_clock())?;
    let bodies = vec![RecordBody::Withdrawal(withdrawal)];
    let records = sign_records(&connection, bodies, get_wall_time_ms())?;
    confirm_records(&connection, &records, arguments.yes)?;
    require_in_force()?;
    submit_records(&connection, &records)?;
    Ok(ExitCode::SUCCESS)
}

fn find_record<'a>(registry: &'a Registry, id: &str) -> Result<&'a Record> {
    let matches = registry
        .list_records()
        .filter(|record| has_id_prefix(record, id));
    match Vec::from_iter(matches)[..] {
        [record] => Ok(record),
        [] => bail!("record {id} is not in the registry"),
        ref records => bail!(
            "{} records have ids that start with {id}; give more digits",
            records.len()
        ),
    }
}
