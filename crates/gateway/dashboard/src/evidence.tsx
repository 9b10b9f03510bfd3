// The evidence for one reading, and the terms that it uses.

import type { ComponentChildren } from "preact";
import { fetchJson, type Reading, type Evidence } from "./api";
import { Badge, DeviceLink, Facts, Loaded, PanelHeading, Table, Time } from "./components";
import { useResource } from "./resource";
import { TheftWarning } from "./theft";
import { formatDuration } from "./time";

const TERMS = [
  [<Badge style="verified" />, "A quorum of independent notaries vouched for the reading's index, time and values."],
  [<Badge style="pending" />, "Its proof has not arrived yet, or too few notaries answer at the moment."],
  [<Badge style="tainted" />, "It is dated at or after the time from which its sensor is compromised."],
  [<Badge style="unverifiable" />, "The evidence cannot prove it."],
  ["Cell", "The stations that store and check one group of sensors. Each of them is a notary."],
  ["Quorum", "The number of a cell's notaries that must agree."],
  ["Witness", "A short code that only the sensor and one notary can compute, from keys that the sensor then erases."],
  ["Testimony", "A notary's signed statement that a witness was valid, with the time at which the reading arrived."],
  ["Seal", "A signed, compact copy of many readings, which replaces their testimony."],
  ["Key period", "The hour of a notary's signing key. The key is erased afterwards."],
  ["Rating", "A signed table or formula that derives a variable, such as discharge, from the measured stage."],
  ["Qualifier", "What signed annotations and ratings say about a value. They never change a measurement or a verdict."],
  ["Clock bound", "How far the sensor's clock could have been from the stations' when it took the reading."],
];

const WITHOUT_QUORUM = {
  verdict: "pending",
  reason: "no_quorum",
  explanation: "Too few notaries answer at the moment.",
} as const;

export function Glossary() {
  return <dl>{TERMS.map(([term, meaning]) => [<dt>{term}</dt>, <dd>{meaning}</dd>])}</dl>;
}

type Row = Reading["values"][number];

export function formatValue({ value, claimed_value: claimed, corrected_value: corrected, unit }: Row): string {
  if (claimed !== null) return `${claimed} ${unit} (claimed, not proved)`;
  const formatNumber = (number: string | null) => (number === null ? "missing" : `${number} ${unit}`.trim());
  return (
    formatNumber(value) + (corrected === null || corrected === value ? "" : `, corrected to ${formatNumber(corrected)}`)
  );
}

export function formatQualifier({ qualifier }: Row): string {
  return qualifier?.replaceAll(";", "; ") ?? "";
}

export function formatRow(row: Row): string {
  return formatValue(row) + (row.qualifier === null ? "" : ` (${formatQualifier(row)})`);
}

function Details({ reading, evidence }: { reading: Reading; evidence: Evidence }) {
  const notaryCount = new Set(reading.vouches.map((vouch) => vouch.station)).size;
  return (
    <>
      <p class="explanation">
        <Badge style={reading.verdict} /> {reading.explanation}
      </p>
      <Facts
        facts={[
          ...reading.values.map((item): [string, ComponentChildren] => [
            item.variable,
            [formatRow(item), item.rating && [", derived with the rating ", <code>{item.rating}</code>]],
          ]),
          ["Taken", <Time time={reading.timestamp} />],
          ["Clock bound", reading.clock_error_ms === null ? null : `± ${formatDuration(reading.clock_error_ms)}`],
          ["Received", reading.received_at ? <Time time={reading.received_at} /> : "not certified"],
          [
            "Signed by",
            reading.reason === "no_quorum"
              ? null
              : `${notaryCount} of the ${evidence.slot_count} notaries; a quorum is ${evidence.quorum_size}`,
          ],
        ]}
      />
      <Table
        label="Signatures"
        columns={["Notary", "Evidence", "Received", "Key period from"]}
        rows={reading.vouches.map((vouch) => [
          [<DeviceLink kind="station" id={vouch.station} />, " ", vouch.is_declared && <Badge style="declared" />],
          vouch.kind,
          vouch.received_at ? <Time time={vouch.received_at} /> : "not stated",
          <Time time={vouch.key_period_start} />,
        ])}
      />
    </>
  );
}

interface EvidenceProperties {
  selection: { sensor: string; index: string; timestamp?: string };
  hasQuorum: boolean;
}

export function EvidencePanel({ selection, hasQuorum }: EvidenceProperties) {
  const resource = useResource([selection], (signal) => fetchJson<Evidence>("evidence", selection, signal));
  const renderReading = (reading: Reading, evidence: Evidence) => (
    <>
      <Details reading={hasQuorum ? reading : { ...reading, ...WITHOUT_QUORUM }} evidence={evidence} />
      <TheftWarning sensor={selection.sensor} timestamp={reading.timestamp} />
    </>
  );
  return (
    <section id="reading">
      <PanelHeading subject={`Reading ${selection.index} of ${selection.sensor}`} />
      <Loaded resource={resource}>
        {(evidence) => evidence.items.map((reading) => renderReading(reading, evidence))}
      </Loaded>
      <details>
        <summary>Glossary</summary>
        <Glossary />
      </details>
    </section>
  );
}
