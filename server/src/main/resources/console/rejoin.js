// The same steps as `idgraph unblock --rejoin` takes after the unblock.

import { count, number } from "./text.js";
import { notice } from "./widgets.js";

/** @import { Event, Hold, TenantApi } from "./api.js" */

const EVENTS_PER_REQUEST = 1000;

/**
 * The pairs that wait only because a block once held them. Those that it cut go first, so that whoever provoked the
 * block cannot take the place of the identifier's owner.
 * @param {TenantApi} tenant
 * @param {string} identifier
 */
export async function leftByBlock(tenant, identifier) {
  const [holds, isBlocked] = await Promise.all([tenant.allHeld(identifier), tenant.blockTest()]);
  return holds
    .filter(({ pair, reason, was_linked }) => (was_linked || reason === "blocked") && !pair.some(isBlocked))
    .sort(
      (a, b) =>
        Number(b.was_linked) - Number(a.was_linked) ||
        weakness(a.pair[0]) - weakness(b.pair[0]) ||
        weakness(a.pair[1]) - weakness(b.pair[1]) ||
        (a.ts ?? 0) - (b.ts ?? 0),
    );
}

/** Logins and emails go first, since a weak end could not join them. @param {string} end */
function weakness(end) {
  return end.startsWith("login:") ? 0 : /^email(_sha256)?:/.test(end) ? 1 : 2;
}

/** @param {TenantApi} tenant @param {string} identifier @param {Hold[]} holds @param {string} id */
export async function rejoin(tenant, identifier, holds, id) {
  /** @type {Event[]} A retry could not bring back a second email, and a link counts only above the mark. */
  const events = holds.map(({ pair, ts, was_linked }) =>
    was_linked
      ? { op: "link", id, ts: (ts ?? 0) + 1, confirmed: true, identifiers: pair }
      : { op: "retry", id, ts: ts ?? 0, identifiers: pair },
  );
  const results = [];
  for (let from = 0; from < events.length; from += EVENTS_PER_REQUEST) {
    results.push(...(await tenant.send(events.slice(from, from + EVENTS_PER_REQUEST))));
  }
  const stillHeld = new Set((await tenant.allHeld(identifier)).map(({ pair }) => JSON.stringify(pair)));
  const linked = results.filter(
    ({ status }, index) =>
      status === "applied" || (status === "duplicate" && !stillHeld.has(JSON.stringify(holds[index]?.pair))),
  ).length;
  const title = `Linked ${number(linked)} of ${count(holds.length, "pair")}`;
  const profile = `Its profile has ${count((await tenant.resolve(identifier)).size, "identifier")}.`;
  return linked === holds.length
    ? notice("good", title, profile)
    : notice("warning", title, profile, "Those that the policy keeps apart are listed under Held links.");
}
