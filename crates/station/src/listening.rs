//! Which addresses a station binds. A stolen operator key can give it any address, so it also
//! uses those of [`Registry::list_fallback_addresses`].

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use pastnet_evidence::{Registry, Station};
use pastnet_storage::StationDirectory;

/// The candidates for each socket of a station. No list is empty.
#[derive(Clone, Debug)]
pub struct ListenAddresses {
    /// The first that can be bound applies.
    pub radio: Vec<SocketAddr>,
    /// All that can be bound apply.
    pub backhaul: Vec<SocketAddr>,
    /// The first that can be bound applies.
    pub metrics: Vec<SocketAddr>,
}

impl ListenAddresses {
    /// An address under `[listen]` in `directory` is the only candidate for its socket.
    pub(crate) fn new(
        registry: &Registry,
        station: &Station,
        directory: &StationDirectory,
    ) -> Result<Self> {
        let mut versions = registry.list_fallback_addresses(station.id);
        for fallback in &mut versions {
            (fallback.backhaul).retain(|it| !registry.is_address_reassigned(station.id, it));
        }
        versions.insert(0, station.get_addresses());
        let mut backhaul = Vec::from_iter(
            (versions.iter()).filter_map(|version| choose_listen_address(&version.backhaul)),
        );
        // A listener on all interfaces cannot be added to one that has its port on one of them.
        backhaul.sort_by_key(|it| (!it.ip().is_unspecified(), it.is_ipv4(), *it));
        backhaul.dedup();
        let mut metrics = Vec::from_iter(versions.iter().map(|version| version.metrics));
        if versions.len() > 1 {
            // The backhaul's listeners can occupy all the others.
            metrics.push((Ipv4Addr::LOCALHOST, 0).into());
        }
        let radio = versions.iter().map(|version| version.radio).collect();
        let apply_setting = |setting: Option<SocketAddr>, candidates| {
            setting.map_or(candidates, |address| vec![address])
        };
        let addresses = Self {
            radio: apply_setting(directory.listen.radio, radio),
            backhaul: apply_setting(directory.listen.backhaul, backhaul),
            metrics: apply_setting(directory.listen.metrics, metrics),
        };
        ensure!(
            !addresses.backhaul.is_empty(),
            "set `backhaul` under [listen] in station.toml"
        );
        Ok(addresses)
    }
}

/// Calls `bind` for each address of `candidates` until it succeeds, and logs each result under
/// `socket_name`. If all fail, returns the error of the first.
pub(crate) fn bind_first_address<T>(
    socket_name: &str,
    candidates: &mut impl Iterator<Item = SocketAddr>,
    mut bind: impl FnMut(SocketAddr) -> io::Result<T>,
) -> Result<T> {
    let mut first_failure = None;
    for address in candidates {
        match bind(address)
            .with_context(|| format!("cannot bind the {socket_name} address {address}"))
        {
            Ok(socket) => {
                tracing::info!("bound the {socket_name} address {address}");
                return Ok(socket);
            }
            Err(error) => {
                tracing::warn!("{error:#}");
                first_failure.get_or_insert(error);
            }
        }
    }
    Err(first_failure.with_context(|| format!("no {socket_name} address remains"))?)
}

/// Returns a station's only IP address, or else the port of its first address on all interfaces.
fn choose_listen_address(addresses: &[String]) -> Option<SocketAddr> {
    if let [address] = addresses
        && let Ok(address) = address.parse()
    {
        return Some(address);
    }
    let port = addresses.first()?.rsplit_once(':')?.1.parse().ok()?;
    Some(
        if addresses.iter().any(|address| address.starts_with('[')) {
            (Ipv6Addr::UNSPECIFIED, port).into()
        } else {
            (Ipv4Addr::UNSPECIFIED, port).into()
        },
    )
}
