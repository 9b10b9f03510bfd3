// The deployment's state with its causes, and the pages of a station, a cell and the silent sensors.

import { fetchJson, type CellHealth, type SilentSensor, type StationHealth } from "./api";
import { getState, hasQuorum, useBasin, type Basin } from "./basin";
import {
  Badge,
  CellLink,
  DeviceLink,
  Download,
  Facts,
  formatCount,
  InlineList,
  Loaded,
  PanelHeading,
  Table,
  Time,
} from "./components";
import { useResource, type Resource } from "./resource";
import { formatChange, formatLink, type Route } from "./route";
import { formatDuration } from "./time";

const MAX_SILENT_ROWS = 500;
/** From this share of silent sensors on, the page is not green although the stations are healthy. */
const ALARMING_SILENT_SHARE = 0.1;
const SILENT_COLUMNS = { sensor: "Sensor", site: "Site", latitude: "Position", last_reading: "Last reading" } as const;
const STATE_SENTENCES = {
  healthy: "Every station answers, and every cell has a quorum.",
  degraded: "Every cell has a quorum, but something needs attention.",
  unavailable: "A cell has no quorum. Its readings are pending, and its sensors keep new ones until it is back.",
};
const STATION_STATES = {
  serving: <Badge style="healthy">serving</Badge>,
  catching_up: <Badge style="warning">catching up</Badge>,
  without_quorum: <Badge style="warning">running, without a quorum</Badge>,
  unknown: <Badge style="unknown">unreachable</Badge>,
};

function ProblemSubject({ subject }: { subject: string }) {
  const { map } = useBasin();
  const cell = /^cell-(\d+)$/.exec(subject)?.[1];
  if (map.station_health.some(({ id }) => id === subject)) return <DeviceLink kind="station" id={subject} />;
  if (map.cell_declarations.some(({ id }) => id === subject)) return <DeviceLink kind="sensor" id={subject} />;
  return cell ? <CellLink id={cell} /> : <>{subject}</>;
}

/** Returns the style, the label and the sentence of the page's top line. */
function summarizeHealth({ map }: Basin, { isOutOfDate, error }: Resource<Basin>): string[] {
  const cause = error ?? "the gateway does not answer";
  if (isOutOfDate) return ["unknown", "out of date", `This page shows old data, because ${cause}.`];
  const sensorCount = map.sensor_count - map.unknown_sensor_count;
  const isLimitedHealthy = map.is_limited && map.state === "healthy";
  const sentence = isLimitedHealthy ? "Every cell of your sites has a quorum." : STATE_SENTENCES[map.state];
  if (map.silent_sensor_count <= ALARMING_SILENT_SHARE * sensorCount) return [map.state, map.state, sentence];
  const share = `${formatCount(map.silent_sensor_count)} of ${formatCount(sensorCount, "sensor")}`;
  if (map.state !== "healthy")
    return [map.state, map.state, `${STATE_SENTENCES[map.state]} Also, no readings arrive from ${share}.`];
  const prefix = map.is_limited ? "Every cell of your sites has a quorum" : "The stations are healthy";
  return ["degraded", "sensors silent", `${prefix}, but no readings arrive from ${share}.`];
}

export function HealthSummary({ resource }: { resource: Resource<Basin> }) {
  const basin = useBasin();
  const { map } = basin;
  const [style, label, sentence] = summarizeHealth(basin, resource);
  return (
    <section id="health" class={style}>
      <h2 aria-live="polite">
        <Badge style={style}>{label}</Badge> {sentence}
      </h2>
      <ul class="data" hidden={map.problems.length === 0}>
        {map.problems.map(({ description, subjects }) => (
          <li key={description}>
            {description}: <InlineList items={subjects} render={(subject) => <ProblemSubject subject={subject} />} />
          </li>
        ))}
      </ul>
      <p class="muted">
        <a href={formatLink({ list: "silent" })}>{formatCount(map.silent_sensor_count, "silent sensor")}</a>
        {map.unknown_sensor_count > 0 &&
          `, not counting ${formatCount(map.unknown_sensor_count, "sensor")} of cells that do not answer`}{" "}
        · as of <Time time={Math.floor(Date.parse(map.as_of) / 1000) * 1000} />
      </p>
      {map.is_limited && <p class="muted">This page shows only the sites of your token.</p>}
      {map.unserved_cell_count > 0 && (
        <p class="notice">
          This page covers only <InlineList items={map.cell_health} render={({ id }) => <CellLink id={id} />} />
          and omits the sensors, stations and declarations of {formatCount(map.unserved_cell_count, "other cell")}.
        </p>
      )}
    </section>
  );
}

