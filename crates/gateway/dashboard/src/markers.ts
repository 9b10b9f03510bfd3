// Positions, drawing and hit tests of the map's markers. One canvas holds them all, because 40,000 Leaflet
// layers take too long to redraw.

import L from "leaflet";
import type { MarkerState } from "./api";
import { getState, type Basin, type Device } from "./basin";
import { getColor } from "./color";

/** Later states are drawn over earlier ones, and so take a click first. */
const STATE_ORDER: MarkerState[] = ["retired", "healthy", "unknown", "unheard", "warning", "declared"];
const STATION_RADIUS_PX = 9;
const DECLARED_RADIUS_PX = 5;
/** A click that hits no marker takes the nearest one within this distance. */
const MAX_CLICK_DISTANCE_PX = 12;
const GOLDEN_ANGLE = 2.39996;

export interface Marker {
  device: Device;
  position: L.LatLng;
  /** In pixels at zoom 0. */
  point: L.Point;
}

/** Markers of one kind and state. */
export interface MarkerGroup {
  kind: Device["kind"];
  state: MarkerState;
  markers: Marker[];
}

/** Returns positions on a grid of cells, each with its sensors inside a ring of its stations. */
function arrangeByCell(devices: Device[]): Map<Device, L.LatLng> {
  const cells = Object.values(Object.groupBy(devices, (device) => String(device.cell)));
  const columnCount = Math.ceil(Math.sqrt(cells.length));
  const arrangeGroup = (group: Device[], cellIndex: number) =>
    group.map((device, index): [Device, L.LatLng] => {
      const isStation = device.kind === "station";
      const radius = isStation ? 0.043 : 0.036 * Math.sqrt((index + 0.5) / group.length);
      const angle = index * (isStation ? (2 * Math.PI) / group.length : GOLDEN_ANGLE);
      const [row, column] = [Math.floor(cellIndex / columnCount), cellIndex % columnCount];
      return [device, L.latLng(radius * Math.sin(angle) - row / 10, radius * Math.cos(angle) + column / 10)];
    });
  const listKinds = (cell: Device[]) => Object.values(Object.groupBy(cell, (device) => device.kind));
  return new Map(cells.flatMap((cell, index) => listKinds(cell!).flatMap((group) => arrangeGroup(group, index))));
}

/** Places the devices that have coordinates. If no sensor has any, it arranges all devices by cell. */
export function createMarkers(devices: Device[]): { markers: Marker[]; isSchematic: boolean } {
  const located = devices.filter((device) => device.latitude !== null);
  const isSchematic = !located.some((device) => device.kind === "sensor");
  const positions = isSchematic
    ? arrangeByCell(devices)
    : new Map(located.map((device) => [device, L.latLng(device.latitude!, device.longitude!)]));
  const markers = [...positions].map(([device, position]) => ({
    device,
    position,
    point: L.CRS.EPSG3857.latLngToPoint(position, 0),
  }));
  return { markers, isSchematic };
}

/** Returns the groups from bottom to top: sensors, then stations, then declared sensors. */
export function groupMarkers(basin: Basin, markers: Marker[]): MarkerGroup[] {
  const getLevel = ({ device }: Marker) => {
    const state = getState(basin, device);
    const layer = device.kind === "station" ? 1 : state === "declared" ? 2 : 0;
    return layer * STATE_ORDER.length + STATE_ORDER.indexOf(state);
  };
  // An object lists its integer keys in ascending order.
  return Object.values(Object.groupBy(markers, getLevel)).map((group) => {
    const { device } = group![0];
    return { kind: device.kind, state: getState(basin, device), markers: group! };
  });
}

/** The markers as the map shows them at this moment. */
export class MarkerView {
  private readonly scale: number;
  private readonly origin: L.Point;
  private readonly size: L.Point;
  private readonly sensorRadiusPx: number;
  /** The markers in view, in the groups' order. */
  readonly groups: MarkerGroup[];

  constructor(map: L.Map, groups: MarkerGroup[]) {
    [this.scale, this.size] = [2 ** map.getZoom(), map.getSize()];
    this.origin = map.getPixelBounds().min!;
    const isInView = (marker: Marker) => {
      const [x, y] = this.locateMarker(marker);
      return x >= 0 && y >= 0 && x <= this.size.x && y <= this.size.y;
    };
    this.groups = groups.map((group) => ({ ...group, markers: group.markers.filter(isInView) }));
    const count = this.groups.reduce((sum, group) => sum + group.markers.length, 0);
    this.sensorRadiusPx = count > 5000 ? 1.2 : count > 500 ? 2.5 : 3.5;
  }

  draw(canvas: HTMLCanvasElement, isSelected: (device: Device) => boolean): void {
    [canvas.width, canvas.height] = [this.size.x * devicePixelRatio, this.size.y * devicePixelRatio];
    const context = canvas.getContext("2d")!;
    context.scale(devicePixelRatio, devicePixelRatio);
    const traceCircle = (x: number, y: number, radius: number) => {
      context.beginPath();
      context.arc(x, y, radius, 0, 2 * Math.PI);
    };
    context.lineWidth = this.sensorRadiusPx < 2 ? 1.5 : 2.5;
    for (const group of this.groups) {
      const radius = this.getRadius(group);
      context.fillStyle = context.strokeStyle = getColor(group.state);
      for (const marker of group.markers) {
        const [x, y] = this.locateMarker(marker);
        // A station is an outline, so that the sensors around it stay visible.
        if (group.kind === "station") context.strokeRect(x - radius, y - radius, 2 * radius, 2 * radius);
        // Tiny squares are much faster to draw than circles, and look the same.
        else if (radius < 2) context.fillRect(x - radius, y - radius, 2 * radius, 2 * radius);
        else {
          traceCircle(x, y, radius);
          context.fill();
        }
      }
    }
    [context.strokeStyle, context.lineWidth] = [getColor("text"), 2];
    for (const marker of this.groups.flatMap((group) => group.markers).filter(({ device }) => isSelected(device))) {
      traceCircle(...this.locateMarker(marker), STATION_RADIUS_PX + 5);
      context.stroke();
    }
  }

  /** Returns the topmost device that is drawn at `point`, or else the nearest one. */
  findDevice(point: L.Point): Device | undefined {
    let nearest = { distance: MAX_CLICK_DISTANCE_PX, device: undefined as Device | undefined };
    for (const group of this.groups.toReversed()) {
      for (const marker of group.markers) {
        const [x, y] = this.locateMarker(marker);
        const offsets = [Math.abs(x - point.x), Math.abs(y - point.y)];
        const distance =
          (group.kind === "station" ? Math.max(...offsets) : Math.hypot(...offsets)) - this.getRadius(group);
        if (distance < nearest.distance) nearest = { distance, device: marker.device };
      }
      if (nearest.distance <= 1) break;
    }
    return nearest.device;
  }

  private locateMarker({ point }: Marker): [number, number] {
    return [point.x * this.scale - this.origin.x, point.y * this.scale - this.origin.y];
  }

  private getRadius({ kind, state }: MarkerGroup): number {
    if (kind === "station") return this.sensorRadiusPx < 2 && state === "healthy" ? 4 : STATION_RADIUS_PX;
    return state === "declared" ? DECLARED_RADIUS_PX : this.sensorRadiusPx;
  }
}
