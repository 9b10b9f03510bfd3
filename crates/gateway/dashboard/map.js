// A canvas map with pan and zoom. It has no base layer, because that would need an external tile server.

import { createLegendEntry, formatCount, getColor, getElement } from "./dom.js";

/**
 * @import {BasinMap, MapLayer, State} from "./api.js"
 * @typedef {{id: string, isStation: boolean, state: State, x: number, y: number}} Marker
 */

/** In drawing order, so that problems are on top. @type {readonly State[]} */
const STATES = ["retired", "healthy", "unknown", "warning", "declared"];
/** @type {Record<State, [sensor: string, station: string]>} */
const LABELS = {
  retired: ["retired", "retired"],
  healthy: ["reporting", "healthy"],
  unknown: ["unknown", "unreachable"],
  warning: ["silent", "degraded"],
  declared: ["compromised", "captured"],
};
const STATION_ZOOM_FACTOR = 5;
const HIT_RADIUS_PX = 10;
const MARGIN_PX = 34;
const DRAG_THRESHOLD_PX = 4;

/**
 * Projects both layers equirectangularly, in degrees of latitude. Markers without coordinates form a grid below the rest.
 * @param {BasinMap} basin
 */
function projectMarkers(basin) {
  const latitudes = [...basin.stations.latitudes, ...basin.sensors.latitudes].filter((latitude) => latitude !== null);
  const meanLatitude = latitudes.reduce((sum, latitude) => sum + latitude, 0) / (latitudes.length || 1);
  const longitudeScale = Math.cos((meanLatitude * Math.PI) / 180);
  /** @param {MapLayer} layer @param {boolean} isStation @returns {Marker[]} */
  const projectLayer = (layer, isStation) =>
    layer.ids.map((id, index) => {
      const x = (layer.longitudes[index] ?? NaN) * longitudeScale;
      return { id, isStation, state: layer.states[index], x, y: -(layer.latitudes[index] ?? NaN) };
    });
  const markers = [...projectLayer(basin.sensors, false), ...projectLayer(basin.stations, true)];
  const unlocated = markers.filter((marker) => Number.isNaN(marker.x + marker.y));
  const bounds = computeBounds(markers.filter((marker) => !Number.isNaN(marker.x + marker.y)));
  const columnCount = Math.ceil(Math.sqrt(unlocated.length * 1.5));
  const spacing = Math.max(bounds.width, bounds.height) / columnCount;
  unlocated.forEach((marker, index) => {
    marker.x = bounds.left + (index % columnCount) * spacing;
    marker.y = bounds.top + bounds.height * 1.1 + Math.floor(index / columnCount) * spacing;
  });
  return { markers, longitudeScale, unlocatedCount: unlocated.length };
}

/** @param {Marker[]} markers */
function computeBounds(markers) {
  if (markers.length === 0) return { left: 0, top: 0, width: 1, height: 1 };
  let [left, top, right, bottom] = [Infinity, Infinity, -Infinity, -Infinity];
  for (const { x, y } of markers) {
    [left, top, right, bottom] = [Math.min(left, x), Math.min(top, y), Math.max(right, x), Math.max(bottom, y)];
  }
  return { left, top, width: Math.max(right - left, 0.01), height: Math.max(bottom - top, 0.01) };
}

export class MapView {
  #canvas = /** @type {HTMLCanvasElement} */ (getElement("map"));
  /** @type {Marker[]} */ #markers = [];
  /** @type {{isStation: boolean, state: State, markers: Marker[]}[]} */ #groups = [];
  /** @type {Set<string>} */ #declaredSensors = new Set();
  /** @type {string | undefined} */ #selectedSensor;
  #view = { scale: 1, offsetX: 0, offsetY: 0, fittedScale: 1 };
  /** Zero when no marker has coordinates. */
  #longitudeScale = 0;
  #isDrawScheduled = false;

