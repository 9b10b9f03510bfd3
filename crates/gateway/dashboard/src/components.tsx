// Small components that several panels use.

import type { ComponentChildren } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";
import { downloadFile, type QueryParameters } from "./api";
import { hasQuorum, useBasin, type Device } from "./basin";
import type { Resource } from "./resource";
import { formatLink } from "./route";
import { formatTime, Zone } from "./time";

const MAX_INLINE_ITEMS = 8;

export function formatCount(count: number, noun?: string): string {
  return count.toLocaleString("en") + (noun ? ` ${noun}${count === 1 ? "" : "s"}` : "");
}

export function Time({ time }: { time: number | string }) {
  return <time dateTime={new Date(time).toISOString()}>{formatTime(time, useContext(Zone))}</time>;
}

export function Badge({ style, children }: { style: string; children?: ComponentChildren }) {
  return <span class={`badge ${style}`}>{children ?? style}</span>;
}

export function DeviceLink({ kind, id }: Pick<Device, "kind" | "id">) {
  if (useBasin().map.is_limited && kind === "station") return <>{id}</>;
  return <a href={formatLink({ [kind]: id })}>{id}</a>;
}

export function CellLink({ id }: { id: number | string }) {
  return <a href={formatLink({ cell: String(id) })}>cell-{id}</a>;
}

/** The heading of the panel, which takes the focus and comes into view when the subject changes. */
export function PanelHeading({ subject, children }: { subject: string; children?: ComponentChildren }) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => heading.current?.focus(), [subject]);
  return (
    <h2 ref={heading} tabIndex={-1}>
      <span class="title">{subject}</span> {children}
    </h2>
  );
}

interface TableProperties {
  label: string;
  columns: ComponentChildren[];
  rows: ComponentChildren[][];
}

export function Table({ label, columns, rows }: TableProperties) {
  return (
    <div hidden={rows.length === 0} class="scroll" tabIndex={0} role="group" aria-label={label}>
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th scope="col">{column}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr>
              {row.map((cell) => (
                <td>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

export function Facts({ facts }: { facts: [string, ComponentChildren][] }) {
  return <dl>{facts.map(([name, value]) => [<dt>{name}</dt>, <dd>{value ?? "unknown"}</dd>])}</dl>;
}

/** Items separated by commas. A long list starts collapsed. */
export function InlineList<T>({ items, render }: { items: T[]; render: (item: T) => ComponentChildren }) {
  const [isExpanded, setExpanded] = useState(false);
  const visibleItems = isExpanded ? items : items.slice(0, MAX_INLINE_ITEMS);
  return (
    <>
      {visibleItems.map((item, index) => [index > 0 && ", ", render(item)])}{" "}
      {items.length > MAX_INLINE_ITEMS && (
        <button class="link" aria-expanded={isExpanded} onClick={() => setExpanded(!isExpanded)}>
          {isExpanded ? "show fewer" : `show all ${formatCount(items.length)}`}
        </button>
      )}{" "}
    </>
  );
}

/** Shows the data of `resource`, or why there are none, and marks them if they are out of date. */
export function Loaded<T>({ resource, children }: { resource: Resource<T>; children: (data: T) => ComponentChildren }) {
  const { data, error, isOutOfDate, requestedAt } = resource;
  if (data === undefined) return error ? <p role="alert">Cannot load this: {error}</p> : <p class="muted">Loading…</p>;
  return (
    <div class={isOutOfDate ? "out-of-date" : ""}>
      <p class="notice" hidden={!isOutOfDate}>
        Out of date: as of <Time time={requestedAt!} />
        {error ? `, because ${error}` : "; reloading"}
      </p>
      <div class="data">{children(data)}</div>
    </div>
  );
}

interface DownloadProperties {
  label: string;
  path: string;
  /** Returns the request's parameters and the file's name at the time of the click, or throws. */
  describe: () => [QueryParameters, string];
  /** An error is outdated once this changes. */
  selectionKey?: string;
}

export function Download({ label, path, describe, selectionKey }: DownloadProperties) {
  const [state, setState] = useState<{ isBusy?: boolean; error?: string }>({});
  // An error is outdated once a cell regains its quorum.
  const quorumCount = useBasin().map.cell_health.filter(hasQuorum).length;
  const lastQuorumCount = useRef(quorumCount);
  useEffect(() => {
    if (quorumCount > lastQuorumCount.current) setState(({ isBusy }) => ({ isBusy }));
    lastQuorumCount.current = quorumCount;
  }, [quorumCount]);
  useEffect(() => setState(({ isBusy }) => ({ isBusy })), [selectionKey]);
  const startDownload = () => {
    if (state.isBusy) return;
    setState({ isBusy: true });
    const download = async () => downloadFile(path, ...describe());
    download().then(
      () => setState({}),
      (error: Error) => setState({ error: error.message }),
    );
  };
  return (
    <>
      <button aria-busy={state.isBusy} onClick={startDownload}>
        {state.isBusy ? "Downloading…" : label}
      </button>
      {state.error && <p role="alert">The download failed: {state.error}</p>}
    </>
  );
}
