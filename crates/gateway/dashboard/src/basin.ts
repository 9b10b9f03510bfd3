// The stations and sensors with their present states, which every part of the page shares.

import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { fetchJson, type BasinMap, type CellHealth, type MapLayer, type MarkerState, type Sensor } from "./api";

export interface Device {
  kind: "sensor" | "station";
  id: string;
  /** The device's index in its layer of the map. */
  index: number;
  site?: string;
  formerSites: string[];
  /** The names of its variables, and its attributes. */
  notes: string[];
  cell: number | null;
  latitude: number | null;
  longitude: number | null;
}

export interface Basin {
  map: BasinMap;
  /** The same array until the registry changes. */
  devices: Device[];
}

export const BasinContext = createContext<Basin | undefined>(undefined);

export const STATE_LABELS: Record<Device["kind"], Partial<Record<MarkerState, string>>> = {
  sensor: {
    healthy: "reporting",
    warning: "silent",
    unheard: "never heard",
    declared: "declared compromised",
    unknown: "without a quorum",
    retired: "retired",
  },
  station: { healthy: "healthy", warning: "with a problem", declared: "declared captured", unknown: "unreachable" },
};

export function useBasin(): Basin {
  return useContext(BasinContext)!;
}

export function getState({ map }: Basin, device: Device): MarkerState {
  return (device.kind === "sensor" ? map.sensors : map.stations).states[device.index];
}

export function describeState(basin: Basin, device: Device): string {
  return STATE_LABELS[device.kind][getState(basin, device)] ?? "";
}

export function hasQuorum(cell: CellHealth): boolean {
  return cell.serving_count >= cell.quorum_size;
}

/** Returns whether the cell of `sensor` has a quorum. Without one, a loaded verdict no longer holds. */
export function hasSensorQuorum({ map }: Basin, sensor: Sensor): boolean {
  return map.cell_health.every((cell) => String(cell.id) !== sensor.cell || hasQuorum(cell));
}

/** Returns the value of the `Epoch` context. */
export function getEpoch({ map }: Basin): string {
  return [map.layout, ...map.cell_health.filter((cell) => !hasQuorum(cell)).map((cell) => cell.id)].join();
}

function listDevices(kind: Device["kind"], layer: MapLayer): Device[] {
  return layer.ids.map((id, index) => ({
    kind,
    id,
    index,
    site: layer.sites[index],
    formerSites: layer.former_sites[index] ?? [],
    notes: [...(layer.variables[index] ?? []), ...(layer.attributes[index] ?? [])],
    cell: layer.cells[index],
    latitude: layer.latitudes[index],
    longitude: layer.longitudes[index],
  }));
}

export async function loadBasin(signal: AbortSignal, previous?: Basin): Promise<Basin> {
  const map = await fetchJson<BasinMap>("map", { known_layout: previous?.map.layout }, signal);
  if (previous?.map.layout === map.layout) return { map, devices: previous.devices };
  return { map, devices: [...listDevices("station", map.stations), ...listDevices("sensor", map.sensors)] };
}
