//! Replaces stations and recovers cells with the code of the operator's commands.

use std::time::Duration;

use anyhow::Result;
use pastnet_admin::{NewStation, ReplacementOptions, Session};
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_deployment::{Deployment, list_station_cells};

use super::sleep_until;
use crate::history::Event;
use crate::scenario::FaultKind;
use crate::timeline::ScheduledFault;
use crate::workload::RunContext;

pub const RETRY_DELAY_MS: u64 = 3_000;
const POLL_INTERVAL_MS: u64 = 100;
pub const OPTIONS: ReplacementOptions = ReplacementOptions {
    timeout: Duration::from_secs(20),
    skips_wait: false,
};

/// Returns the `replace` and `recover` faults, earliest first.
pub fn list_successions(context: &RunContext) -> Vec<&ScheduledFault> {
    let mut faults = Vec::from_iter(&context.timeline.faults);
    faults.retain(|fault| fault.kind.is_succession());
    faults.sort_by_key(|fault| fault.start_ms);
    faults
}

/// Returns a successor with the default name and addresses for each station of `fault`.
pub fn describe_successors(context: &RunContext, fault: &ScheduledFault) -> Vec<NewStation> {
    let describe_successor =
        |station: &_| NewStation::in_place(context.topology.get_station_name(*station));
    fault.stations.iter().map(describe_successor).collect()
}

/// Performs the `replace` and `recover` faults one after another, and repeats a failed attempt as an
/// operator would. Fails if one is unfinished when `is_stopping` returns true.
pub(super) fn perform_successions(
    context: &RunContext,
    deployment: &Deployment,
    is_stopping: impl Fn() -> bool,
) -> Result<()> {
    for fault in list_successions(context) {
        while get_wall_time_ms() < fault.start_ms && !is_stopping() {
            sleep_until(get_wall_time_ms() + POLL_INTERVAL_MS);
        }
        anyhow::ensure!(
            !is_stopping(),
            "the run ended before a replacement or recovery started"
        );
        while let Err(error) = perform_succession(context, deployment, fault) {
            if is_stopping() {
                return Err(error);
            }
            tracing::warn!("repeating a failed replacement or recovery: {error:#}");
            sleep_until(get_wall_time_ms() + RETRY_DELAY_MS);
        }
    }
    Ok(())
}

fn perform_succession(
    context: &RunContext,
    deployment: &Deployment,
    fault: &ScheduledFault,
) -> Result<()> {
    let topology = &context.topology;
    let mut session = Session::open(deployment)?;
    session.are_disks_destroyed = true;
    let successors = describe_successors(context, fault);
    if fault.kind == (FaultKind::Recover {}) {
        // The survivors deliver rekeys before the command returns, and the checker needs this event first.
        for cell in fault
            .stations
            .iter()
            .take(1)
            .flat_map(|station| list_station_cells(&topology.registry, *station))
        {
            context.recorder.record_event(Event::Recovered {
                cell: topology.find_cell(cell),
                at_ms: get_wall_time_ms(),
            });
        }
        session.set_max_minority_offset_ms(u64::MAX);
        session.recover_cell(&successors, "scenario", Default::default())?;
    } else {
        for successor in &successors {
            session.replace_station(successor, "scenario", OPTIONS)?;
        }
    }
    topology.update_registry(session.get_registry());
    Ok(())
}
