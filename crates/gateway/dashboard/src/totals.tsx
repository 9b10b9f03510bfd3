// The volumes that passed the selected sites.

import { useContext } from "preact/hooks";
import { fetchJson, fetchTotals, type Total, type Voided } from "./api";
import { formatCount, Loaded, Table, Time } from "./components";
import { formatRange, type Range } from "./range";
import { useResource } from "./resource";
import { changeRoute, type Route } from "./route";
import { formatDuration, Zone } from "./time";
import { VoidedNotices } from "./voided";

const UNITS = ["m3", "l", "kL", "ML", "ft3", "CCF", "gal", "kgal", "Mgal", "acre-ft", "acre-in"];

/** Returns the kind of total that a variable in `unit` has. */
export function getDefaultKind(unit = ""): string {
  return UNITS.includes(unit) ? "counter" : "rate";
}

interface TotalsProperties {
  route: Route;
  hasQuorum: boolean;
  variable: string;
  getPresentRange: () => Range;
}

function formatTotal(row: Total): string {
  const formatVolume = (volume: string | null) => (volume === null ? "none" : `${volume} ${row.unit}`);
  const maximum = row.total_max === null ? "no upper bound" : `at most ${formatVolume(row.total_max)}`;
  const rawTotal = row.total_without_annotations;
  return [
    row.total !== null && row.gap_ms > 0 && "at least ",
    formatVolume(row.total),
    row.total !== row.total_max && `, ${maximum}`,
    row.total !== row.total_min && `; provisional, and at least ${formatVolume(row.total_min)}`,
    row.total !== rawTotal && ` (${formatVolume(rawTotal)} without annotations)`,
    row.estimated !== null && `; a further ${formatVolume(row.estimated)} estimated`,
  ]
    .filter(Boolean)
    .join("");
}

/** Names the rows of `totals` that have `assumptions`. */
function describeRows(totals: Total[], assumptions: string): string {
  const rows = totals.filter((row) => row.assumptions === assumptions);
  return `${formatCount(rows.length, "row")} of ${[...new Set(rows.map((row) => row.site))].join(", ")}`;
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
  const resource = useResource([parameters, route.range, route.from, route.to], async (signal) => {
    const query = { ...parameters, ...formatRange(getPresentRange()) };
    return { totals: await fetchTotals(query, signal), voided: await fetchJson<Voided>("voided", query, signal) };
  });
  return (
    <Loaded resource={resource}>
      {({ totals, voided }) => (
        <>
          <Table
            label="Totals"
            columns={["Site", "Total", "Coverage", "Exceptions", "Peak flow", "Period"]}
            rows={totals.map((row) => [
              <span class="wrap">{row.site}</span>,
              <span class="wrap">{formatTotal(row)}</span>,
              <span class="wrap">{formatCoverage(row)}</span>,
              String(row.exception_count),
              <span class="wrap">{row.peak_flow === null ? "none" : `${row.peak_flow} ${row.unit}/h`}</span>,
              <span class="wrap">
                <Time time={row.from} /> to <Time time={row.to} />
              </span>,
            ])}
          />
          {[...new Set(totals.map((row) => row.assumptions))].filter(Boolean).map((assumptions, _, all) => (
            <p key={assumptions}>
              {all.length > 1 ? `Assumptions of ${describeRows(totals, assumptions)}` : "Assumptions"}: {assumptions}.
            </p>
          ))}
          <VoidedNotices {...voided} />
        </>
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
          value={kind}
          onChange={(event) => changeRoute({ kind: event.currentTarget.value })}
        >
          <option value="rate">Of a flow rate</option>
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
