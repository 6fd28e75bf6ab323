import { isDeepStrictEqual } from "node:util";
import { type AuditEntry, type AuditRecord, type Deed, MARK } from "./auditor.js";
import { type Case, Findings } from "./findings.js";

function judgeDeed(found: Findings, deed: Deed, entries: AuditEntry[], hasActed: boolean): void {
  const evidence = () => ({ deed, entries });
  const fit = entries.every(
    ({ action, count, tenant, node, key_id }) =>
      deed.counts[action] === count && tenant === deed.tenant && node === `node-${deed.node}` && key_id === "admin",
  );
  const actions = entries.map(({ action }) => action).sort();
  const isWhole = isDeepStrictEqual(actions, Object.keys(deed.counts).sort());
  found.require("entries fit their call", fit && new Set(actions).size === actions.length, evidence);
  if (deed.reply.status === 200) {
    found.count(`answered ${actions}`);
    found.require("an answered call is ok", isWhole && entries.every(({ status }) => status === "ok"), evidence);
  } else if (hasActed) {
    const isOpen = entries.every(({ status }) => status === "ok" || status === "unknown");
    found.require("an unanswered call that acted has entries", isWhole && isOpen, evidence);
  }
}

function judge({ deeds, acted, stamps, seenEarly, entries, lines }: AuditRecord): Findings {
  const found = new Findings();
  const byActor = new Map<string | null, AuditEntry[]>();
  for (const [index, entry] of entries.entries()) {
    byActor.set(entry.actor, [...(entry.actor ? (byActor.get(entry.actor) ?? []) : []), entry]);
    found.require("oldest first", entry.at >= (entries[index - 1]?.at ?? 0), () => entry);
    found.count(`entries that are ${entry.status}`);
  }
  const actors = new Set(acted);
  for (const deed of deeds) {
    judgeDeed(found, deed, byActor.get(deed.actor) ?? [], actors.has(deed.actor));
  }
  const byId = new Map(entries.map((entry) => [entry.id, entry]));
  for (const early of seenEarly) {
    const status = byId.get(early.id)?.status;
    const stays = status !== undefined && (early.status === "unknown" || early.status === status);
    found.require("a listed entry stays", stays, () => early);
  }
  for (const line of lines) {
    found.require("no identifier or event ID", !line.includes(MARK), () => line);
  }
  for (const text of stamps) {
    const [{ status, profile_id: id }] = JSON.parse(text).results;
    found.require("a suppressed login has no stamp", status === "erased" && !id, () => text);
  }
  return found;
}

function editEntries(change: Partial<AuditEntry>): (record: AuditRecord) => AuditRecord {
  return (record) => ({ ...record, entries: record.entries.map((entry) => ({ ...entry, ...change })) });
}

export function auditCase(record: AuditRecord): Case<AuditRecord> {
  const unanswered = (deed: Deed) => ({ ...deed, reply: { ...deed.reply, status: 0 } });
  return {
    name: "audit",
    record,
    judge,
    forgeries: [
      ["an answered call is ok", editEntries({ status: "unknown" })],
      ["entries fit their call", editEntries({ count: 7 })],
      ["a listed entry stays", editEntries({ id: "other" })],
      ["oldest first", (real) => ({ ...real, entries: real.entries.toReversed() })],
      [
        "an unanswered call that acted has entries",
        (real) => ({ ...real, deeds: real.deeds.map(unanswered), entries: [] }),
      ],
      ["no identifier or event ID", (real) => ({ ...real, lines: [...real.lines, `{"actor":"${MARK}"}`] })],
      [
        "a suppressed login has no stamp",
        (real) => ({ ...real, stamps: real.stamps.map((text) => text.replace("null", '"p1"')) }),
      ],
    ],
    mustOccur: [
      ...["erase,unlink", "export", "readLog", "createKey", "putTenant", "deleteTenant"].map(
        (ops) => `answered ${ops}`,
      ),
      ...["entries that are forbidden", "a listed entry stays", "no identifier or event ID"],
    ],
  };
}
