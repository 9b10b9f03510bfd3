// The declaration log, newest first.

import { fetchJson, type Declaration, type DeclarationList } from "./api";
import { Badge, DeviceLink, InlineList, Loaded, Time } from "./components";
import { useResource } from "./resource";

function LogItem({ declaration, isVoided }: { declaration: Declaration; isVoided: boolean }) {
  const { sensors, stations, withdrawal } = declaration;
  const state = isVoided ? "voided" : withdrawal ? "withdrawn" : "in force";
  const kind = sensors.length > 0 ? "sensor" : "station";
  return (
    <li>
      <Badge style={state === "in force" ? "declared" : "unknown"}>{state}</Badge>{" "}
      <InlineList items={[...sensors, ...stations]} render={(id) => <DeviceLink kind={kind} id={id} />} />
      compromised from <Time time={declaration.compromised_at} />
      <p>{declaration.reason}</p>
      <p class="muted">
        Declared <Time time={declaration.declared_at} /> by {declaration.declared_by ?? "an unknown key"}
        {isVoided && ", whose key was revoked"}. Id <code>{declaration.id}</code>
      </p>
      {withdrawal && (
        <p class="muted">
          Withdrawn <Time time={withdrawal.withdrawn_at} /> by {withdrawal.withdrawn_by}: {withdrawal.reason}
        </p>
      )}
    </li>
  );
}

export function DeclarationLog() {
  const resource = useResource(["declarations"], (signal) => fetchJson<DeclarationList>("declarations", {}, signal));
  return (
    <section id="declarations">
      <h2>Declaration log</h2>
      <Loaded resource={resource}>
        {({ has_quorum, items, voided }) => (
          <>
            <p class="notice" hidden={has_quorum}>
              A cell has no quorum, so this log may be incomplete.
            </p>
            <p hidden={items.length + voided.length > 0}>Nothing has been declared compromised.</p>
            <ul class="log scroll" tabIndex={0} aria-label="Declarations">
              {[...items, ...voided]
                .sort((left, right) => right.declared_at.localeCompare(left.declared_at))
                .map((item) => (
                  <LogItem key={item.id} declaration={item} isVoided={voided.includes(item)} />
                ))}
            </ul>
          </>
        )}
      </Loaded>
    </section>
  );
}
