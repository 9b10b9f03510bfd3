// Requests to the gateway's HTTP API. `npm run types` generates schema.d.ts from its OpenAPI document.

import type { components } from "./schema";

/** The gateway writes `null` for an absent value, and omits no field. */
type Complete<T> = T extends object ? { [Key in keyof T]-?: Complete<T[Key]> } : T;
type Schemas = Complete<components["schemas"]>;

export const VERDICTS = ["verified", "pending", "tainted", "unverifiable"] as const;
export type BasinMap = Schemas["BasinMap"];
export type CellHealth = Schemas["CellHealth"];
export type Declaration = Schemas["Declaration"];
export type DeclarationList = Schemas["DeclarationList"];
export type Evidence = Schemas["Evidence"];
export type MapLayer = Schemas["MapLayer"];
export type MarkerState = Schemas["MarkerState"];
export type Plot = Schemas["PlotBody"];
export type Point = Schemas["PlotPoint"];
export type Reading = Schemas["ReadingEvidence"];
export type Sensor = Schemas["Sensor"];
export type SilentSensor = Schemas["SilentSensor"];
export type Site = Schemas["Site"];
export type StationHealth = Schemas["StationHealth"];
export type Voided = Schemas["VoidedBody"];

/** The columns of `pastnet total` that the page shows. */
export interface Total {
  site: string;
  from: string;
  to: string;
  /** An exact decimal, or `null` without any coverage. */
  total: string | null;
  total_without_annotations: string | null;
  /** Also `null` if the readings set no bound. */
  total_max: string | null;
  /** The least that later readings can leave of `total`. */
  total_min: string | null;
  assumptions: string;
  gap_ms: number;
  estimated: string | null;
  exception_count: number;
  /** In `unit` per hour. */
  peak_flow: string | null;
  unit: string;
  coverage: number;
  overlaps: string;
  excluded_ms: number;
  outside_rating_ms: number;
  decreases: number;
}

/** An array repeats its parameter, and `undefined` omits it. */
export type QueryParameters = Record<string, string | number | readonly string[] | undefined>;

export function encodeQuery(parameters: QueryParameters): string {
  const entries = Object.entries(parameters).flatMap(([name, value]) =>
    [value ?? []].flat().map((item) => [name, String(item)]),
  );
  return new URLSearchParams(entries).toString();
}

const TOKEN_ADVICE = "the token may have expired or been revoked";

async function sendRequest(path: string, parameters: QueryParameters, signal?: AbortSignal): Promise<Response> {
  // A relative URL would inherit the credentials of the page's address, which `fetch` refuses.
  const fetchPath = (path: string) => fetch(new URL(path, location.origin + location.pathname), { signal });
  const response = await fetchPath(`api/v1/${path}?${encodeQuery(parameters)}`).catch(async () => {
    // A browser can turn status 401 into a network error. `healthz` needs no token.
    const liveness = await fetchPath("healthz").catch(() => undefined);
    throw new Error(
      liveness?.ok ? `the gateway runs, but the request failed; ${TOKEN_ADVICE}` : "the gateway does not answer",
    );
  });
  if (response.status === 401) throw new Error(`the gateway refuses the request; ${TOKEN_ADVICE}`);
  return response;
}

async function requireSuccess(response: Response): Promise<Response> {
  if (response.ok) return response;
  const body = await response.json().catch(() => undefined);
  const fallback = response.status === 503 ? "a cell has no quorum" : `the gateway answered ${response.status}`;
  throw new Error(body?.error?.message ?? fallback);
}

/** Returns the response body, including that of a 503 response that carries pending results. */
export async function fetchJson<T>(path: string, parameters: QueryParameters, signal: AbortSignal): Promise<T> {
  const body = await (await sendRequest(path, parameters, signal)).json();
  if (body.error) throw new Error(body.error.message);
  return body;
}

export async function fetchTotals(parameters: QueryParameters, signal: AbortSignal): Promise<Total[]> {
  const response = await requireSuccess(await sendRequest("totals", { ...parameters, format: "jsonl" }, signal));
  const lines = (await response.text()).split("\n").filter(Boolean);
  // A total keeps its digits, which a JavaScript number would round.
  const keepDigits = (key: string, value: unknown, context?: { source: string }) =>
    /^(total|estimated|peak_flow)/.test(key) && value !== null ? (context?.source ?? String(value)) : value;
  return lines.map((line) => JSON.parse(line, keepDigits));
}

export async function downloadFile(path: string, parameters: QueryParameters, fileName: string): Promise<void> {
  const response = await requireSuccess(await sendRequest(path, parameters));
  const link = document.createElement("a");
  link.href = URL.createObjectURL(await response.blob());
  link.download = fileName;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
}