function Problems({ subject }: { subject: string }) {
  const problems = useBasin().map.problems.filter(({ subjects }) => subjects.includes(subject));
  return (
    <>
      {problems.map(({ description }) => (
        <p class="notice">Listed under: {description}</p>
      ))}
    </>
  );
}

function StationState({ station }: { station?: StationHealth }) {
  const basin = useBasin();
  const device = basin.devices.find(({ kind, id }) => kind === "station" && id === station?.id);
  return (
    <>
      {station && STATION_STATES[station.state]}{" "}
      {device && getState(basin, device) === "declared" && <Badge style="declared">declared captured</Badge>}
    </>
  );
}

function describeQuorum(cell: CellHealth): string {
  // A limited token gets no stations.
  if (cell.stations.length === 0) return hasQuorum(cell) ? "reached" : "too few stations serve";
  return `${cell.serving_count} of ${cell.stations.length} stations serve; a quorum is ${cell.quorum_size}`;
}

function AudibleSensors({ station }: { station: string }) {
  const resource = useResource([station], (signal) =>
    fetchJson<{ items: string[] }>("audible-sensors", { station }, signal),
  );
  const renderSensor = (id: string) => <DeviceLink kind="sensor" id={id} />;
  return (
    <Loaded resource={resource}>
      {({ items }) => (items.length > 0 ? <InlineList items={items} render={renderSensor} /> : "none")}
    </Loaded>
  );
}

export function StationPanel({ id }: { id: string }) {
  const { map, devices } = useBasin();
  const station = map.station_health.find((station) => station.id === id);
  const device = devices.find((device) => device.kind === "station" && device.id === id);
  const cells = map.cell_health.filter((cell) => cell.stations.includes(id));
  const replacements = map.replacements.filter(({ predecessor }) => predecessor === id);
  const renderCell = (cell: CellHealth) => [<CellLink id={cell.id} />, ` (${describeQuorum(cell)})`];
  return (
    <section>
      <PanelHeading subject={id}>
        <StationState station={station} />
      </PanelHeading>
      <Problems subject={id} />
      {replacements.map(({ cell, successor }) => (
        <p>
          Replaced in <CellLink id={cell} /> by <DeviceLink kind="station" id={successor} />.
        </p>
      ))}
      {station && device ? (
        <Facts
          facts={[
            [
              "Notary of",
              cells.length > 0 ? <InlineList items={cells} render={renderCell} /> : "no cell; it only relays",
            ],
            ["Sensors in range", <AudibleSensors station={id} />],
            ["Connection", station.error ?? "answers"],
            ["Position", device.latitude === null ? null : `${device.latitude}°, ${device.longitude}°`],
            ["Clock offset", station.clock_offset_ms === null ? null : formatDuration(station.clock_offset_ms)],
            ["Disk lasts", station.disk_days_left === null ? null : formatCount(station.disk_days_left, "day")],
            ["Undelivered", station.spooled_frames === null ? null : formatCount(station.spooled_frames, "frame")],
            ["Release", station.release],
          ]}
        />
      ) : (
        replacements.length === 0 && <p role="alert">This gateway shows no station in service with this name.</p>
      )}
    </section>
  );
}

