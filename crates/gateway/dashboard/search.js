// The search box.

import { fetchJson } from "./api.js";
import { createElement, describeError, getElement } from "./dom.js";
import { formatRoute } from "./route.js";

/** @import {Sensor} from "./api.js" */

const MAX_RESULT_COUNT = 12;

/** @param {string} search */
async function findSensors(search) {
  try {
    /** @type {{items: Sensor[]}} */
    const { items } = await fetchJson("sensors", { search, limit: MAX_RESULT_COUNT });
    const links = items.map(({ id, site, variables }) => {
      const description = [site, ...variables.map(({ name }) => name)].join(" · ");
      return createElement(
        "a",
        { href: formatRoute({ sensor: id }) },
        `${id} `,
        createElement("small", {}, description),
      );
    });
    return links.length > 0 ? links : ["No sensor matches."];
  } catch (error) {
    return [describeError(error)];
  }
}

export function initializeSearch() {
  const input = /** @type {HTMLInputElement} */ (getElement("search"));
  const results = getElement("search-results");
  input.addEventListener("input", async () => {
    const search = input.value.trim();
    const entries = search ? await findSensors(search) : [];
    if (input.value.trim() !== search) return;
    results.replaceChildren(...entries.map((entry) => createElement("li", {}, entry)));
    results.hidden = entries.length === 0;
  });
  input.addEventListener("keydown", (event) => {
    if (event.key === "Enter") results.querySelector("a")?.click();
    if (event.key === "Escape") results.hidden = true;
  });
  document.addEventListener("click", (event) => (results.hidden ||= event.target !== input));
}
