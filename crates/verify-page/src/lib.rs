//! Runs the command line of `pastnet-verify` on the files that a browser's user has chosen.
//! `web/worker.ts` is the other side of this interface, and `deploy/build-verifier-page.sh` builds both.
// Other targets lack the imports, so they only lint it.
#![cfg(any(target_family = "wasm", clippy))]

mod chosen_files;
mod host;

use clap::{Args, FromArgMatches};
use pastnet_verify::SignatureShard;
use pastnet_verify::command::{Arguments, compute_outcome};
use serde::Deserialize;
use serde_json::json;

use crate::chosen_files::{ChosenFile, ChosenFiles};

#[derive(Deserialize)]
struct Request {
    /// The arguments of `pastnet-verify`, without the program's name.
    arguments: Vec<String>,
    files: Vec<ChosenFile>,
    /// If present, the response is its cache keys, and nothing else is checked.
    shard: Option<SignatureShard>,
}

fn serve_request(
    request: &[u8],
    cache_keys_length: usize,
) -> Result<(), Box<dyn std::error::Error>> {
    let request: Request = serde_json::from_slice(request)?;
    let cache_keys = host::receive_cache_keys(cache_keys_length);
    // An instance serves one request.
    let files = Box::leak(Box::new(ChosenFiles::new(request.files, cache_keys)));
    if let Some(shard) = request.shard {
        host::send_cache_keys(shard.compute_cache_keys(files));
        return Ok(());
    }
    let command =
        Arguments::augment_args(clap::Command::new("pastnet-verify").no_binary_name(true));
    let arguments = Arguments::from_arg_matches(&command.try_get_matches_from(request.arguments)?)?;
    let outcome = compute_outcome(files, arguments);
    host::send_response(&json!({
        "type": "outcome",
        "exitCode": outcome.exit_code,
        "isInputMismatch": outcome.is_input_mismatch,
        "findings": outcome.findings.map(|findings| findings.to_string()),
        "conclusion": outcome.conclusion,
        "report": outcome.report,
    }));
    Ok(())
}

fn send_failure(cause: &dyn std::fmt::Display) {
    host::send_response(&json!({ "type": "failure", "cause": cause.to_string() }));
}

/// Reads a request of `request_length` bytes and cache keys of `cache_keys_length` bytes from the host,
/// and sends it one response.
#[allow(unsafe_code, reason = "the module has no other symbol of this name")]
#[unsafe(no_mangle)]
pub extern "C" fn handle_request(request_length: usize, cache_keys_length: usize) {
    std::panic::set_hook(Box::new(|panic| send_failure(panic)));
    if let Err(error) = serve_request(&host::receive_request(request_length), cache_keys_length) {
        send_failure(&error);
    }
}
