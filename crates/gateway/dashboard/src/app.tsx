// The page: the deployment's state, the panel that the route selects, the map and the declaration log.

import { render } from "preact";
import { BasinContext, getEpoch, loadBasin, useBasin } from "./basin";
import { Loaded } from "./components";
import { DeclarationLog } from "./declarations";
import { Glossary } from "./evidence";
import { CellPanel, HealthSummary, SilentPanel, StationPanel } from "./health";
import { BasinMapView } from "./map";
import { Epoch, useResource } from "./resource";
import { changeRoute, formatLink, useRoute, type Route } from "./route";
import { Search } from "./search";
import { SeriesPanel } from "./series";
import "./style.css";
import { isKnownZone, Zone } from "./time";

const MAX_BASIN_INTERVAL_MS = 3000;

function Panel({ route }: { route: Route }) {
  if (route.sensor || route.site) return <SeriesPanel key={route.sensor ?? ""} route={route} />;
  if (route.station) return <StationPanel id={route.station} />;
  if (route.cell) return <CellPanel id={route.cell} />;
  if (route.list === "silent") return <SilentPanel route={route} />;
  return (
    <section>
      <h2>{useBasin().map.is_limited ? "Choose a site or a sensor" : "Choose a site, a sensor or a station"}</h2>
      <p>Use the search box or the map. Every reading has one of four verdicts.</p>
      <Glossary />
    </section>
  );
}

function App() {
  const route = useRoute();
  const resource = useResource([], loadBasin, MAX_BASIN_INTERVAL_MS);
  const basin = resource.data;
  const localZone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const zone = [route.zone, basin?.map.time_zone].find(isKnownZone) ?? "UTC";
  const zones = new Set([zone, basin?.map.time_zone, "UTC", localZone].filter(isKnownZone));
  return (
    <Zone.Provider value={zone}>
      <BasinContext.Provider value={basin}>
        <header>
          <h1>
            <a href={formatLink({})}>pastnet</a>
          </h1>
          {basin && (
            <Search
              label="Search sites, sensors and stations"
              getLink={(subject) => formatLink({ ...subject, map: undefined })}
            />
          )}
          <select
            aria-label="Time zone"
            value={zone}
            onChange={(event) => changeRoute({ zone: event.currentTarget.value })}
          >
            {[...zones].map((name) => (
              <option>{name}</option>
            ))}
          </select>
        </header>
        {basin ? (
          <Epoch.Provider value={getEpoch(basin)}>
            <main class={resource.isOutOfDate ? "out-of-date" : ""}>
              <HealthSummary resource={resource} />
              <div id="panel" class="column">
                <Panel route={route} />
              </div>
              <div id="basin" class="column">
                <BasinMapView route={route} />
                <DeclarationLog />
              </div>
            </main>
          </Epoch.Provider>
        ) : (
          <main>
            <Loaded resource={resource}>{() => null}</Loaded>
          </main>
        )}
        <footer>
          {basin && (
            <span>
              Root fingerprint <code>{basin.map.root_fingerprint}</code>
            </span>
          )}
          <a href="openapi.json">OpenAPI</a>
          <a href="sta/v1.1/">SensorThings</a>
          <a href="assets/LICENSES.txt">Licences</a>
        </footer>
      </BasinContext.Provider>
    </Zone.Provider>
  );
}

render(<App />, document.body);
