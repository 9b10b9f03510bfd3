// What revocations have removed from the totals of the selected sites.

import type { Voided } from "./api";

export function VoidedNotices({ devices, records }: Voided) {
  return (
    <>
      {devices.map((device) => (
        <p class="notice">
          The device {device.name ?? device.id} of {device.site} is voided, and is not in the total. Its volume alone:{" "}
          {device.volume}.
        </p>
      ))}
      {records.map((record) => (
        <p class="notice">
          The {record.kind} {record.id.slice(0, 12)} of {record.variable} at {record.site} is voided, and has no effect.
        </p>
      ))}
    </>
  );
}
