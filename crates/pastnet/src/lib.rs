//! Argument parsing, logging and dispatch for the `pastnet` binary.

mod archive_location;
pub mod arguments;
mod bench;
mod commands;
pub mod confirmation;
pub mod connection;
mod counter_arguments;
pub mod declaration;
pub mod demo;
mod exhibit_list;
pub mod inventory;
mod record_id;
pub mod replay_workload;
mod sensor_guards;
mod series_record;
mod services;
mod site_arguments;

use std::process::ExitCode;

use clap::Parser;
use pastnet_client::ClientError;

const EXAMPLES: &str = "\
Examples:
  pastnet demo
  pastnet init --stations 7 --sensors 100
  pastnet up
  pastnet fleet --duration 30s
  pastnet query --sensor sensor-0
  pastnet down

Set PASTNET_LOG to error, warn, info, debug or trace to choose the log level.";

/// Sensor readings whose timestamps stay provable after sensors and stations are captured.
#[derive(Parser)]
#[command(name = "pastnet", version, after_help = EXAMPLES)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
}

/// Parses the process arguments, runs the selected command and returns its exit code.
pub fn run() -> ExitCode {
    pastnet_station::initialize_process();
    let command_line = CommandLine::parse();
    match command_line.command.run() {
        Ok(exit_code) => exit_code,
        Err(error) => {
            eprintln!("error: {error:#}");
            if matches!(error.downcast_ref(), Some(ClientError::NoQuorum { .. })) {
                eprintln!(
                    "`pastnet status` shows the stations; `pastnet up` starts the local ones."
                );
            }
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn command_definitions_are_consistent() {
        super::CommandLine::command().debug_assert();
    }

    #[test]
    fn every_command_has_help_with_examples() {
        let mut command_line = super::CommandLine::command();
        for command in command_line
            .get_subcommands_mut()
            .filter(|command| !command.is_hide_set())
        {
            let help = command.render_long_help().to_string();
            let example = format!("pastnet {}", command.get_name());
            let examples = help.split_once("Example").map_or("", |(_, rest)| rest);
            assert!(examples.contains(&example), "{help}");
        }
    }
}
