// The warning about a sensor that its cell has declared, and the command with which an operator confirms it.

import { useBasin } from "./basin";
import { Time } from "./components";

/** Quotes `word` for a POSIX shell. */
function quoteWord(word: string): string {
  return /^[\w.:-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`;
}

/** Without `timestamp` it warns about the sensor, and with it about that reading if it is in doubt. */
export function TheftWarning({ sensor, timestamp }: { sensor: string; timestamp?: string }) {
  const declaration = useBasin().map.cell_declarations.find(({ id }) => id === sensor);
  if (!declaration) return null;
  const { cause, suspect_from_ms: fromMs, compromised_at_ms: toMs, remedy } = declaration;
  if (timestamp && (Date.parse(timestamp) < fromMs || Date.parse(timestamp) >= toMs)) return null;
  return (
    <p class="notice">
      {cause === "fork"
        ? `The stations found contradictory readings made with the keys of ${sensor}, dated from `
        : `${sensor} reported that its enclosure was opened, at `}
      <Time time={fromMs} />.{" "}
      {fromMs < toMs && ["Verified readings from then until ", <Time time={toMs} />, " may be a thief's. "]}
      {remedy && !timestamp && (
        <>
          To taint them, run <code>pastnet {remedy.map(quoteWord).join(" ")}</code>.
          {cause === "fork" && " If the sensor was only restored from a backup, withdraw the declaration."}
        </>
      )}
    </p>
  );
}
