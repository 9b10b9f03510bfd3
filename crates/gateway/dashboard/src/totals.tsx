// The volumes that passed the selected sites.

import { useContext } from "preact/hooks";
import { fetchTotals } from "./api";
import { Loaded, Table, Time } from "./components";
import { formatRange, type Range } from "./range";
import { useResource } from "./resource";
import { changeRoute, type Route } from "./route";
import { Zone } from "./time";

const UNITS = ["m3", "l", "ML", "ft3", "gal", "Mgal", "acre-ft"];

interface TotalsProperties {
  route: Route;
  hasQuorum: boolean;
  variable: string;
  getPresentRange: () => Range;
}

function TotalsTable({ route, variable, getPresentRange }: TotalsProperties) {
  const parameters = {
    site: route.site,
    variable,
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
            row.total === null ? "none" : `${row.total} ${row.unit}`,
            // Rounded down, so that 100% means no gap.
            <span class="wrap">{`${Math.floor(row.coverage * 1000) / 10}%${row.overlaps && `; overlap of ${row.overlaps}`}`}</span>,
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
  const { unit, interval } = properties.route;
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
        <span class="muted">Of a flow rate, from verified readings only. The exhibit includes them.</span>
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
