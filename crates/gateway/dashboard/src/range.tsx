// The time range of the route, and the controls that change it.

import { useContext, useEffect, useState } from "preact/hooks";
import { changeRoute, formatChange, type Route } from "./route";
import { DAY_MS, formatLocalTime, parseLocalTime, Zone } from "./time";

const RANGES_MS: Record<string, number> = {
  "1 h": DAY_MS / 24,
  "1 d": DAY_MS,
  "30 d": 30 * DAY_MS,
  "1 y": 365 * DAY_MS,
};
const DEFAULT_RANGE = "1 d";
const MIN_RANGE_MS = 1000;

/** The start and the end, in Unix milliseconds. */
export type Range = [number, number];

/** Returns the range of `route`. One that ends now starts at `earliestMs` at the earliest. */
export function getRange(route: Route, earliestMs: number): Range {
  const toMs = Date.parse(route.to ?? "") || Math.ceil(Date.now() / 1000) * 1000;
  const lengthMs = RANGES_MS[route.range ?? DEFAULT_RANGE] ?? DAY_MS;
  const startMs = Math.min(Math.floor(earliestMs / 1000) * 1000, toMs - MIN_RANGE_MS);
  const fromMs = Date.parse(route.from ?? "");
  return [Number.isNaN(fromMs) ? Math.max(toMs - lengthMs, startMs) : fromMs, toMs];
}

export function formatRange([fromMs, toMs]: Range): { from: string; to: string } {
  return { from: new Date(fromMs).toISOString(), to: new Date(toMs).toISOString() };
}

/** Selects the whole seconds that cover `range`. */
export function selectRange([fromMs, toMs]: Range): void {
  const startMs = Math.max(0, Math.floor(fromMs / 1000) * 1000);
  changeRoute({
    range: undefined,
    ...formatRange([startMs, Math.max(Math.ceil(toMs / 1000) * 1000, startMs + MIN_RANGE_MS)]),
  });
}

/** The range as the user types it. */
export interface RangeDraft {
  texts: string[];
  isEdited: boolean;
  error?: string;
  setTexts: (texts: string[]) => void;
  /** Lets the inputs follow the range again, unless they have been edited. */
  releaseTexts: () => void;
  /** Selects the typed range, if it has been edited. Returns the error, if it is invalid. */
  applyTexts: () => string | undefined;
}

export function useRangeDraft(route: Route, range: Range): RangeDraft {
  const zone = useContext(Zone);
  const key = [route.range, route.from, route.to, zone].join();
  // While the user edits, a range that ends now must not overwrite the inputs.
  const [state, setState] = useState<{ key: string; texts: string[]; isEdited: boolean; error?: string }>();
  const draft = state?.key === key ? state : undefined;
  // An abandoned draft must not return with its range.
  useEffect(() => setState((current) => (current?.key === key ? current : undefined)), [key]);
  const texts = draft?.texts ?? range.map((time) => formatLocalTime(time, zone));
  const applyTexts = () => {
    if (!draft?.isEdited) return;
    const [starts, ends] = texts.map((text) => parseLocalTime(text, zone));
    let error;
    if (texts.includes("")) error = "Enter a complete start and end.";
    else if (starts.length !== 1 || ends.length !== 1)
      error = `The clocks of ${zone} skip or repeat that time. Choose the time zone UTC to enter it.`;
    else if (starts[0] >= ends[0]) error = "The start must be before the end.";
    else selectRange([starts[0], ends[0]]);
    setState(error ? { ...draft, error } : undefined);
    return error;
  };
  const setTexts = (next: string[]) =>
    setState({ key, texts: next, isEdited: Boolean(draft?.isEdited) || next !== texts });
  const releaseTexts = () => setState((current) => (current?.isEdited ? current : undefined));
  return { texts, isEdited: Boolean(draft?.isEdited), error: draft?.error, setTexts, releaseTexts, applyTexts };
}

function RangeForm({ draft: { texts, error, setTexts, releaseTexts, applyTexts } }: { draft: RangeDraft }) {
  const zone = useContext(Zone);
  const submitRange = (event: Event) => {
    event.preventDefault();
    applyTexts();
  };
  return (
    <form class="toolbar" onSubmit={submitRange}>
      {["From", "To"].map((label, index) => (
        <label>
          {label}{" "}
          <input
            type="datetime-local"
            step="1"
            min="1970-01-02T00:00"
            max="9999-01-01T00:00"
            required
            value={texts[index]}
            onFocus={() => setTexts(texts)}
            onBlur={releaseTexts}
            onInput={(event) => setTexts(texts.with(index, event.currentTarget.value))}
          />
        </label>
      ))}
      <span class="muted">{zone}</span>
      <button>Show</button>
      {error && <p role="alert">{error}</p>}
    </form>
  );
}

export function RangeControls({ route, range, draft }: { route: Route; range: Range; draft: RangeDraft }) {
  const [fromMs, toMs] = range;
  const moves = { Earlier: [-0.5, -0.5], "Zoom in": [0.25, -0.25], "Zoom out": [-0.5, 0.5], Later: [0.5, 0.5] };
  return (
    <>
      <div class="toolbar">
        <span class="segmented">
          {Object.keys(RANGES_MS).map((name) => (
            <a
              class="button"
              href={formatChange({ range: name, from: undefined, to: undefined })}
              aria-current={!route.from && name === (route.range ?? DEFAULT_RANGE)}
            >
              {name}
            </a>
          ))}
        </span>
        <span class="segmented">
          {Object.entries(moves).map(([name, [start, end]]) => (
            <button onClick={() => selectRange([fromMs + start * (toMs - fromMs), toMs + end * (toMs - fromMs)])}>
              {name}
            </button>
          ))}
        </span>
      </div>
      <RangeForm draft={draft} />
    </>
  );
}
