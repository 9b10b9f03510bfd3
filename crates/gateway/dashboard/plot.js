// A sensor's time series, one uPlot series per verdict, with gaps and the compromise time marked.

import { VERDICTS } from "./api.js";
import { getColor, getElement } from "./dom.js";
import { getRoute } from "./route.js";

/**
 * @import {Plot, Point} from "./api.js"
 * @typedef {{onSelect: (point: Point) => void, onZoom: (fromMs: number, toMs: number) => void}} PlotHandlers
 */

const HEIGHT_PX = 270;
const MIN_DRAG_PX = 5;
/** With more points than this, only points without a neighbour of the same verdict get a marker. */
const MAX_MARKER_COUNT = 300;
const DATE = "{YYYY}-{MM}-{DD}";
/** uPlot's tick formats by tick interval in ms: default, then on a change of year, month and day. */
const TICK_FORMATS = [
  [2_419_200_000, "{YYYY}-{MM}", null, null, null, null, null, null, 1],
  [86_400_000, DATE, null, null, null, null, null, null, 1],
  [60_000, "{HH}:{mm}", `\n${DATE}`, null, `\n${DATE}`, null, null, null, 1],
  [1000, "{HH}:{mm}:{ss}", `\n${DATE}`, null, `\n${DATE}`, null, null, null, 1],
  [1, "{HH}:{mm}:{ss}.{fff}", `\n${DATE}`, null, `\n${DATE}`, null, null, null, 1],
];

/** Returns the points in time order, with an empty entry in each gap to break the line. @param {Plot} plot */
function listEntries(plot) {
  /** @type {{time: number, point?: Point}[]} */
  const entries = plot.points.map((point) => ({ time: point.timestamp_ms, point }));
  entries.push(...plot.gaps.map((gap) => ({ time: (gap.from_ms + gap.to_ms) / 2 })));
  return entries.sort((left, right) => left.time - right.time);
}

/** @param {uPlot} chart @param {Plot} plot */
function drawAnnotations(chart, plot) {
  const { ctx: context, bbox } = chart;
  /** @param {number} time */
  const toPixels = (time) => Math.min(Math.max(chart.valToPos(time, "x", true), bbox.left), bbox.left + bbox.width);
  context.save();
  context.fillStyle = getColor("gap");
  for (const gap of plot.gaps) {
    context.fillRect(toPixels(gap.from_ms), bbox.top, toPixels(gap.to_ms) - toPixels(gap.from_ms), bbox.height);
  }
  const time = plot.compromised_at_ms;
  if (time !== null && time >= (chart.scales.x.min ?? Infinity) && time <= (chart.scales.x.max ?? -Infinity)) {
    const x = toPixels(time);
    context.fillStyle = getColor("tainted");
    context.fillRect(x - devicePixelRatio, bbox.top, 2 * devicePixelRatio, bbox.height);
    context.font = `600 ${12 * devicePixelRatio}px system-ui`;
    context.textAlign = x > bbox.left + bbox.width / 2 ? "right" : "left";
    context.textBaseline = "bottom";
    context.fillText("T: compromised", x, bbox.top - 2);
  }
  context.restore();
}

/** @param {uPlot} chart @param {number} seriesIndex */
function listMarkerIndices(chart, seriesIndex) {
  const values = chart.data[seriesIndex];
  if (values.length <= MAX_MARKER_COUNT) return [...values.keys()];
  return [...values.keys()].filter(
    (index) => (values[index - 1] ?? null) === null && (values[index + 1] ?? null) === null,
  );
}

/** @param {uPlot} _chart @param {string[] | null} labels */
function computeAxisWidth(_chart, labels) {
  return 22 + 7.5 * Math.max(3, ...(labels ?? []).map((label) => label.length));
}

/** Circles the reading that the route selects. @param {uPlot} chart @param {Plot} plot */
function drawSelection(chart, plot) {
  const point = plot.points.find(({ index }) => String(index) === getRoute().index);
  if (!point || point.value === null) return;
  const { ctx: context } = chart;
  const [x, y] = [chart.valToPos(point.timestamp_ms, "x", true), chart.valToPos(Number(point.value), "y", true)];
  context.save();
  context.strokeStyle = getColor("text");
  context.lineWidth = 2 * devicePixelRatio;
  context.beginPath();
  context.arc(x, y, 8 * devicePixelRatio, 0, 2 * Math.PI);
  context.stroke();
  context.restore();
}

export class PlotView {
  #container = getElement("plot");
  /** @type {uPlot | undefined} */ #chart;
  /** @type {PlotHandlers} */ #handlers;

  /** @param {PlotHandlers} handlers */
  constructor(handlers) {
    this.#handlers = handlers;
    const resizeChart = () => this.#chart?.setSize({ width: this.#container.clientWidth, height: HEIGHT_PX });
    new ResizeObserver(resizeChart).observe(this.#container);
    addEventListener("hashchange", () => this.#chart?.redraw(false));
  }

  /** Whether replacing the chart now would interrupt a zoom drag. */
  isDragging() {
    return this.#container.matches(":active");
  }

  /** @param {string} message */
  showMessage(message) {
    this.#chart?.destroy();
    this.#chart = undefined;
    this.#container.textContent = message;
  }

  /** @param {Plot} plot */
  render(plot) {
    this.showMessage(plot.points.length === 0 ? "No readings in this range." : "");
    if (plot.points.length === 0) return;
    const entries = listEntries(plot);
    const columns = VERDICTS.map((verdict) =>
      entries.map(({ point }) => (point?.verdict === verdict && point.value !== null ? Number(point.value) : null)),
    );
    const { name, unit } = plot.variable;
    const axis = { stroke: getColor("muted"), grid: { stroke: getColor("gap"), width: 1 } };
    const series = VERDICTS.map(getColor).map((color) => ({
      stroke: color,
      width: 1.5,
      points: { show: true, size: 6, fill: color, filter: listMarkerIndices },
    }));
    /** @type {uPlot.Options} */
    const options = {
      width: this.#container.clientWidth,
      height: HEIGHT_PX,
      padding: [20, 28, 0, 0],
      ms: 1,
      tzDate: (time) => uPlot.tzDate(new Date(time), "Etc/UTC"),
      legend: { show: false },
      cursor: { y: false, drag: { x: true, setScale: false, dist: MIN_DRAG_PX } },
      axes: [
        { ...axis, values: TICK_FORMATS, space: 90 },
        { ...axis, label: unit ? `${name} (${unit})` : name, size: computeAxisWidth },
      ],
      series: [{}, ...series],
      hooks: {
        drawAxes: [(chart) => drawAnnotations(chart, plot)],
        draw: [(chart) => drawSelection(chart, plot)],
        setSelect: [(chart) => this.#handleSelection(chart)],
      },
    };
    const chart = new uPlot(options, [entries.map((entry) => entry.time), ...columns], this.#container);
    chart.over.addEventListener("click", (event) => {
      const point = entries[chart.posToIdx(event.offsetX)]?.point;
      if (point) this.#handlers.onSelect(point);
    });
    this.#chart = chart;
  }

  /** @param {uPlot} chart */
  #handleSelection(chart) {
    const { left, width } = chart.select;
    if (width < MIN_DRAG_PX) return;
    this.#handlers.onZoom(Math.floor(chart.posToVal(left, "x")), Math.ceil(chart.posToVal(left + width, "x")) + 1);
  }
}
