// The page of one sensor, of one site across its devices, or of several sites on one time axis.

import { useContext, useMemo } from "preact/hooks";
import { fetchJson, VERDICTS, type Plot, type Point, type QueryParameters, type Sensor, type Site } from "./api";
import { describeState, getEpoch, getState, hasSensorQuorum, useBasin } from "./basin";
import { Chart, selectReading, type Trace } from "./chart";
import {
  Badge,
  CellLink,
  DeviceLink,
  Download,
  formatCount,
  InlineList,
  Loaded,
  PanelHeading,
  Table,
  Time,
} from "./components";
import { EvidencePanel, formatQualifier, formatValue } from "./evidence";
import { formatRange, getRange, RangeControls, useRangeDraft, type Range } from "./range";
import { useResource } from "./resource";
import { changeRoute, formatChange, formatLink, getRoute, type Route } from "./route";
import { Search } from "./search";
import { TheftWarning } from "./theft";
import { formatDuration, Zone } from "./time";
import { getDefaultKind, Totals } from "./totals";

const MAX_SITE_COUNT = 8;

/** `site` is the site under which the line appears, and is absent on the sensor's own page. */
function DeviceLine({ sensor, site }: { sensor: Sensor; site?: string }) {
  const basin = useBasin();
  const device = basin.devices.find(({ kind, id }) => kind === "sensor" && id === sensor.id);
  const renderSite = (site: string) => <a href={formatLink({ site: [site] })}>{site}</a>;
  const formerSites = [...new Set(sensor.spans.map(({ site }) => site))].filter((site) => site !== sensor.site);
  return (
    <p class="muted">
      {site && [<DeviceLink kind="sensor" id={sensor.id} />, " "]}
      {site !== sensor.site && [site ? "has moved to " : "At ", renderSite(sensor.site), " "]}
      {device && <Badge style={getState(basin, device)}>{describeState(basin, device)}</Badge>} Samples every{" "}
      {formatDuration(sensor.sample_period_ms)}, installed{" "}
      <Time time={Math.floor(Date.parse(sensor.installed_at) / 1000) * 1000} />, in <CellLink id={sensor.cell} />
      {!site && formerSites.length > 0 && [", earlier at ", <InlineList items={formerSites} render={renderSite} />]}
      {sensor.successor && [", replaced by ", <DeviceLink kind="sensor" id={sensor.successor} />]}
    </p>
  );
}

/** Says who has signed each rating and annotation of the plotted range, and why. */
function SeriesRecords({ traces }: { traces: Trace[] }) {
  const records = new Map(traces.flatMap(({ plot }) => plot.records.map((record) => [record.id, record])));
  if (records.size === 0) return null;
  return (
    <ul id="series-records" class="log scroll" tabIndex={0} aria-label="Ratings and annotations">
      {[...records.values()].map(({ id, kind, value, variable, from, to, reason, signed_at, signed_by }) => (
        <li key={id}>
          <strong>{[kind.replaceAll("_", " "), value].join(" ").trim()}</strong> for {variable} from{" "}
          <Time time={from} />
          {to && [" to ", <Time time={to} />]}
          <p>{reason}</p>
          <p class="muted">
            Signed <Time time={signed_at} /> by {signed_by ?? "an unknown key"}. Id <code>{id}</code>
          </p>
        </li>
      ))}
    </ul>
  );
}

/** Says how the plotted values differ from what the sensors measured. */
function Adjustments({ traces, sensors }: { traces: Trace[]; sensors: Sensor[] }) {
  const ratings = [...new Set(traces.flatMap(({ plot }) => plot.ratings))];
  const spans = sensors
    .flatMap((sensor) => sensor.spans)
    .filter((span) => span.ratings.some((id) => ratings.includes(id)));
  const counts = Map.groupBy(
    traces.flatMap(({ plot }) => Object.entries(plot.qualifier_counts)),
    ([text]) => text,
  );
  const formatEntry = ([text, entries]: [string, [string, number][]]) =>
    `${text.replaceAll(";", "; ")} (${formatCount(
      entries.reduce((sum, [, count]) => sum + count, 0),
      "reading",
    )})`;
  return (
    <div class="adjustments">
      {ratings.length > 0 && (
        <p>
          Derived {spans.length > 0 && `from ${[...new Set(spans.map((span) => span.derived_from))].join(", ")} `}with{" "}
          {formatCount(ratings.length, "rating")}: <InlineList items={ratings} render={(id) => <code>{id}</code>} />
        </p>
      )}
      {counts.size > 0 && (
        <p class="notice">
          The plot shows corrected values. Qualifiers: <InlineList items={[...counts]} render={formatEntry} />
        </p>
      )}
    </div>
  );
}

