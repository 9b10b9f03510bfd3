// The state of the page. It lives in the URL's fragment and nowhere else.

import { useEffect, useState } from "preact/hooks";
import { encodeQuery } from "./api";

export interface Route {
  /** The subject of the panel: at most one of these five is set. */
  sensor?: string;
  site?: string[];
  station?: string;
  cell?: string;
  list?: "silent";
  /** The column by which the list is sorted, after a minus sign for descending order. */
  sort?: string;
  /** The name of a range that ends now, unless `from` is set. */
  range?: string;
  from?: string;
  to?: string;
  variable?: string;
  /** The selected reading. `device` is its sensor on a site's page. */
  device?: string;
  index?: string;
  timestamp?: string;
  /** The kind, the unit and the period of the totals. */
  kind?: string;
  unit?: string;
  interval?: string;
  zone?: string;
  /** The map's latitude, longitude and zoom. Without it the map shows the subject. */
  map?: string;
}

export function getRoute(): Route {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const sites = parameters.getAll("site");
  return { ...Object.fromEntries(parameters), site: sites.length > 0 ? sites : undefined };
}

/** Returns the link to the present page with `changes`. */
export function formatChange(changes: Route): string {
  return `#${encodeQuery({ ...getRoute(), ...changes })}`;
}

/** Returns the link to another subject, with the same range, time zone and map. */
export function formatLink(subject: Route): string {
  const { range, from, to, zone, map } = getRoute();
  return `#${encodeQuery({ range, from, to, zone, map, ...subject })}`;
}

export function changeRoute(changes: Route): void {
  location.hash = formatChange(changes);
}

export function useRoute(): Route {
  const [, setHash] = useState(location.hash);
  useEffect(() => {
    const handleChange = () => setHash(location.hash);
    addEventListener("hashchange", handleChange);
    return () => removeEventListener("hashchange", handleChange);
  }, []);
  return getRoute();
}
