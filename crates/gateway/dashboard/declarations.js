// The declaration log.

import { createBadge, createElement, createTable, createTime, formatCount, formatTime, getElement } from "./dom.js";
import { formatRoute } from "./route.js";

/** @import {Declaration} from "./api.js" */

const MAX_ROW_COUNT = 200;
const MAX_SUBJECT_COUNT = 5;

/** @param {Declaration} declaration */
function createSubjects({ sensors, stations }) {
  const links = sensors
    .slice(0, MAX_SUBJECT_COUNT)
    .map((sensor) => createElement("a", { href: formatRoute({ sensor }) }, sensor));
  const remainder = sensors.length > links.length ? [`and ${formatCount(sensors.length - links.length)} more`] : [];
  return createElement(
    "div",
    {},
    ...[...links, ...remainder, ...stations].map((subject) => createElement("div", { class: "subject" }, subject)),
  );
}

/** @param {Declaration} declaration */
function createReason({ reason, declared_at, declared_by, withdrawal }) {
  const lines = [reason, createElement("small", {}, `${declared_by}, ${formatTime(declared_at)}`)];
  if (withdrawal) {
    const author = `${withdrawal.withdrawn_by}, ${formatTime(withdrawal.withdrawn_at)}`;
    lines.push(`Withdrawn: ${withdrawal.reason}`, createElement("small", {}, author));
  }
  return createElement("div", {}, ...lines.map((line) => createElement("div", {}, line)));
}

/** @param {Declaration[]} declarations Oldest first. */
export function renderDeclarations(declarations) {
  const rows = declarations
    .slice(-MAX_ROW_COUNT)
    .reverse()
    .map((declaration) => [
      createSubjects(declaration),
      createTime(declaration.compromised_at),
      createReason(declaration),
      declaration.withdrawal ? createBadge("unknown", "withdrawn") : createBadge("declared", "in force"),
    ]);
  const table = createTable(["Subject", "Compromised at (T)", "Reason", "Status"], rows);
  const omittedCount = declarations.length - rows.length;
  getElement("declarations").replaceChildren(
    rows.length > 0 ? table : "No compromise has been declared.",
    omittedCount > 0
      ? createElement("a", { href: "api/v1/declarations" }, `${formatCount(omittedCount)} older declarations`)
      : "",
  );
}