function PlotSummary({ traces }: { traces: Trace[] }) {
  const sumPlots = (getCount: (plot: Plot) => number) => traces.reduce((sum, { plot }) => sum + getCount(plot), 0);
  const latest = traces.flatMap(({ sensor, plot }) => plot.latest.map((point) => ({ sensor, point })));
  latest.sort((left, right) => right.point.timestamp_ms - left.point.timestamp_ms);
  return (
    <>
      <p class="legend">
        {VERDICTS.map((verdict) => (
          <span>
            <span class={`marker ${verdict}`} />
            {formatCount(sumPlots((plot) => plot.verdict_counts[verdict]))} {verdict}{" "}
          </span>
        ))}
        <span>
          <span class="marker square gap" />
          no certified reading
        </span>
        <span>{formatCount(sumPlots((plot) => plot.missing_count))} without a value</span>
      </p>
      <details>
        <summary>Latest readings in this range</summary>
        <Table
          label="Latest readings"
          columns={["Taken", "Sensor", "Value", "Verdict", "Qualifier"]}
          rows={latest.map(({ sensor, point }) => [
            <a href={formatChange(selectReading(sensor.id, point))}>
              <Time time={point.timestamp_ms} />
            </a>,
            sensor.id,
            <span class="wrap">{formatValue(point)}</span>,
            <Badge style={point.verdict} />,
            <span class="wrap">{formatQualifier(point)}</span>,
          ])}
        />
      </details>
    </>
  );
}

/** Returns `plot` as the gateway answers without a quorum. A response can be older than the loss of it. */
function markPending(plot: Plot): Plot {
  const markPoint = (point: Point): Point => ({ ...point, verdict: "pending" });
  const pending = Object.values(plot.verdict_counts).reduce((sum, count) => sum + count, 0);
  return {
    ...plot,
    has_quorum: false,
    verdict_counts: { verified: 0, pending, tainted: 0, unverifiable: 0 },
    points: plot.points.map(markPoint),
    latest: plot.latest.map(markPoint),
  };
}

/** Returns the traces of one chart per unit. An amendment can change the unit within a trace. */
function groupByUnit(traces: Trace[]): Trace[][] {
  const parts = traces.flatMap(({ sensor, plot }) => {
    const units = new Set(plot.points.length > 0 ? plot.points.map(({ unit }) => unit) : [plot.variable.unit]);
    return [...units].map((unit) => ({
      sensor,
      plot: {
        ...plot,
        variable: { ...plot.variable, unit },
        points: plot.points.filter((point) => point.unit === unit),
        // A point in another unit breaks this unit's line.
        gaps: plot.gaps.concat(
          plot.points
            .filter((point) => point.unit !== unit)
            .map(({ timestamp_ms: time }) => ({ from_ms: time, to_ms: time })),
        ),
      },
    }));
  });
  return [...Map.groupBy(parts, ({ plot }) => plot.variable.unit).values()];
}

function listSpans(sensor: Sensor, sites?: string[]): Sensor["spans"] {
  return sensor.spans.filter(({ site }) => sites?.includes(site) ?? true);
}

interface PlotProperties {
  /** On a site's page, only the readings that were taken there are plotted. */
  site?: string;
  sensors: Sensor[];
  variable: string;
  route: Route;
  getPresentRange: () => Range;
}

function DevicePlot({ site, sensors, variable, route, getPresentRange }: PlotProperties) {
  const measuring = sensors.filter((sensor) =>
    listSpans(sensor, site === undefined ? undefined : [site]).some((span) => span.variable === variable),
  );
  const key = [measuring.map(({ id }) => id), variable, route.range, route.from, route.to, route.site];
  const resource = useResource(key, async (signal) => {
    const range = getPresentRange();
    const loadTrace = async (sensor: Sensor) => ({
      sensor,
      plot: await fetchJson<Plot>("plot", { sensor: sensor.id, site, variable, ...formatRange(range) }, signal),
    });
    return { range, traces: await Promise.all(measuring.map(loadTrace)) };
  });
  const basin = useBasin();
  const markTrace = ({ sensor, plot }: Trace) => ({
    sensor,
    plot: hasSensorQuorum(basin, sensor) ? plot : markPending(plot),
  });
  const traces = useMemo(() => resource.data?.traces.map(markTrace) ?? [], [resource.data, getEpoch(basin)]);
  const charts = useMemo(() => groupByUnit(traces), [traces]);
  if (measuring.length === 0) return <p class="notice">Nothing here measures {variable}.</p>;
  return (
    <Loaded resource={resource}>
      {({ range }) => (
        <div class="plot">
          <p class="notice" hidden={traces.every(({ plot }) => plot.has_quorum)}>
            The cell has no quorum, so these readings are pending and some may be absent.
          </p>
          {charts.map((group) => (
            <Chart traces={group} allTraces={traces} range={range} route={route} />
          ))}
          <Adjustments traces={traces} sensors={measuring} />
          <SeriesRecords traces={traces} />
          <PlotSummary traces={traces} />
        </div>
      )}
    </Loaded>
  );
}

