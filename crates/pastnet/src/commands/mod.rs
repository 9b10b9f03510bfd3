//! The subcommands. Each module has a clap `Arguments` struct, whose doc comment is the command's
//! help text, and a `run` function.

use std::process::ExitCode;

mod add;
mod annotate;
mod audit;
mod audit_log;
mod bench;
mod completions;
mod configure;
mod confirm_time;
mod cosigning;
mod declare;
mod demo;
mod down;
mod exhibit;
mod export_station;
mod fleet;
mod gateway;
mod init;
mod key;
mod list;
mod log;
mod migrate;
mod move_station;
mod publish;
mod query;
mod rating;
mod records;
mod recover_cell;
mod replace_region;
mod replace_sensor;
mod replace_station;
mod replay;
mod restore;
mod retire;
mod risk;
mod scenario;
mod scenario_station;
mod sensor;
mod station;
mod status;
mod token;
mod total;
mod up;
mod verify;
mod withdraw;

macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant, reason = "one value exists per process")]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            /// Runs the command and returns the process exit code.
            pub fn run(self) -> anyhow::Result<ExitCode> {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments),)*
                }
            }
        }
    };
}

define_commands! {
    Demo => demo,
    Init => init,
    Up => up,
    Down => down,
    Status => status,
    ConfirmTime => confirm_time,
    Station => station,
    Fleet => fleet,
    Sensor => sensor,
    Exhibit => exhibit,
    Verify => verify,
    Records => records,
    Total => total,
    Replay => replay,
    Query => query,
    List => list,
    Rating => rating,
    Annotate => annotate,
    Declare => declare,
    Withdraw => withdraw,
    Log => log,
    Add => add,
    Retire => retire,
    ReplaceSensor => replace_sensor,
    ReplaceStation => replace_station,
    RecoverCell => recover_cell,
    ReplaceRegion => replace_region,
    Risk => risk,
    Restore => restore,
    Audit => audit,
    Cosigning => cosigning,
    MoveStation => move_station,
    ExportStation => export_station,
    Key => key,
    Configure => configure,
    Migrate => migrate,
    Publish => publish,
    Gateway => gateway,
    Token => token,
    Bench => bench,
    Scenario => scenario,
    ScenarioStation => scenario_station,
    Completions => completions,
}
