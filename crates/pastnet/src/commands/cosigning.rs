//! `pastnet cosigning`.

use std::process::ExitCode;

use anstream::{print, println};
use anyhow::{Context, Result};
use pastnet_archiver::load_log_key;
use pastnet_client::rows::format_timestamp;
use pastnet_deployment::Deployment;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_gateway::{Config, open_archive};
use pastnet_log::{Policy, VerifierKey};
use pastnet_log_io::get_majority;

use crate::arguments::DeploymentArgument;

const EXAMPLES: &str = "\
Examples:
  pastnet cosigning
  pastnet cosigning --policy > policy.txt
  pastnet cosigning --key-of district.example/cosigner cosigner.pub

Cosigners are set in gateway/gateway.toml in the deployment directory. See docs/guide/public-log.md.";

/// Print what a cosigner and a recipient need of the public log: its origin, its key and a policy
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    deployment: DeploymentArgument,
    /// Print only a policy to start from. It needs a majority of the configured cosigners
    #[arg(long)]
    policy: bool,
    /// Print the verifier key of the cosigner NAME from its OpenSSH public key FILE. It needs no deployment
    #[arg(long, num_args = 2, value_names = ["NAME", "FILE"], conflicts_with = "policy")]
    key_of: Option<Vec<String>>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    if let Some([name, path]) = arguments.key_of.as_deref() {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?;
        println!("{}", VerifierKey::from_openssh(name, &text)?);
        return Ok(ExitCode::SUCCESS);
    }
    let deployment = Deployment::open(&arguments.deployment.directory)?;
    let (directory, fingerprint) = (
        deployment.get_gateway_directory(),
        deployment.get_root_fingerprint(),
    );
    let config = Config::load(&directory)?;
    let location = (config.get_archive_location())
        .context("gateway.toml disables the archive, so there is no public log")?;
    let (archive, cosigners) = (
        open_archive(location, &deployment)?,
        config.list_cosigner_keys()?,
    );
    let runtime = tokio::runtime::Runtime::new()?;
    let (key, _) = runtime.block_on(load_log_key(&directory, &archive, fingerprint))?;
    let key = key.get_verifier_key();
    if arguments.policy {
        let rules = format_rules(key, &cosigners)?;
        let start_ms = runtime.block_on(pastnet_log_io::find_start_ms(
            &archive.get_log(),
            &Policy::parse(&rules)?,
        ))?;
        print!(
            "# Obtain each cosigner's key from its own operator, and keep only those that you trust.\n\
             {rules}\n\
             # Earlier readings are proved only from this time on.\n\
             log-start {}\n\
             max-logging-delay {}d\n\
             max-tree-head-age {}d\n",
            format_timestamp(start_ms.unwrap_or_else(get_wall_time_ms)),
            Policy::DEFAULT_LOGGING_DELAY_MS / 86_400_000,
            Policy::DEFAULT_HEAD_AGE_MS / 86_400_000,
        );
        return Ok(ExitCode::SUCCESS);
    }
    let (origin, prefix) = (
        key.get_name(),
        pastnet_archive::Archive::format_prefix(fingerprint),
    );
    println!(
        "Origin        {origin}\n\
         Verifier key  {key}\n\
         Location      {}/{prefix}/log\n\
         URL           {}/log\n\
         Cosigners     {}\n\n\
         The operator of a litewitness adds this log with:\n  \
         witnessctl add-log -db litewitness.db -origin {origin}\n  \
         witnessctl add-key -db litewitness.db -origin {origin} -key {key}",
        location.trim_end_matches('/'),
        pastnet_gateway::get_gateway_url(&deployment),
        cosigners.len()
    );
    Ok(ExitCode::SUCCESS)
}

/// Returns the lines of a policy that `tlog-policy` defines.
fn format_rules(key: &VerifierKey, cosigners: &[VerifierKey]) -> Result<String> {
    anyhow::ensure!(
        !cosigners.is_empty(),
        "gateway.toml has no [[cosigners]], and a policy without one proves nothing"
    );
    let (mut text, mut names) = (format!("log {key}\n"), String::new());
    for (number, cosigner) in (1..).zip(cosigners) {
        text += &format!("witness cosigner-{number} {cosigner}\n");
        names += &format!(" cosigner-{number}");
    }
    let majority = get_majority(cosigners.len());
    Ok(format!(
        "{text}group majority {majority}{names}\nquorum majority\n"
    ))
}