function SeriesView({ route, sensors }: { route: Route; sensors: Sensor[] }) {
  const zone = useContext(Zone);
  const sites = route.site ?? [];
  // The present variables come first.
  const spans = sensors.flatMap((sensor) => listSpans(sensor, route.site));
  spans.sort((left, right) => Number(left.to_ms !== null) - Number(right.to_ms !== null));
  const variables = [...new Set(spans.map(({ variable }) => variable))];
  const variable = route.variable ?? variables[0];
  const getPresentRange = () =>
    getRange(getRoute(), Math.min(...sensors.map((sensor) => Date.parse(sensor.installed_at))));
  const shownRange = getPresentRange();
  const draft = useRangeDraft(route, shownRange);
  const basin = useBasin();
  const hasQuorum = sensors.every((sensor) => hasSensorQuorum(basin, sensor));
  const describeFile =
    (title: string, extension: string, parameters: QueryParameters) => (): [QueryParameters, string] => {
      const error = draft.applyTexts();
      if (error) throw new Error(error);
      const { from, to } = formatRange(draft.isEdited ? getPresentRange() : shownRange);
      const name = [route.sensor ?? sites.join("+"), title, from, to].join("_").replaceAll(".000Z", "Z");
      const selection = { sensor: route.sensor, site: route.site, from, to, ...parameters };
      return [selection, `${name.replace(/[^\p{L}\p{N}_+.-]+/gu, "")}.${extension}`];
    };
  const selectionKey = JSON.stringify([{ ...route, map: undefined }, draft.isEdited && draft.texts]);
  const kind = route.kind ?? getDefaultKind(spans.find((span) => span.variable === variable)?.unit);
  const totalOptions =
    route.site && route.unit ? { total: variable, kind, unit: route.unit, interval: route.interval } : {};
  return (
    <>
      <div class="toolbar">
        <select
          aria-label="Variable"
          value={variable}
          onChange={(event) => changeRoute({ variable: event.currentTarget.value })}
        >
          {[...new Set([...variables, variable])].map((name) => (
            <option value={name}>
              {name}
              {spans.some((span) => span.variable === name && span.derived_from !== null) && " (derived)"}
            </option>
          ))}
        </select>
        <Download
          label="Download CSV"
          path="readings"
          selectionKey={selectionKey}
          describe={describeFile(variable, "csv", { variable })}
        />
        <Download
          label="Download exhibit"
          path="exhibit"
          selectionKey={selectionKey}
          describe={describeFile("exhibit", "zip", { ...totalOptions, time_zone: zone })}
        />
      </div>
      <RangeControls route={route} range={shownRange} draft={draft} />
      {(route.site ?? [undefined]).map((site) => {
        const devices = sensors.filter((sensor) => site === undefined || listSpans(sensor, [site]).length > 0);
        return (
          <div key={site}>
            {sites.length > 1 && (
              <h3>
                {site} <a href={formatChange({ site: sites.filter((other) => other !== site) })}>remove</a>
              </h3>
            )}
            {devices.map((sensor) => (
              <>
                <DeviceLine sensor={sensor} site={site} />
                <TheftWarning sensor={sensor.id} />
              </>
            ))}
            <DevicePlot
              site={site}
              sensors={devices}
              variable={variable}
              route={route}
              getPresentRange={getPresentRange}
            />
          </div>
        );
      })}
      <p class="muted">Select a point to see its evidence. Drag or pinch to zoom. Downloads cover the range above.</p>
      {route.site && sites.length < MAX_SITE_COUNT && (
        <Search
          label="Compare with another site"
          onlySites
          getLink={({ site }) => formatChange({ site: [...new Set([...sites, ...site!])] })}
        />
      )}
      {route.site && (
        <Totals
          hasQuorum={hasQuorum}
          route={{ ...route, kind }}
          variable={variable}
          getPresentRange={getPresentRange}
        />
      )}
    </>
  );
}

export function SeriesPanel({ route }: { route: Route }) {
  const basin = useBasin();
  const resource = useResource([route.sensor, route.site], async (signal) => {
    const sites = route.site && (await fetchJson<{ items: Site[] }>("sites", { site: route.site }, signal));
    const ids = sites ? [...new Set(sites.items.flatMap((site) => site.sensors))] : [route.sensor!];
    const sensors = await Promise.all(
      ids.map((id) => fetchJson<Sensor>(`sensors/${encodeURIComponent(id)}`, {}, signal)),
    );
    return sensors.sort((left, right) => left.installed_at.localeCompare(right.installed_at));
  });
  const device = route.device ?? route.sensor;
  return (
    <>
      <section id="series">
        <PanelHeading subject={route.site?.join(", ") ?? route.sensor!}>
          <small>{route.site ? resource.data && formatCount(resource.data.length, "device") : "sensor"}</small>
        </PanelHeading>
        {resource.data ? (
          <SeriesView route={route} sensors={resource.data} />
        ) : (
          <Loaded resource={resource}>{() => null}</Loaded>
        )}
      </section>
      {device && route.index && (
        <EvidencePanel
          selection={{ sensor: device, index: route.index, timestamp: route.timestamp }}
          hasQuorum={(resource.data ?? []).every((sensor) => sensor.id !== device || hasSensorQuorum(basin, sensor))}
        />
      )}
    </>
  );
}