export function CellPanel({ id }: { id: string }) {
  const { map, devices } = useBasin();
  const cell = map.cell_health.find((cell) => String(cell.id) === id);
  const sensors = devices.filter((device) => device.kind === "sensor" && device.cell === cell?.id);
  const formatReadings = (count: number | null) => (count === null ? null : formatCount(count, "reading"));
  return (
    <section>
      <PanelHeading subject={`cell-${id}`}>
        {cell &&
          (hasQuorum(cell) ? (
            <Badge style="healthy">has a quorum</Badge>
          ) : (
            <Badge style="unavailable">no quorum</Badge>
          ))}
      </PanelHeading>
      <Problems subject={`cell-${id}`} />
      {cell ? (
        <>
          <Facts
            facts={[
              ["Quorum", describeQuorum(cell)],
              ["Awaiting proof", formatReadings(cell.pending_readings)],
              ["Not yet sealed", formatReadings(cell.unsealed_readings)],
              ["Last seal", cell.last_seal_ms === null ? "none known" : <Time time={cell.last_seal_ms} />],
              ["Sensors", <InlineList items={sensors} render={(sensor) => <DeviceLink {...sensor} />} />],
            ]}
          />
          {!map.is_limited && (
            <Table
              label="Stations of the cell"
              columns={["Station", "State"]}
              rows={cell.stations.map((id) => [
                <DeviceLink kind="station" id={id} />,
                <StationState station={map.station_health.find((station) => station.id === id)} />,
              ])}
            />
          )}
        </>
      ) : (
        <p role="alert">This gateway serves no cell with this number.</p>
      )}
    </section>
  );
}

function sortSilentSensors(items: SilentSensor[], sort: string): SilentSensor[] {
  const column = sort.replace(/^-/, "") as keyof typeof SILENT_COLUMNS;
  const { compare } = new Intl.Collator("en", { numeric: true });
  const sorted = items.toSorted(({ [column]: left }, { [column]: right }) =>
    typeof left === "number" && typeof right === "number" ? left - right : compare(`${left ?? ""}`, `${right ?? ""}`),
  );
  return sort === column ? sorted : sorted.reverse();
}

export function SilentPanel({ route: { sort = "sensor" } }: { route: Route }) {
  const columns = Object.entries(SILENT_COLUMNS).map(([column, label]) => (
    <a href={formatChange({ sort: sort === column ? `-${column}` : column })}>
      {label} {{ [column]: "▲", [`-${column}`]: "▼" }[sort]}
    </a>
  ));
  const resource = useResource(["silent"], (signal) =>
    fetchJson<Record<"items" | "unknown_items", SilentSensor[]>>("silent-sensors", {}, signal),
  );
  const fileName = () => `silent-sensors-${new Date().toISOString().slice(0, 10)}.csv`;
  return (
    <section>
      <PanelHeading subject="Silent sensors" />
      <p class="muted">Their readings are overdue, or none has ever arrived.</p>
      <div class="toolbar">
        <Download label="Download CSV" path="silent-sensors" describe={() => [{ format: "csv" }, fileName()]} />
      </div>
      <Loaded resource={resource}>
        {({ items, unknown_items: unknownItems }) => (
          <>
            {unknownItems.length > 0 && (
              <p class="notice" role="alert">
                {formatCount(unknownItems.length, "further sensor")} may be silent, in cells without a quorum. The file
                has them with the state “unknown”:{" "}
                <InlineList items={unknownItems} render={({ sensor }) => <DeviceLink kind="sensor" id={sensor} />} />
              </p>
            )}
            <p>
              {formatCount(items.length, "sensor")}
              {items.length > MAX_SILENT_ROWS && `; the table has the first ${MAX_SILENT_ROWS}, and the file has all`}.
            </p>
            <Table
              label="Silent sensors"
              columns={columns}
              rows={sortSilentSensors(items, sort)
                .slice(0, MAX_SILENT_ROWS)
                .map(({ sensor, site, latitude, longitude, last_reading }) => [
                  <DeviceLink kind="sensor" id={sensor} />,
                  <a href={formatLink({ site: [site] })}>{site}</a>,
                  latitude === null ? "unknown" : `${latitude.toFixed(5)}°, ${longitude?.toFixed(5)}°`,
                  last_reading ? <Time time={last_reading} /> : "never",
                ])}
            />
          </>
        )}
      </Loaded>
    </section>
  );
}
