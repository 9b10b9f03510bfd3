// DOM and formatting helpers. Strings always become text nodes, never markup.

/** @typedef {Node | string} Child */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`element #${id} does not exist`);
  return element;
}

/** @param {string} tag @param {Record<string, string>} attributes @param {Child[]} children */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @param {string[]} headings @param {Child[][]} rows */
export function createTable(headings, rows) {
  /** @param {string} tag @param {Child[]} cells */
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** @param {string} className @param {string} [text] */
export function createBadge(className, text = className) {
  return createElement("span", { class: `badge ${className}` }, text);
}

/** @param {string} className @param {string} text */
export function createLegendEntry(className, text) {
  return createElement("span", {}, createElement("span", { class: `marker ${className}` }), text);
}

/** Returns UTC text, with milliseconds unless they are zero. @param {string | number} time */
export function formatTime(time) {
  return new Date(time)
    .toISOString()
    .replace("T", " ")
    .replace(/(\.000)?Z$/, "");
}

/** @param {string | number} time */
export function createTime(time) {
  return createElement("time", {}, formatTime(time));
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {string} name A custom property of style.css, without the dashes. */
export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

/** Shows `message` in the alert `id`, or hides the alert if it is empty. @param {string} id @param {string} message */
export function setAlert(id, message) {
  const element = getElement(id);
  element.textContent = message;
  element.hidden = message === "";
}

/** @param {unknown} error */
export function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}
