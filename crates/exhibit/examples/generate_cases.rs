//! Writes good and bad exhibits, and `cases.json` with the exit code that each must get, so that
//! verifiers can be compared: `cargo run -p pastnet-exhibit --example generate_cases -- DIR`.

use std::path::PathBuf;

use anyhow::{Context, Result};

#[path = "../tests/cases/mod.rs"]
mod cases;

fn main() -> Result<()> {
    let directory = PathBuf::from(
        std::env::args_os()
            .nth(1)
            .context("usage: generate_cases DIR")?,
    );
    let mut cases = cases::write_cases(&directory);
    cases.extend(cases::write_policy_cases(&directory));
    Ok(std::fs::write(
        directory.join("cases.json"),
        serde_json::to_string_pretty(&cases)?,
    )?)
}
