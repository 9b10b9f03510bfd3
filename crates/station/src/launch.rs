//! Starts a station from its directory.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use pastnet_notary::{Node, NodeConfig, Now, StationLogic, Tuning};
use pastnet_storage::{FileSystem, OsFileSystem, StationDirectory};
use pastnet_transport::TransportKey;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::allocator::use_system_allocator;
use crate::listening::ListenAddresses;
use crate::lock::ProcessLock;
use crate::setup::lock_memory;
use crate::{Clock, Runtime, RuntimeConfig, SystemClock, raise_descriptor_limit};

/// The optional file in a station's directory that overrides fields of [`Tuning`].
pub const TUNING_FILE_NAME: &str = "tuning.toml";

/// The arguments of [`Node::open`].
pub struct NodeEnvironment {
    pub config: NodeConfig,
    pub keys: Arc<dyn FileSystem>,
    pub data: Arc<dyn FileSystem>,
    pub now: Now,
}

/// Runs the station in the foreground until SIGTERM, SIGINT or a fatal error.
pub fn run_station(directory: &StationDirectory) -> Result<()> {
    run_station_with(directory, SystemClock::default(), |environment| {
        let NodeEnvironment {
            config,
            keys,
            data,
            now,
        } = environment;
        Ok(Node::open(config, keys, data, now)?)
    })
}

/// Like [`run_station`], with another clock and with the logic that `open_logic` returns.
pub fn run_station_with<L: StationLogic>(
    directory: &StationDirectory,
    clock: impl Clock,
    open_logic: impl FnOnce(NodeEnvironment) -> Result<L>,
) -> Result<()> {
    let is_stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, is_stopping.clone())
            .context("cannot handle signals")?;
    }
    use_system_allocator(true);
    raise_descriptor_limit();
    lock_memory()?;
    // The data directory may be a link or a mount that another station directory also names.
    let data_directory = directory.get_data_directory();
    let _station_lock = ProcessLock::acquire(&directory.get_lock_path(), &directory.name)?;
    let _data_lock = ProcessLock::acquire(
        &data_directory.join("lock"),
        &data_directory.display().to_string(),
    )?;
    directory.require_keys()?;
    directory.install_initial_data()?;
    let transport_key = TransportKey::from_seed(&*directory.load_transport_key()?);
    let tuning = load_tuning(directory)?;
    let logic = open_logic(NodeEnvironment {
        config: NodeConfig {
            station: directory.station,
            root: directory.root,
            tuning,
            seed: getrandom::u64().map_err(|error| anyhow::anyhow!("no random seed: {error}"))?,
        },
        keys: Arc::new(OsFileSystem::open(directory.get_keys_directory())?),
        data: Arc::new(OsFileSystem::open(&data_directory)?),
        now: clock.get_now(),
    })?;
    let station = logic
        .get_registry()
        .get_station(directory.station)
        .with_context(|| format!("the station's registry does not define {}", directory.name))?;
    ensure!(
        station.transport_key == transport_key.public_key(),
        "the transport key of {} differs from the one in the registry",
        directory.name
    );
    let config = RuntimeConfig {
        station: directory.station,
        transport_key,
        addresses: ListenAddresses::new(logic.get_registry(), station, directory)?,
        batch_window_ms: tuning.batch_window_ms,
        lora: directory.lora,
    };
    let runtime = Runtime::bind(config, logic, clock)?;
    tracing::info!(station = directory.name, "listening");
    runtime.run(&is_stopping)?;
    tracing::info!(station = directory.name, "stopped");
    Ok(())
}

fn load_tuning(directory: &StationDirectory) -> Result<Tuning> {
    let path = directory.get_directory().join(TUNING_FILE_NAME);
    match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Tuning::default()),
        result => result
            .map_err(anyhow::Error::from)
            .and_then(|text| Ok(toml::from_str(&text)?))
            .with_context(|| format!("cannot load {}", path.display())),
    }
}
