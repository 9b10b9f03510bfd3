//! The `/api/v1` endpoints. Their attributes and types generate `/openapi.json`.

mod changes;
mod conditions;
mod declarations;
pub mod documentation;
mod evidence;
mod exhibit;
mod health;
mod latest;
mod listings;
mod map;
mod parquet_export;
mod plot;
mod readings;
pub mod selection;
mod series_records;
mod site_totals;
mod sites;
mod summaries;
mod totals;
mod voided;

use std::sync::Arc;

use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::state::Gateway;

/// Returns the routes that describe stations, and need a token for all sites.
pub fn build_unlimited_router() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::new()
        .routes(routes!(listings::list_stations))
        .routes(routes!(health::get_health))
        .routes(routes!(health::list_audible_sensors))
}

/// Returns the routes that also serve a limited token.
pub fn build_scoped_router() -> OpenApiRouter<()> {
    OpenApiRouter::new()
        .routes(routes!(sites::list_sites))
        .routes(routes!(listings::list_sensors))
        .routes(routes!(listings::get_sensor))
        .routes(routes!(declarations::list_declarations))
        .routes(routes!(health::list_silent_sensors))
        .routes(routes!(map::get_map))
        .routes(routes!(readings::get_readings))
        .routes(routes!(readings::export_day))
        .routes(routes!(latest::get_latest))
        .routes(routes!(summaries::get_summaries))
        .routes(routes!(exhibit::get_exhibit))
        .routes(routes!(exhibit::get_records))
        .routes(routes!(totals::get_totals))
        .routes(routes!(voided::get_voided))
        .routes(routes!(plot::get_plot))
        .routes(routes!(evidence::get_evidence))
        .routes(routes!(changes::get_changes))
}
