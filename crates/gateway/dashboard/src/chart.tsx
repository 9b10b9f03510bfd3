// A time series over the whole selected range: one line per device and verdict, gaps, and compromise times.

import { useContext, useEffect, useRef, useState } from "preact/hooks";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import { VERDICTS, type Plot, type Point, type Sensor } from "./api";
import { getColor } from "./color";
import { Badge, Time } from "./components";
import { formatRow } from "./evidence";
import { selectRange, type Range } from "./range";
import { changeRoute, type Route } from "./route";
import { formatTime, Zone } from "./time";

const HEIGHT_PX = 260;
const MIN_DRAG_PX = 5;
/** Points of one device that are this close on the time axis are told apart by their value. */
const SAME_TIME_PX = 3;
/** With more points than this, only points without a neighbour of the same verdict get a marker. */
const MAX_MARKER_COUNT = 300;
/** The newest readings have no certificate yet, and are no gap. */
const CERTIFICATION_DELAY_MS = 60_000;
const DATE = "{YYYY}-{MM}-{DD}";
/** uPlot's tick formats by tick interval in ms: default, then on a change of year, month and day. */
const TICK_FORMATS = [
  [2_419_200_000, "{YYYY}-{MM}", null, null, null, null, null, null, 1],
  [86_400_000, DATE, null, null, null, null, null, null, 1],
  [60_000, "{HH}:{mm}", `\n${DATE}`, null, `\n${DATE}`, null, null, null, 1],
  [1000, "{HH}:{mm}:{ss}", `\n${DATE}`, null, `\n${DATE}`, null, null, null, 1],
  [1, "{HH}:{mm}:{ss}.{fff}", `\n${DATE}`, null, `\n${DATE}`, null, null, null, 1],
];

export interface Trace {
  sensor: Sensor;
  plot: Plot;
}

/** A point, or a break in the line of `trace`. */
interface Vertex {
  time: number;
  trace: Trace;
  point?: Point;
}

/** What the chart's callbacks draw. They outlive a refresh. */
interface Content {
  traces: Trace[];
  range: Range;
  route: Route;
  vertices: Vertex[];
  gaps: Range[];
}

export function selectReading(device: string, point: Point): Route {
  return { device, index: String(point.index), timestamp: new Date(point.timestamp_ms).toISOString() };
}

function listVertices(traces: Trace[]): Vertex[] {
  const vertices = traces.flatMap((trace) => [
    ...trace.plot.points.map((point) => ({ time: point.timestamp_ms, trace, point })),
    ...trace.plot.gaps.map((gap) => ({ time: (gap.from_ms + gap.to_ms) / 2, trace })),
  ]);
  return vertices.sort((left, right) => left.time - right.time);
}

/** Returns the past parts of `range` in which no device has certified readings. */
function listGaps(traces: Trace[], [fromMs, toMs]: Range): Range[] {
  const covered = traces.flatMap(({ plot: { points, gaps } }): Range[] => {
    if (points.length === 0) return [];
    const starts = [points[0].timestamp_ms, ...gaps.map((gap) => gap.to_ms)];
    return starts.map((start, index) => [start, gaps[index]?.from_ms ?? points.at(-1)!.timestamp_ms]);
  });
  const endMs = Math.min(toMs, Date.now());
  const toleranceMs = 1.5 * Math.max(...traces.map(({ sensor }) => sensor.sample_period_ms));
  const gaps: Range[] = [];
  let coveredUntilMs = fromMs;
  for (const [start, end] of [...covered.sort((left, right) => left[0] - right[0]), [endMs, endMs]]) {
    const isAwaited = start === endMs && coveredUntilMs + toleranceMs > Date.now() - CERTIFICATION_DELAY_MS;
    if (start - coveredUntilMs > toleranceMs && !isAwaited) gaps.push([coveredUntilMs, start]);
    coveredUntilMs = Math.max(coveredUntilMs, end);
  }
  return gaps;
}

function drawAnnotations(chart: uPlot, { traces, gaps, range }: Content): void {
  const { ctx: context, bbox } = chart;
  const toPixels = (time: number) => chart.valToPos(time, "x", true);
  context.save();
  context.fillStyle = getColor("gap");
  for (const [start, end] of gaps)
    context.fillRect(toPixels(start), bbox.top, toPixels(end) - toPixels(start), bbox.height);
  context.fillStyle = getColor("tainted");
  context.font = `600 ${12 * devicePixelRatio}px system-ui`;
  context.textBaseline = "bottom";
  for (const { compromised_at_ms: time } of traces.map(({ plot }) => plot)) {
    if (time === null || time < range[0] || time > range[1]) continue;
    context.fillRect(toPixels(time) - devicePixelRatio, bbox.top, 2 * devicePixelRatio, bbox.height);
    context.textAlign = time > (range[0] + range[1]) / 2 ? "right" : "left";
    context.fillText("compromised", toPixels(time), bbox.top - 2);
  }
  context.restore();
}

