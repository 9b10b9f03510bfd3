//! The `pastnet` command line. Results go to stdout; progress, logs and errors go to stderr.

use std::process::ExitCode;

/// Stations make many small, short-lived allocations. See `journal/runtime.md` for the gain.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    pastnet_station::allow_huge_pages(false);
    pastnet::run()
}
