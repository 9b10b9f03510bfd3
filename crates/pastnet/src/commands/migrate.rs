//! `pastnet migrate`.

use std::process::ExitCode;

use anstream::println;
use anyhow::{Context, ensure};
use pastnet_admin::Session;
use pastnet_deployment::{Deployment, describe_unused_records};

use super::log::describe_record;
use crate::arguments::DeploymentArgument;
use crate::record_id::format_short_id;

/// Bring the registry of an earlier release under the present rules
///
/// Afterwards only a cell can date an amendment or a retirement, only a withdrawal ends a cell's
/// declaration, and an exhibit can withhold the other sensors. The earlier dates and declarations
/// stay in force and are printed. Each rating, shift and annotation becomes one record of its site,
/// unless that would change a value. Each cell gets the secret with which new sensors encrypt their
/// values. Earlier exhibits still verify. Upgrade every station first. Needs the root key and the
/// authority key.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  pastnet migrate")]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let session = Session::open(&Deployment::open(&arguments.deployment.directory)?)?;
    session
        .refresh_all_scopes()
        .context("the migration needs a quorum of every cell")?;
    let (reissued_count, exempt_records, sites) = session.migrate_registry()?;
    let registry = session.get_registry();
    for record in &exempt_records {
        let (id, kind) = (format_short_id(&record.id()), record.get_body().get_kind());
        println!("Kept {id}  {kind}  {}", describe_record(&registry, record));
    }
    println!("Reissued {reissued_count} records.");
    if sites.adopted_count > 0 {
        println!(
            "Made {} ratings, shifts and annotations records of their sites.",
            sites.adopted_count
        );
    }
    for description in describe_unused_records(&registry) {
        println!("The {description} applies to no device; add it again if it is needed.");
    }
    ensure!(sites.refusals.is_empty(), "{}", sites.refusals.join("\n"));
    Ok(ExitCode::SUCCESS)
}