function drawSelection(chart: uPlot, { vertices, route }: Content): void {
  const device = route.device ?? route.sensor;
  const point = vertices.find(
    ({ trace, point }) => trace.sensor.id === device && String(point?.index) === route.index,
  )?.point;
  if (!point || point.corrected_value === null) return;
  const { ctx: context } = chart;
  const [x, y] = [
    chart.valToPos(point.timestamp_ms, "x", true),
    chart.valToPos(Number(point.corrected_value), "y", true),
  ];
  context.save();
  context.strokeStyle = getColor("text");
  context.lineWidth = 2 * devicePixelRatio;
  context.beginPath();
  context.arc(x, y, 8 * devicePixelRatio, 0, 2 * Math.PI);
  context.stroke();
  context.restore();
}

function listMarkerIndices(chart: uPlot, seriesIndex: number): number[] {
  const values = Array.from(chart.data[seriesIndex], (value) => value ?? null);
  const isIsolated = (index: number) => (values[index - 1] ?? null) === null && (values[index + 1] ?? null) === null;
  return [...values.keys()].filter(
    (index) => values[index] !== null && (values.length <= MAX_MARKER_COUNT || isIsolated(index)),
  );
}

/** Formats `ticks` with as many decimals as their `increment` has, so that no two read the same. */
function formatTicks(ticks: number[], increment: number): string[] {
  let digitCount = 0;
  while (digitCount < 20 && Math.abs(Number(increment.toFixed(digitCount)) - increment) > increment / 1e6) digitCount++;
  return ticks.map((tick) =>
    tick.toLocaleString("en", { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount }),
  );
}

/** Selects the range in which the times under two fingers are where the fingers end. */
function listenForPinch(chart: uPlot): void {
  let [startTimes, endFractions]: number[][] = [[], []];
  const listFractions = ({ touches }: TouchEvent) => {
    const box = chart.over.getBoundingClientRect();
    return [...touches].map((touch) => (touch.clientX - box.left) / box.width);
  };
  chart.over.addEventListener("touchstart", (event) => {
    startTimes = listFractions(event).map((fraction) => chart.posToVal(fraction * chart.over.clientWidth, "x"));
    endFractions = [];
  });
  chart.over.addEventListener("touchmove", (event) => (endFractions = listFractions(event)));
  chart.over.addEventListener("touchend", () => {
    const lengthMs = (startTimes[1] - startTimes[0]) / (endFractions[1] - endFractions[0]);
    const fromMs = startTimes[0] - endFractions[0] * lengthMs;
    if (lengthMs > 0 && Number.isFinite(lengthMs)) selectRange([fromMs, fromMs + lengthMs]);
    startTimes = [];
  });
}

/** Returns the point that is nearest to (`x`, `y`), among those of each device that are nearest in time. */
function findVertex(chart: uPlot, { traces, vertices }: Content, x: number, y: number): Vertex | undefined {
  const getOffsetX = ({ time }: Vertex) => Math.abs(chart.valToPos(time, "x") - x);
  const getDistance = (vertex: Vertex) => {
    const value = vertex.point!.corrected_value;
    return Math.hypot(getOffsetX(vertex), value === null ? HEIGHT_PX : chart.valToPos(Number(value), "y") - y);
  };
  const candidates = traces.flatMap((trace) => {
    const points = vertices.filter((vertex) => vertex.trace === trace && vertex.point);
    const minOffsetX = Math.min(...points.map(getOffsetX));
    return points.filter((vertex) => getOffsetX(vertex) <= minOffsetX + SAME_TIME_PX);
  });
  return candidates.sort((left, right) => getDistance(left) - getDistance(right))[0];
}

