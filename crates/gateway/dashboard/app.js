// Connects the panels and polls the gateway while the page is visible.

import { fetchJson } from "./api.js";
import { renderDeclarations } from "./declarations.js";
import { describeError, setAlert } from "./dom.js";
import { MapView } from "./map.js";
import { showReading } from "./reading.js";
import { getRoute, setRoute } from "./route.js";
import { initializeSearch } from "./search.js";
import { SensorPanel } from "./sensor.js";

/** @import {DeclarationList} from "./api.js" */

/** Added to the gateway's 2 s registry cache, this stays below the 5 s in which a declaration must show. */
const DECLARATION_INTERVAL_MS = 2000;
const LIVE_RANGE_INTERVAL_MS = 5000;
const MAP_INTERVAL_MS = 15_000;

const map = new MapView((sensor) => setRoute({ sensor, range: getRoute().range }));
const sensorPanel = new SensorPanel();
/** The last response, serialized. Empty before the first one. */
let declarationState = "";

async function showRoute() {
  const route = getRoute();
  map.selectSensor(route.sensor);
  await Promise.all([sensorPanel.show(route), showReading()]);
}

async function refreshMap() {
  map.setBasin(await fetchJson("map"));
}

/** Reloads every panel if a declaration changed or a quorum was lost or regained. */
async function refreshDeclarations() {
  /** @type {DeclarationList} */
  const { has_quorum, items } = await fetchJson("declarations");
  const warning =
    "Some cells have no reachable quorum. Their readings are pending, and the declaration log may be incomplete.";
  setAlert("alert", has_quorum ? "" : warning);
  const previousState = declarationState;
  declarationState = JSON.stringify([has_quorum, items]);
  if (declarationState === previousState) return;
  renderDeclarations(items);
  map.setDeclaredSensors(new Set(items.filter((item) => !item.withdrawal).flatMap((item) => item.sensors)));
  if (previousState) await Promise.all([sensorPanel.reload(getRoute()), showReading(), refreshMap()]);
}

/** @param {() => Promise<unknown>} refresh @param {number} intervalMs */
async function pollForever(refresh, intervalMs) {
  for (;;) {
    const isVisible = !document.hidden;
    if (isVisible) {
      await refresh().catch((error) => setAlert("alert", `This page is out of date: ${describeError(error)}`));
    }
    await new Promise((resolve) => setTimeout(resolve, isVisible ? intervalMs : 500));
  }
}

initializeSearch();
addEventListener("hashchange", showRoute);
void showRoute();
void pollForever(refreshMap, MAP_INTERVAL_MS);
void pollForever(refreshDeclarations, DECLARATION_INTERVAL_MS);
void pollForever(() => Promise.all([sensorPanel.refreshLiveRange(getRoute()), showReading()]), LIVE_RANGE_INTERVAL_MS);
