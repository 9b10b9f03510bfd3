//! The selection of processes that `up` and `down` share.

use anyhow::Result;
use pastnet_deployment::Deployment;
use pastnet_evidence::Registry;
use pastnet_supervisor::Service;

/// Selects every local station and the gateway by default.
#[derive(Clone, Debug, clap::Args)]
pub struct ServiceArguments {
    /// Only this station, without the gateway; repeatable
    #[arg(long = "station", value_name = "ID")]
    stations: Vec<String>,
    /// Leave the gateway as it is
    #[arg(long)]
    no_gateway: bool,
    /// Only the gateway
    #[arg(long, conflicts_with_all = ["stations", "no_gateway"])]
    only_gateway: bool,
}

impl ServiceArguments {
    /// Returns whether the gateway is selected.
    pub fn includes_gateway(&self) -> bool {
        self.stations.is_empty() && !self.no_gateway
    }

    /// Describes the selected processes.
    pub fn list_services(
        &self,
        deployment: &Deployment,
        registry: Option<&Registry>,
    ) -> Result<Vec<Service>> {
        let mut services = Vec::new();
        for name in self
            .stations
            .iter()
            .collect::<std::collections::BTreeSet<_>>()
        {
            services.push(Service::for_station(
                deployment,
                &deployment.open_station(name)?,
                registry,
            ));
        }
        if services.is_empty() && !self.only_gateway {
            services = Service::list_stations(deployment, registry)?;
        }
        services.extend(
            self.includes_gateway()
                .then(|| Service::for_gateway(deployment)),
        );
        Ok(services)
    }
}
