// The view state, kept in the URL fragment so that every view can be bookmarked.

import { encodeQuery } from "./api.js";

/**
 * `range` names a preset that ends at the present; `from` and `to` override it. `index` and `timestamp` select a reading.
 * @typedef {{sensor?: string, variable?: string, range?: string, from?: string, to?: string,
 *   index?: string, timestamp?: string}} Route
 */

/** @returns {Route} */
export function getRoute() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** @param {Route} route */
export function formatRoute(route) {
  return `#${encodeQuery(route)}`;
}

/** @param {Route} route */
export function setRoute(route) {
  location.hash = formatRoute(route);
}
