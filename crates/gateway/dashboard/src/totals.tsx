// The volumes that passed the selected sites.

import { useContext } from "preact/hooks";
import { fetchTotals, type Total } from "./api";
import { formatCount, Loaded, Table, Time } from "./components";
import { formatRange, type Range } from "./range";
import { useResource } from "./resource";
import { changeRoute, type Route } from "./route";
import { formatDuration, Zone } from "./time";

const UNITS = ["m3", "l", "ML", "ft3", "gal", "Mgal", "acre-ft"];

interface TotalsProperties {
  route: Route;
  hasQuorum: boolean;
  variable: string;
  getPresentRange: () => Range;
}

function formatTotal({ total, total_without_annotations: rawTotal, unit }: Total): string {
  const formatVolume = (volume: string | null) => (volume === null ? "none" : `${volume} ${unit}`);
  return formatVolume(total) + (total === rawTotal ? "" : ` (${formatVolume(rawTotal)} without annotations)`);
}

function formatCoverage(row: Total): string {
  const parts = [
    // Rounded down, so that 100% means no gap.
    `${Math.floor(row.coverage * 1000) / 10}%`,
    row.overlaps && `overlap of ${row.overlaps}`,
    row.excluded_ms && `${formatDuration(row.excluded_ms)} excluded`,
    row.outside_rating_ms && `${formatDuration(row.outside_rating_ms)} outside the rating`,
    row.decreases && formatCount(row.decreases, "unexplained decrease"),
  ];
  return parts.filter(Boolean).join("; ");
}

function TotalsTable({ route, variable, getPresentRange }: TotalsProperties) {
  const parameters = {
    site: route.site,
    variable,
    kind: route.kind,
    unit: route.unit,
    interval: route.interval,
    time_zone: useContext(Zone),
  };
  const resource = useResource([parameters, route.range, route.from, route.to], (signal) =>
    fetchTotals({ ...parameters, ...formatRange(getPresentRange()) }, signal),
  );
  return (
    <Loaded resource={resource}>
      {(totals) => (
        <Table
          label="Totals"
          columns={["Site", "Total", "Coverage", "Period"]}
          rows={totals.map((row) => [
            <span class="wrap">{row.site}</span>,
            <span class="wrap">{formatTotal(row)}</span>,
            <span class="wrap">{formatCoverage(row)}</span>,
            <span class="wrap">
              <Time time={row.from} /> to <Time time={row.to} />
            </span>,
          ])}
        />
      )}
    </Loaded>
  );
}

export function Totals(properties: TotalsProperties) {
  const { kind, unit, interval } = properties.route;
  return (
    <div id="totals">
      <h3>Totals</h3>
      <div class="toolbar">
        <select
          aria-label="Unit of the totals"
          value={unit ?? ""}
          onChange={(event) => changeRoute({ unit: event.currentTarget.value || undefined })}
        >
          <option value="">No totals</option>
          {UNITS.map((name) => (
            <option>{name}</option>
          ))}
        </select>
        <select
          aria-label="Period of the totals"
          value={interval ?? ""}
          onChange={(event) => changeRoute({ interval: event.currentTarget.value || undefined })}
        >
          <option value="">Whole range</option>
          <option value="day">By day</option>
          <option value="month">By month</option>
        </select>
        <select
          aria-label="Kind of the totals"
          value={kind ?? ""}
          onChange={(event) => changeRoute({ kind: event.currentTarget.value || undefined })}
        >
          <option value="">Of a flow rate</option>
          <option value="counter">Of a counter</option>
        </select>
        <span class="muted">From verified readings only. The exhibit includes them.</span>
      </div>
      {unit &&
        (properties.hasQuorum ? (
          <TotalsTable {...properties} />
        ) : (
          <p class="notice">A cell has no quorum, so there is no total.</p>
        ))}
    </div>
  );
}
