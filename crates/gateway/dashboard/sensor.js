// The sensor panel: range controls, plot, latest readings and downloads.

import { VERDICTS, buildUrl, downloadFile, fetchJson } from "./api.js";
import * as dom from "./dom.js";
import { PlotView } from "./plot.js";
import { formatRoute, getRoute, setRoute } from "./route.js";

/**
 * @import {Plot, Point, Sensor} from "./api.js"
 * @import {Route} from "./route.js"
 */

const DAY_MS = 86_400_000;
/** @type {Map<string, number>} */
const RANGES_MS = new Map([
  ["1 h", DAY_MS / 24],
  ["1 d", DAY_MS],
  ["30 d", 30 * DAY_MS],
  ["1 y", 365 * DAY_MS],
]);
const DEFAULT_RANGE = "1 d";

/** @param {Route} route */
function getRangeMs(route) {
  return RANGES_MS.get(route.range ?? DEFAULT_RANGE) ?? DAY_MS;
}

/** @param {Route} route */
function getSelection(route) {
  return {
    sensor: route.sensor,
    from: route.from ?? new Date(Date.now() - getRangeMs(route)).toISOString(),
    to: route.to,
  };
}

/** @param {Point} point @returns {Route} */
function getReadingRoute(point) {
  return { ...getRoute(), index: String(point.index), timestamp: new Date(point.timestamp_ms).toISOString() };
}

export class SensorPanel {
  /** @type {AbortController | undefined} */ #request;
  #renderedKey = "";
  #variable = /** @type {HTMLSelectElement} */ (dom.getElement("variable"));
  #plot = new PlotView({
    onSelect: (point) => setRoute(getReadingRoute(point)),
    onZoom: (fromMs, toMs) =>
      setRoute({ ...getRoute(), from: new Date(fromMs).toISOString(), to: new Date(toMs).toISOString() }),
  });

  constructor() {
    this.#variable.addEventListener("change", () => setRoute({ ...getRoute(), variable: this.#variable.value }));
    const button = /** @type {HTMLButtonElement} */ (dom.getElement("download-exhibit"));
    button.addEventListener("click", async () => {
      const route = getRoute();
      button.disabled = true;
      try {
        await downloadFile("exhibit", getSelection(route), `exhibit-${route.sensor}.zip`);
      } catch (error) {
        dom.setAlert("sensor-alert", `The exhibit could not be made: ${dom.describeError(error)}`);
      }
      button.disabled = false;
    });
  }

  /** Loads the panel unless it already shows the selection of `route`. @param {Route} route */
  async show(route) {
    dom.getElement("sensor").hidden = !route.sensor;
    dom.getElement("introduction").hidden = Boolean(route.sensor);
    const key = formatRoute({ ...route, index: undefined, timestamp: undefined });
    if (key === this.#renderedKey || !route.sensor) return;
    this.#renderedKey = key;
    dom.getElement("sensor-title").textContent = route.sensor;
    this.#clear("Loading…");
    await this.reload(route);
  }

  /** Reloads a short range that ends at the present. @param {Route} route */
  async refreshLiveRange(route) {
    const isBusy = this.#request || this.#plot.isDragging() || document.activeElement === this.#variable;
    if (!isBusy && !route.from && getRangeMs(route) <= DAY_MS) await this.reload(route);
  }

  /** @param {Route} route */
  async reload(route) {
    if (!route.sensor) return;
    this.#request?.abort();
    const request = (this.#request = new AbortController());
    try {
      /** @type {[Sensor, Plot]} */
      const [sensor, plot] = await Promise.all([
        fetchJson(`sensors/${encodeURIComponent(route.sensor)}`, {}, request.signal),
        fetchJson("plot", { ...getSelection(route), variable: route.variable }, request.signal),
      ]);
      this.#renderControls(route, sensor, plot);
      this.#renderReadings(plot);
    } catch (error) {
      if (request.signal.aborted) return;
      this.#clear("");
      dom.setAlert("sensor-alert", dom.describeError(error));
    }
    this.#request = undefined;
  }

  /** @param {string} message */
  #clear(message) {
    this.#plot.showMessage(message);
    dom.setAlert("sensor-alert", "");
    for (const id of ["plot-legend", "latest"]) dom.getElement(id).replaceChildren();
  }

  /** @param {Route} route @param {Sensor} sensor @param {Plot} plot */
  #renderControls(route, sensor, plot) {
    const declaration =
      plot.compromised_at_ms === null ? "" : ` · compromised since ${dom.formatTime(plot.compromised_at_ms)}`;
    dom.getElement("sensor-description").textContent =
      `Site ${sensor.site} · cell ${sensor.cell} · one sample every ${sensor.sample_period_ms / 1000} s${declaration}`;
    this.#variable.replaceChildren(
      ...sensor.variables.map(({ name }) => new Option(name, name, false, name === plot.variable.name)),
    );
    this.#variable.hidden = sensor.variables.length < 2;
    const links = [...RANGES_MS.keys()].map((range) => {
      const href = formatRoute({ sensor: route.sensor, variable: route.variable, range });
      const isCurrent = !route.from && range === (route.range ?? DEFAULT_RANGE);
      return dom.createElement("a", { class: "button", href, "aria-current": String(isCurrent) }, range);
    });
    dom.getElement("ranges").replaceChildren(...links);
    dom.getElement("download-csv").setAttribute("href", buildUrl("readings", getSelection(route)));
    const warning =
      "Too few of this sensor's notaries answer. Every reading is pending, and some may be absent from the plot.";
    dom.setAlert("sensor-alert", plot.has_quorum ? "" : warning);
  }

  /** @param {Plot} plot */
  #renderReadings(plot) {
    this.#plot.render(plot);
    const entries = VERDICTS.map((verdict) =>
      dom.createLegendEntry(verdict, `${dom.formatCount(plot.verdict_counts[verdict])} ${verdict}`),
    );
    if (plot.gaps.length > 0) entries.push(dom.createLegendEntry("square gap", "gap: no readings"));
    if (plot.missing_count > 0)
      entries.push(dom.createElement("span", {}, `${dom.formatCount(plot.missing_count)} without a value`));
    dom.getElement("plot-legend").replaceChildren(...entries);
    const rows = plot.latest.map((point) => [
      dom.createElement("a", { href: formatRoute(getReadingRoute(point)) }, String(point.index)),
      dom.createTime(point.timestamp_ms),
      point.value ?? "missing",
      dom.createBadge(point.verdict),
    ]);
    dom.getElement("latest").replaceChildren(dom.createTable(["Index", "Taken (UTC)", "Value", "Verdict"], rows));
  }
}
