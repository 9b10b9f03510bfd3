//! `pastnet verify`.

use std::process::ExitCode;

use anyhow::{Result, anyhow};
use pastnet_archive::LogReader;
use pastnet_verify::{LogSource, command};

/// Check an exhibit with no deployment, and with no network unless --log is a URL
#[derive(clap::Args)]
#[command(after_help = command::format_examples("pastnet verify"))]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    arguments: command::Arguments,
}

/// An error of `location` is reported by the first read, so that the verifier gives it its exit code.
fn open_log(location: &str) -> Box<LogSource> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let opened =
        (runtime.map_err(anyhow::Error::from)).and_then(|it| Ok((it, LogReader::open(location)?)));
    Box::new(move |path| match &opened {
        Ok((runtime, log)) => runtime.block_on(log.read_file(path)),
        Err(error) => Err(anyhow!("{error:#}")),
    })
}

pub fn run(Arguments { mut arguments }: Arguments) -> Result<ExitCode> {
    arguments.open_remote_log(open_log);
    Ok(command::run(arguments))
}