function createChart(
  container: HTMLElement,
  getContent: () => Content,
  zone: string,
  setHovered: (vertex?: Vertex) => void,
): uPlot {
  const { name, unit } = getContent().traces[0].plot.variable;
  const axis = { stroke: getColor("muted"), grid: { stroke: getColor("border"), width: 1 } };
  const series = VERDICTS.map(getColor).map((color) => ({
    stroke: color,
    width: 1.5,
    points: { show: true, size: 6, fill: color, filter: listMarkerIndices },
  }));
  const updateHovered = (chart: uPlot) => {
    const { left = -1, top = -1 } = chart.cursor;
    setHovered(left < 0 ? undefined : findVertex(chart, getContent(), left, top));
  };
  const zoomToSelection = (chart: uPlot) => {
    const { left, width } = chart.select;
    if (width >= MIN_DRAG_PX) selectRange([chart.posToVal(left, "x"), chart.posToVal(left + width, "x")]);
  };
  const options: uPlot.Options = {
    width: container.clientWidth,
    height: HEIGHT_PX,
    padding: [20, 28, 0, 0],
    ms: 1,
    tzDate: (time) => uPlot.tzDate(new Date(time), zone),
    legend: { show: false },
    cursor: { y: false, drag: { x: true, setScale: false, dist: MIN_DRAG_PX } },
    scales: { x: { range: () => getContent().range } },
    axes: [
      { ...axis, values: TICK_FORMATS, space: 90, label: zone, labelFont: "12px system-ui", labelSize: 16 },
      {
        ...axis,
        label: unit ? `${name} (${unit})` : name,
        values: (_chart, ticks, _axisIndex, _space, increment) => formatTicks(ticks, increment),
        size: (_chart, labels) => 22 + 7.5 * Math.max(3, ...(labels ?? []).map((label) => label.length)),
      },
    ],
    series: [{}, ...getContent().traces.flatMap(() => series)],
    hooks: {
      drawClear: [(chart) => drawAnnotations(chart, getContent())],
      draw: [(chart) => drawSelection(chart, getContent())],
      setSelect: [zoomToSelection],
      setCursor: [updateHovered],
    },
  };
  const chart = new uPlot(options, [[]], container);
  chart.over.addEventListener("click", (event) => {
    const box = chart.over.getBoundingClientRect();
    const vertex = findVertex(chart, getContent(), event.clientX - box.left, event.clientY - box.top);
    if (vertex?.point) changeRoute(selectReading(vertex.trace.sensor.id, vertex.point));
  });
  listenForPinch(chart);
  return chart;
}

interface ChartProperties {
  traces: Trace[];
  /** Also those in other units, whose times are no gap. */
  allTraces: Trace[];
  range: Range;
  route: Route;
}

export function Chart({ traces, allTraces, range, route }: ChartProperties) {
  const zone = useContext(Zone);
  const container = useRef<HTMLDivElement>(null);
  const chart = useRef<uPlot | null>(null);
  const content = useRef<Content | null>(null);
  const [hovered, setHovered] = useState<Vertex>();
  if (content.current?.traces !== traces) {
    content.current = { traces, range, route, vertices: listVertices(traces), gaps: listGaps(allTraces, range) };
  }
  const { name, unit } = traces[0].plot.variable;
  useEffect(() => {
    const element = container.current!;
    chart.current = createChart(element, () => content.current!, zone, setHovered);
    const observer = new ResizeObserver(() =>
      chart.current!.setSize({ width: element.clientWidth, height: HEIGHT_PX }),
    );
    observer.observe(element);
    return () => {
      observer.disconnect();
      chart.current!.destroy();
    };
  }, [traces.length, name, unit, zone]);
  useEffect(() => {
    const { vertices } = content.current!;
    // uPlot breaks a line at `null`, and continues it across `undefined`.
    const columns = traces.flatMap((trace) =>
      VERDICTS.map((verdict) =>
        vertices.map(({ trace: owner, point }) =>
          owner !== trace
            ? undefined
            : point?.verdict === verdict && point.corrected_value !== null
              ? Number(point.corrected_value)
              : null,
        ),
      ),
    );
    chart.current!.setData([vertices.map(({ time }) => time), ...columns]);
  }, [traces, zone]);

  const formatRange = ([start, end]: Range) => `from ${formatTime(start, zone)} to ${formatTime(end, zone)}`;
  const lastGap = content.current.gaps.at(-1);
  const description = `${name} ${formatRange(range)}. ${lastGap ? `The last gap is ${formatRange(lastGap)}.` : "No gap."}`;
  return (
    <>
      <div ref={container} class="chart" role="img" aria-label={description} />
      <p class="readout">
        {hovered?.point
          ? [
              <strong>{formatRow(hovered.point)}</strong>,
              " at ",
              <Time time={hovered.time} />,
              " ",
              <Badge style={hovered.point.verdict} />,
              allTraces.length > 1 && ` ${hovered.trace.sensor.id}`,
            ]
          : formatRange(range).replace("from", "From")}
      </p>
      {traces.map(
        ({ sensor, plot }) =>
          plot.compromised_at_ms !== null && (
            <p class="notice">
              {sensor.id} is declared compromised from <Time time={plot.compromised_at_ms} />.
            </p>
          ),
      )}
    </>
  );
}
