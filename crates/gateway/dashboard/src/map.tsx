// The map of stations and sensors, its legend, and a list of what is in view for the keyboard.

import L from "leaflet";
import "leaflet/dist/leaflet.css";
import { useEffect, useMemo, useRef, useState } from "preact/hooks";
import { describeState, STATE_LABELS, useBasin, type Basin, type Device } from "./basin";
import { DeviceLink, formatCount } from "./components";
import { createMarkers, groupMarkers, MarkerView, type Marker } from "./markers";
import { formatChange, formatLink, getRoute, type Route } from "./route";

const MAX_LISTED_COUNT = 40;
/** A view of about 15 km. */
const SUBJECT_ZOOM = 12;

function Legend({ basin: { map } }: { basin: Basin }) {
  const listCounts = (kind: Device["kind"], states: string[]) =>
    Object.entries(STATE_LABELS[kind]).map(([state, label]) => {
      // A declared station is drawn as declared, and may be unreachable as well.
      const count =
        kind === "station" && state === "unknown"
          ? map.station_health.filter((station) => station.state === state).length
          : states.filter((other) => other === state).length;
      return (
        <span hidden={count === 0}>
          <span class={`marker ${state} ${kind === "station" ? "square outline" : ""}`} />
          {formatCount(count, kind)} {label}{" "}
        </span>
      );
    });
  return (
    <p class="legend data">
      {listCounts("sensor", map.sensors.states)}
      {listCounts("station", map.stations.states)}
    </p>
  );
}

function showMarkers(map: L.Map, markers: Marker[], maxZoom?: number): void {
  const bounds = L.latLngBounds(markers.map(({ position }) => position));
  if (markers.length > 0) map.fitBounds(bounds, { padding: [24, 24], animate: false, maxZoom });
  else map.setView([0, 0], 0);
}

function isSelected(route: Route, { kind, id, site, cell }: Device): boolean {
  return route[kind] === id || route.site?.includes(site!) || (kind === "station" && String(cell) === route.cell);
}

/** Moves `map` to the view of `route`, or else to its subject, or else to all markers. */
function showRoute(map: L.Map, route: Route, markers: Marker[]): void {
  const [latitude, longitude, zoom] = (route.map ?? "").split(",").map(parseFloat);
  const selected = markers.filter(({ device }) => isSelected(route, device));
  if ([latitude, longitude, zoom].every(Number.isFinite)) map.setView([latitude, longitude], zoom, { animate: false });
  else if (selected.length > 0) showMarkers(map, selected, SUBJECT_ZOOM);
  else showMarkers(map, markers);
}

export function BasinMapView({ route }: { route: Route }) {
  const basin = useBasin();
  const [container, canvas] = [useRef<HTMLDivElement>(null), useRef<HTMLCanvasElement>(null)];
  const [map, setMap] = useState<L.Map>();
  const [hovered, setHovered] = useState<Device>();
  const [listed, setListed] = useState<Device[]>([]);
  const { markers, isSchematic } = useMemo(() => createMarkers(basin.devices), [basin.devices]);
  const groups = useMemo(() => groupMarkers(basin, markers), [basin, markers]);

  useEffect(() => {
    const options = { attributionControl: false, zoomAnimation: false, zoomSnap: 0, maxZoom: 22, preferCanvas: true };
    const map = L.map(container.current!, options);
    showRoute(map, route, markers);
    if (!isSchematic) L.control.scale().addTo(map);
    map.on("moveend", () => {
      const view = [map.getCenter().lat.toFixed(6), map.getCenter().lng.toFixed(6), map.getZoom().toFixed(2)];
      history.replaceState(null, "", formatChange({ map: view.join() }));
    });
    // The first view is in the URL too, so that a link to another subject keeps it.
    map.fire("moveend");
    setMap(map);
    return () => map.remove();
  }, []);

  useEffect(() => {
    const handleChange = () => map && showRoute(map, getRoute(), markers);
    addEventListener("hashchange", handleChange);
    return () => removeEventListener("hashchange", handleChange);
  }, [map, markers]);

  useEffect(() => {
    if (!map) return;
    let view: MarkerView;
    const drawMarkers = () =>
      (view = new MarkerView(map, groups)).draw(canvas.current!, (device) => isSelected(route, device));
    const listDevices = () => {
      const topFirst = view.groups.toReversed().flatMap((group) => group.markers.slice(0, MAX_LISTED_COUNT));
      setListed(topFirst.slice(0, MAX_LISTED_COUNT).map(({ device }) => device));
    };
    const handlers: L.LeafletEventHandlerFnMap = {
      move: drawMarkers,
      resize: drawMarkers,
      moveend: listDevices,
      mousemove: (event) => setHovered(view.findDevice(event.containerPoint)),
      mouseout: () => setHovered(undefined),
      click: (event) => {
        const device = view.findDevice(event.containerPoint);
        if (device) location.hash = formatLink({ [device.kind]: device.id });
      },
    };
    drawMarkers();
    listDevices();
    map.on(handlers);
    return () => map.off(handlers);
  }, [map, groups, route.sensor, route.station, route.cell, route.site?.join()]);

  const hiddenCount = basin.devices.length - markers.length;
  return (
    <section id="map">
      <h2>
        Basin{" "}
        <small>
          {formatCount(basin.map.sensors.states.length, "sensor")}
          {!basin.map.is_limited && `, ${formatCount(basin.map.stations.states.length, "station")}`}
          {isSchematic && "; no coordinates, so arranged by cell"}
          {hiddenCount > 0 && `; ${formatCount(hiddenCount)} without coordinates are not drawn`}
        </small>
      </h2>
      <div class="map data">
        <canvas ref={canvas} />
        <div ref={container} role="application" aria-label="Map. Arrow keys pan; plus and minus zoom." />
        <button onClick={() => map && showMarkers(map, markers)}>Show all</button>
        <p class="tooltip" hidden={!hovered}>
          {hovered && `${hovered.id}${hovered.site ? ` at ${hovered.site}` : ""}: ${describeState(basin, hovered)}`}
        </p>
      </div>
      <Legend basin={basin} />
      <details>
        <summary>List what is in view, up to {MAX_LISTED_COUNT}</summary>
        <ul>
          {listed.map((device) => (
            <li key={device.kind + device.id}>
              <DeviceLink {...device} /> {device.kind}, {describeState(basin, device)}
            </li>
          ))}
        </ul>
      </details>
    </section>
  );
}