  /** @param {(sensor: string) => void} onSelect */
  constructor(onSelect) {
    let dragDistance = 0;
    this.#canvas.addEventListener("pointerdown", () => (dragDistance = 0));
    this.#canvas.addEventListener("pointermove", (event) => {
      this.#showTooltip(event.buttons ? undefined : this.#findMarker(event), event);
      if (!event.buttons) return;
      dragDistance += Math.hypot(event.movementX, event.movementY);
      this.#view.offsetX += event.movementX;
      this.#view.offsetY += event.movementY;
      this.#scheduleDraw();
    });
    this.#canvas.addEventListener("pointerleave", (event) => this.#showTooltip(undefined, event));
    this.#canvas.addEventListener("click", (event) => {
      const marker = this.#findMarker(event);
      if (!marker || dragDistance >= DRAG_THRESHOLD_PX) return;
      if (marker.isStation) this.#zoomView(STATION_ZOOM_FACTOR, event);
      else onSelect(marker.id);
    });
    /** @param {WheelEvent} event */
    const handleWheel = (event) => {
      event.preventDefault();
      this.#zoomView(Math.exp(-event.deltaY / 400), event);
    };
    this.#canvas.addEventListener("wheel", handleWheel, { passive: false });
    getElement("map-reset").addEventListener("click", () => this.#fitView());
    new ResizeObserver(() => this.#fitView()).observe(this.#canvas);
  }

  /** @param {BasinMap} basin */
  setBasin(basin) {
    const isFirstLoad = this.#markers.length === 0;
    const { markers, longitudeScale, unlocatedCount } = projectMarkers(basin);
    this.#markers = markers;
    this.#longitudeScale = unlocatedCount === markers.length ? 0 : longitudeScale;
    const counts = `${formatCount(basin.sensors.ids.length)} sensors, ${formatCount(basin.stations.ids.length)} stations`;
    const note = unlocatedCount > 0 ? `; ${formatCount(unlocatedCount)} without coordinates are drawn as a grid` : "";
    getElement("map-caption").textContent = counts + note;
    if (isFirstLoad) this.#fitView();
    this.#groupMarkers();
  }

  /** Declarations are polled more often than health, so they override a marker's state. @param {Set<string>} sensors */
  setDeclaredSensors(sensors) {
    this.#declaredSensors = sensors;
    this.#groupMarkers();
  }

  /** @param {string | undefined} sensor */
  selectSensor(sensor) {
    this.#selectedSensor = sensor;
    this.#scheduleDraw();
  }

  /** @param {Marker} marker @returns {State} */
  #getState(marker) {
    return !marker.isStation && this.#declaredSensors.has(marker.id) ? "declared" : marker.state;
  }

  /** @param {{x: number, y: number}} point */
  #toPixels({ x, y }) {
    return [x * this.#view.scale + this.#view.offsetX, y * this.#view.scale + this.#view.offsetY];
  }

  /** Groups the markers by kind and state, in drawing order, and renders the legend. */
  #groupMarkers() {
    const groups = [false, true]
      .flatMap((isStation) =>
        STATES.map((state) => {
          const markers = this.#markers.filter(
            (marker) => marker.isStation === isStation && this.#getState(marker) === state,
          );
          return { isStation, state, markers };
        }),
      )
      .filter(({ markers }) => markers.length > 0);
    const entries = groups.map(({ isStation, state, markers }) => {
      const noun = (isStation ? "station" : "sensor") + (markers.length === 1 ? "" : "s");
      const text = `${formatCount(markers.length)} ${noun} ${LABELS[state][Number(isStation)]}`;
      return createLegendEntry(isStation ? `square ${state}` : state, text);
    });
    getElement("map-legend").replaceChildren(...entries);
    this.#groups = groups.sort((left, right) => STATES.indexOf(left.state) - STATES.indexOf(right.state));
    this.#scheduleDraw();
  }

  #fitView() {
    const { left, top, width, height } = computeBounds(this.#markers);
    const { clientWidth, clientHeight } = this.#canvas;
    const scale = Math.min((clientWidth - 2 * MARGIN_PX) / width, (clientHeight - 2 * MARGIN_PX) / height);
    const [offsetX, offsetY] = [
      clientWidth / 2 - (left + width / 2) * scale,
      clientHeight / 2 - (top + height / 2) * scale,
    ];
    this.#view = { scale, offsetX, offsetY, fittedScale: scale };
    this.#scheduleDraw();
  }

  /** Zooms around the position of `event`. @param {number} factor @param {MouseEvent} event */
  #zoomView(factor, event) {
    const view = this.#view;
    const scale = Math.min(Math.max(view.scale * factor, view.fittedScale / 2), view.fittedScale * 1e4);
    view.offsetX = event.offsetX - ((event.offsetX - view.offsetX) * scale) / view.scale;
    view.offsetY = event.offsetY - ((event.offsetY - view.offsetY) * scale) / view.scale;
    view.scale = scale;
    this.#scheduleDraw();
  }

  /** @param {MouseEvent} event */
  #findMarker(event) {
    let nearest;
    let nearestDistance = HIT_RADIUS_PX;
    for (const marker of this.#markers) {
      const [x, y] = this.#toPixels(marker);
      const distance = Math.hypot(x - event.offsetX, y - event.offsetY);
      if (distance < nearestDistance) [nearest, nearestDistance] = [marker, distance];
    }
    return nearest;
  }

  /** @param {Marker | undefined} marker @param {MouseEvent} event */
  #showTooltip(marker, event) {
    const tooltip = getElement("map-tooltip");
    tooltip.hidden = !marker;
    this.#canvas.style.cursor = marker ? (marker.isStation ? "zoom-in" : "pointer") : "grab";
    if (!marker) return;
    tooltip.textContent = `${marker.id}: ${LABELS[this.#getState(marker)][Number(marker.isStation)]}`;
    Object.assign(tooltip.style, { left: `${event.offsetX + 12}px`, top: `${event.offsetY + 12}px` });
  }

  #scheduleDraw() {
    if (this.#isDrawScheduled) return;
    this.#isDrawScheduled = true;
    requestAnimationFrame(() => {
      this.#isDrawScheduled = false;
      this.#draw();
    });
  }

  #draw() {
    const context = this.#canvas.getContext("2d");
    if (!context) return;
    const { clientWidth, clientHeight } = this.#canvas;
    [this.#canvas.width, this.#canvas.height] = [clientWidth * devicePixelRatio, clientHeight * devicePixelRatio];
    context.scale(devicePixelRatio, devicePixelRatio);
    if (this.#longitudeScale > 0) this.#drawGraticule(context);
    const zoom = this.#view.scale / this.#view.fittedScale;
    const sensorRadius = Math.min(Math.max((zoom * 90) / Math.sqrt(this.#markers.length), 0.7), 4.5);
    context.strokeStyle = getColor("text");
    for (const { isStation, state, markers } of this.#groups) {
      context.fillStyle = getColor(state);
      const radius = isStation || state === "declared" ? Math.max(sensorRadius + 1, 3) : sensorRadius;
      for (const marker of markers) {
        const [x, y] = this.#toPixels(marker);
        if (x >= 0 && y >= 0 && x <= clientWidth && y <= clientHeight) drawMarker(context, x, y, radius, isStation);
      }
    }
    const selected = this.#markers.find((marker) => !marker.isStation && marker.id === this.#selectedSensor);
    if (selected) {
      const [x, y] = this.#toPixels(selected);
      context.lineWidth = 2;
      context.beginPath();
      context.arc(x, y, 10, 0, 2 * Math.PI);
      context.stroke();
    }
  }

  /** @param {CanvasRenderingContext2D} context */
  #drawGraticule(context) {
    const { scale, offsetX, offsetY } = this.#view;
    const { clientWidth, clientHeight } = this.#canvas;
    const minimumStep = 90 / scale;
    const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
    const step = magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= minimumStep) ?? 10);
    /** @param {number} degrees @param {string} hemispheres */
    const formatDegrees = (degrees, hemispheres) =>
      `${Number(Math.abs(degrees).toFixed(6))}°${hemispheres[Number(degrees < 0)]}`;
    /** @param {number} offset @param {number} pixelsPerDegree @param {number} length */
    const listLines = (offset, pixelsPerDegree, length) =>
      Array.from({ length: Math.ceil(length / (step * pixelsPerDegree)) }, (_, index) => {
        const degrees = (Math.ceil(-offset / pixelsPerDegree / step) + index) * step;
        return [degrees, Math.round(degrees * pixelsPerDegree + offset)];
      });
    context.font = "11px system-ui";
    for (const [degrees, x] of listLines(offsetX, scale * this.#longitudeScale, clientWidth)) {
      context.fillStyle = getColor("gap");
      context.fillRect(x, 0, 1, clientHeight);
      context.fillStyle = getColor("unknown");
      context.fillText(formatDegrees(degrees, "EW"), x + 3, clientHeight - 4);
    }
    for (const [degrees, y] of listLines(offsetY, scale, clientHeight)) {
      context.fillStyle = getColor("gap");
      context.fillRect(0, y, clientWidth, 1);
      context.fillStyle = getColor("unknown");
      context.fillText(formatDegrees(-degrees, "NS"), 3, y - 3);
    }
  }
}

/** @param {CanvasRenderingContext2D} context @param {number} x @param {number} y @param {number} radius @param {boolean} isStation */
function drawMarker(context, x, y, radius, isStation) {
  // Rectangles are several times faster than arcs, and below 2 px they look the same.
  if (isStation || radius < 2) {
    context.fillRect(x - radius, y - radius, 2 * radius, 2 * radius);
    if (isStation) context.strokeRect(x - radius, y - radius, 2 * radius, 2 * radius);
  } else {
    context.beginPath();
    context.arc(x, y, radius, 0, 2 * Math.PI);
    context.fill();
  }
}
