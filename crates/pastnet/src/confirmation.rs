//! Interactive confirmation of irreversible commands.

use std::io::{self, Write};

use anyhow::{Context, Result, bail};

/// Returns `Ok` if `is_confirmed` is set (`--yes`) or the user answers `question` with yes on stdin.
pub fn require_confirmation(question: &str, is_confirmed: bool) -> Result<()> {
    if is_confirmed {
        return Ok(());
    }
    eprint!("{question} [y/N] ");
    io::stderr().flush()?;
    let mut answer = String::new();
    io::stdin()
        .read_line(&mut answer)
        .context("cannot read the confirmation from stdin")?;
    match answer.trim().to_ascii_lowercase().as_str() {
        "y" | "yes" => Ok(()),
        _ => bail!("not confirmed, so nothing was changed; pass --yes to skip the prompt"),
    }
}
