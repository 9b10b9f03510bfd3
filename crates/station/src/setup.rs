//! The logging and the resource limits of every binary that can run a station.

use std::io::{self, IsTerminal};

use anyhow::Context;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{Resource, getrlimit, setrlimit};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

use crate::huge_pages::allow_huge_pages;

/// Disables huge pages, and logs to stderr at the level that `PASTNET_LOG` names. Call it first.
pub fn initialize_process() {
    allow_huge_pages(false);
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("PASTNET_LOG")
        .from_env_lossy();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // The report of a failed write would panic, because it also goes to stderr.
        .log_internal_errors(false)
        .init();
}

/// Raises the soft limit on open files, which is often 1,024, to the hard limit.
pub fn raise_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

/// Keeps all memory out of swap, where keys would outlive their erasure. That needs an unlimited
/// `RLIMIT_MEMLOCK`, as the systemd unit sets it: under a finite one, allocations would fail.
pub(crate) fn lock_memory() -> anyhow::Result<()> {
    if getrlimit(Resource::Memlock).current.is_none() {
        let flags = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
        return mlockall(flags).context("cannot lock the station's memory");
    }
    if std::fs::read_to_string("/proc/swaps").is_ok_and(|table| table.lines().count() > 1) {
        tracing::warn!(
            "erased keys can remain in swap; start the station after `ulimit -l unlimited`"
        );
    }
    Ok(())
}
