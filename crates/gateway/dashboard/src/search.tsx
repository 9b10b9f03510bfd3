// A combo box over the sites, sensors and stations. It searches in the page, so results never lag the text.

import { useId, useMemo, useState } from "preact/hooks";
import { useBasin, type Device } from "./basin";
import type { Route } from "./route";

const MAX_RESULT_COUNT = 12;

interface Entry {
  kind: "site" | Device["kind"];
  id: string;
  note: string;
  foldedId: string;
  foldedNote: string;
}

function foldText(text: string): string {
  return text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().trim();
}

function listEntries(devices: Device[]): Entry[] {
  const createEntry = (kind: Entry["kind"], id: string, note = "") => ({
    kind,
    id,
    note,
    foldedId: foldText(id),
    foldedNote: foldText(note),
  });
  const sites = new Set(devices.flatMap((device) => [device.site ?? [], device.formerSites].flat()));
  return [
    ...devices.map(({ kind, id, site, notes }) => createEntry(kind, id, [site ?? [], ...notes].flat().join(", "))),
    ...[...sites].map((site) => createEntry("site", site)),
  ];
}

/** Returns the best matches: exact ones, then prefixes, then other parts of an identifier, then notes. One beyond the limit shows that there are more. */
function findMatches(entries: Entry[], text: string): Entry[] {
  const query = foldText(text);
  const tests: ((entry: Entry) => boolean)[] = [
    (entry) => entry.id === text.trim(),
    (entry) => entry.foldedId === query,
    (entry) => entry.foldedId.startsWith(query),
    (entry) => entry.foldedId.includes(query),
    (entry) => `${entry.foldedNote},`.includes(` ${query},`),
    (entry) => entry.foldedNote.includes(query),
  ];
  const matches = new Set<Entry>();
  for (const isMatch of query ? tests : []) {
    for (const entry of entries) if (matches.size <= MAX_RESULT_COUNT && isMatch(entry)) matches.add(entry);
  }
  return [...matches];
}

interface SearchProperties {
  label: string;
  onlySites?: boolean;
  getLink: (subject: Route) => string;
}

export function Search({ label, onlySites, getLink }: SearchProperties) {
  const { devices } = useBasin();
  const listId = useId();
  const entries = useMemo(() => listEntries(devices).filter(({ kind }) => !onlySites || kind === "site"), [devices]);
  const [{ text, activeIndex }, setState] = useState({ text: "", activeIndex: 0 });
  const allMatches = useMemo(() => findMatches(entries, text), [entries, text]);
  const matches = allMatches.slice(0, MAX_RESULT_COUNT);
  const clearText = () => setState({ text: "", activeIndex: 0 });
  const openEntry = ({ kind, id }: Entry) => {
    location.hash = getLink(kind === "site" ? { site: [id] } : { [kind]: id });
    clearText();
  };
  const handleKey = (event: KeyboardEvent) => {
    // The key may arrive before the page has rendered the last input.
    const { value } = event.currentTarget as HTMLInputElement;
    const step = { ArrowDown: 1, ArrowUp: matches.length - 1 }[event.key];
    const entry = value === text ? matches[activeIndex] : findMatches(entries, value)[0];
    if (event.key === "Enter" && entry) openEntry(entry);
    else if (event.key === "Escape") clearText();
    else if (step !== undefined && entry) setState({ text, activeIndex: (activeIndex + step) % matches.length });
    else return;
    event.preventDefault();
  };
  return (
    <div class="search">
      <input
        type="text"
        role="combobox"
        autocomplete="off"
        aria-label={label}
        aria-controls={listId}
        aria-expanded={matches.length > 0}
        aria-activedescendant={matches.length > 0 ? `${listId}-${activeIndex}` : undefined}
        placeholder={label}
        value={text}
        onInput={(event) => setState({ text: event.currentTarget.value, activeIndex: 0 })}
        onKeyDown={handleKey}
      />
      <ul id={listId} class="results" role="listbox" aria-label="Results" hidden={matches.length === 0}>
        {matches.map((entry, index) => (
          <li
            id={`${listId}-${index}`}
            role="option"
            aria-selected={index === activeIndex}
            onClick={() => openEntry(entry)}
          >
            {entry.id} <small>{[entry.kind, entry.note].filter(Boolean).join(" · ")}</small>
          </li>
        ))}
        {allMatches.length > matches.length && (
          <li role="option" aria-disabled aria-selected={false}>
            <small>More match. Type further to find them.</small>
          </li>
        )}
      </ul>
      <p class="results" role="status" hidden={matches.length > 0 || text.trim() === ""}>
        Nothing matches.
      </p>
    </div>
  );
}
