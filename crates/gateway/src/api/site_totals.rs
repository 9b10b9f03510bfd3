//! Computes the totals of sites from daily rollups, and from rows where no current rollup fits.

use std::sync::Arc;

use axum::http::StatusCode;
use pastnet_client::Series;
use pastnet_deployment::time::get_wall_time_ms;
use pastnet_evidence::Registry;
use pastnet_exhibit::MAX_TOTAL_ATTEMPTS;
use pastnet_replica::{QuorumStatus, RowDetail};
use pastnet_verify::totals::{
    ExtraMargins, PartTotal, SiteIntegrator, SiteTotals, Total, TotalsRequest,
};
use tokio::task::block_in_place;

use super::exhibit::reject_request;
use crate::error::{ApiError, ApiResult};
use crate::view::View;

/// The age of a proof without a lease. A total whose as-of time is older is read from the stations.
const MAX_REPLICA_LAG_MS: u64 = 5000;

/// Computes the totals of one site. Its methods return `None` if the site's records have changed meanwhile.
pub struct SiteReader<'a> {
    pub view: &'a View,
    pub site: &'a String,
    pub quorum_status: &'a mut QuorumStatus,
}

impl SiteReader<'_> {
    /// Returns the totals of the periods of `request`. `days` are the site's current rollups under `registry`.
    pub async fn compute_periods(
        &mut self,
        request: &TotalsRequest,
        (mut registry, mut days): (Arc<Registry>, Vec<PartTotal>),
    ) -> ApiResult<Vec<Total>> {
        for _ in 0..MAX_TOTAL_ATTEMPTS {
            if let Some(periods) = self.try_combine_days(&registry, request, days).await? {
                return Ok(periods);
            }
            let sites = std::slice::from_ref(self.site);
            let (newer, site_days) = (self.view)
                .read_daily_volumes(sites, request, self.quorum_status)
                .await?;
            (registry, days) = (newer, site_days.concat());
        }
        Err(self.report_changed_records())
    }

    /// Returns the totals with their exceptions, which no rollup lists.
    pub async fn compute_from_rows(&mut self, request: &TotalsRequest) -> ApiResult<SiteTotals> {
        for _ in 0..MAX_TOTAL_ATTEMPTS {
            if let Some(totals) = self
                .try_integrate_rows(&self.view.get_registry(), request)
                .await?
            {
                return Ok(totals);
            }
        }
        Err(self.report_changed_records())
    }

    fn report_changed_records(&self) -> ApiError {
        let site = self.site;
        let message = format!(
            "the records of site {site:?} changed during each of {MAX_TOTAL_ATTEMPTS} reads; try again"
        );
        ApiError::new(StatusCode::SERVICE_UNAVAILABLE, "records_changed", message)
    }

    fn require_quorum(&self) -> ApiResult<()> {
        let describe_failure =
            || ApiError::no_quorum(format!("a cell of site {:?} has no quorum", self.site));
        self.quorum_status
            .has_quorum()
            .then_some(())
            .ok_or_else(describe_failure)
    }

    async fn try_combine_days(
        &mut self,
        registry: &Arc<Registry>,
        request: &TotalsRequest,
        mut parts: Vec<PartTotal>,
    ) -> ApiResult<Option<Vec<Total>>> {
        self.require_quorum()?;
        let integrator =
            SiteIntegrator::new_checked(registry, self.site, request).map_err(reject_request)?;
        let missing_requests = integrator.list_missing_requests(&mut parts);
        if parts.is_empty() || !integrator.can_combine_parts() {
            return Ok(
                (self.try_integrate_rows(registry, request).await?).map(|totals| totals.periods)
            );
        }
        self.view.record_rollup_days(parts.len());
        for missing in &missing_requests {
            let Some(totals) = self.try_integrate_rows(registry, missing).await? else {
                return Ok(None);
            };
            parts.extend(totals.list_parts());
        }
        parts.sort_by_key(|part| part.total.from_ms);
        for (index, seam) in integrator.list_cut_exceptions(&parts) {
            let Some(totals) = self.try_integrate_rows(registry, &seam).await? else {
                return Ok(None);
            };
            let part = &mut parts[index];
            part.continued_exception_count = totals.count_exceptions_at(part.total.from_ms);
        }
        Ok(Some(integrator.combine_parts(&parts)))
    }

    async fn try_integrate_rows(
        &mut self,
        registry: &Arc<Registry>,
        request: &TotalsRequest,
    ) -> ApiResult<Option<SiteTotals>> {
        let (mut margins, mut detail) = (ExtraMargins::default(), RowDetail::Values);
        'integration: loop {
            let mut integrator = SiteIntegrator::new_checked(registry, self.site, request)
                .map_err(reject_request)?;
            let ranges = integrator
                .list_ranges()
                .into_iter()
                .map(|it| margins.widen_range(it));
            let mut pages =
                (self.view).read_site_ranges(registry, self.site, ranges.collect(), detail)?;
            while let Some(page) = pages.read_page(self.quorum_status).await? {
                if !page.has_same_records(registry) {
                    return Ok(None);
                }
                // The follower takes the first quorum, whatever its clocks. A read from the stations waits for right ones.
                let end_ms = page.series.iter().map(|series| series.to_ms).max();
                let expected_ms = get_wall_time_ms().saturating_sub(
                    MAX_REPLICA_LAG_MS + 2 * registry.parameters().clock_tolerance_ms,
                );
                if detail == RowDetail::Values
                    && page.has_quorum
                    && Some(page.as_of_ms) < end_ms.min(Some(expected_ms))
                {
                    detail = RowDetail::AllRows;
                    continue 'integration;
                }
                page.check_as_of_time().map_err(ApiError::no_quorum)?;
                for series in &page.series {
                    let device = (self.site.as_str(), series.sensor);
                    (self.view).check_site_readings(registry, device, &series.readings)?;
                }
                let add_series = |series: &Series| {
                    integrator.add_page(series.get_range(), page.as_of_ms, &series.readings)
                };
                block_in_place(|| page.series.iter().try_for_each(add_series))
                    .map_err(ApiError::internal)?;
            }
            self.require_quorum()?;
            let totals = integrator.finish().map_err(reject_request)?;
            if !margins.grow(&totals, get_wall_time_ms()) {
                return Ok(Some(totals));
            }
        }
    }
}
