//! Creates a deployment with years of hourly seals, to measure what depends on a deployment's age.
//!
//! The deployment is provisioned in the past. Each station's real signing key then evolves and signs each
//! hour's segment, which the production encoder builds and the production store writes. Each station's node
//! applies them to its ledger. The messages of the save and seal protocols are not run. `docs/internals/aged-deployment.md` describes the result.

mod aging;
mod answers;
mod arguments;
mod checkpoints;
mod device;
mod files;
mod keyring;
mod ledgers;
mod plan;
mod readings_file;
mod seals;
mod season;
mod signal;

use std::time::Instant;

use anyhow::{Result, ensure};
use arguments::Arguments;
use clap::Parser;
use keyring::Keyring;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{ChangeBuilder, Deployment, DeploymentEditor};
use pastnet_evidence::SeriesEntry;
use plan::Plan;

fn commit_series_records(deployment: &Deployment) -> Result<()> {
    let (coverage, key) = (deployment.load_coverage()?, deployment.load_root_key()?);
    let registry = deployment.load_registry()?;
    let mut builder = ChangeBuilder::new(registry, coverage, key, get_wall_time_ms());
    let parse_line = |line: std::io::Result<String>| Ok(serde_json::from_str(&line?)?);
    let entries: Vec<SeriesEntry> = std::io::stdin()
        .lines()
        .map(parse_line)
        .collect::<Result<_>>()?;
    builder.add_series_entries(&entries)?;
    DeploymentEditor::open(deployment)?.commit(&builder.finish())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = &arguments.directory;
    if arguments.add_series_records {
        return commit_series_records(&Deployment::open(directory)?);
    }
    ensure!(
        !directory.exists(),
        "{} exists already",
        directory.display()
    );
    let start = Instant::now();
    let report_step = |step: &str| eprintln!("{:6.1} s: {step}", start.elapsed().as_secs_f64());

    let plan = Plan::new(&arguments)?;
    let (deployment, _) = Deployment::create_at(directory, &plan.create_spec(), plan.created_ms)?;
    let mut keyring = Keyring::load(&deployment)?;
    let mut relevant_records = Default::default();
    if plan.shape.is_some() {
        relevant_records = aging::age_registry(&plan, &deployment, &mut keyring)?;
    } else if plan.is_season {
        season::commit_replacements(&plan, &deployment)?;
    }
    let registry = deployment.load_registry()?;
    report_step(&format!("signed {} records", registry.len()));

    let devices = plan.list_devices(&registry);
    if let Some(directory) = &arguments.season {
        season::write_raw_values(&plan, directory, &devices)?;
    }
    let history = seals::History {
        plan: &plan,
        deployment: &deployment,
        registry: &registry,
        keyring: &keyring,
        devices: &devices,
    };
    history.write_files(plan.has_archive.then_some(&relevant_records))?;
    keyring.save_current_keys(&deployment)?;
    report_step("wrote the seals");
    ledgers::write_ledgers(&deployment)?;
    report_step("wrote the ledgers");
    if plan.shape.is_some() {
        answers::write_answers(&history)?;
        report_step("wrote the answers");
    }
    println!(
        "{} seals; root fingerprint {}",
        plan.hour_count,
        deployment.get_root_fingerprint()
    );
    Ok(())
}
