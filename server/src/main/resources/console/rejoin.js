// The same steps as `idgraph unblock --rejoin` takes after the unblock.

import { count, number, splitIdentifier } from "./text.js";
import { notice } from "./widgets.js";

/** @import { Event, Hold, Link, TenantApi } from "./api.js" */

const EVENTS_PER_REQUEST = 1000;
/** The empty one stands for the tenant's own types. */
const RANKS = ["login", "email", "", "phone", "device", "cookie"];

/**
 * The pairs that the identifier's last block was holding. Those that it cut go first, so that whoever provoked the
 * block cannot take the place of the identifier's owner.
 * @param {TenantApi} tenant
 * @param {string} identifier
 */
export async function leftByBlock(tenant, identifier) {
  return (await tenant.allHeld(identifier))
    .filter((hold) => hold.by_last_block)
    .sort(
      (a, b) =>
        Number(b.was_linked) - Number(a.was_linked) ||
        weakness(a.pair[1]) - weakness(b.pair[1]) ||
        weakness(a.pair[0]) - weakness(b.pair[0]) ||
        (a.ts ?? 0) - (b.ts ?? 0),
    );
}

/** Strong pairs go first, since a weak one could not join what they join. @param {string} end */
function weakness(end) {
  const rank = RANKS.indexOf(splitIdentifier(end).type.replace(/_sha256$/, ""));
  return rank < 0 ? RANKS.indexOf("") : rank;
}

/** Automatic repair needs no help. @param {TenantApi} tenant @param {Hold[]} holds */
export async function needsRejoin(tenant, holds) {
  return holds.some((hold) => hold.by_last_block) && !(await tenant.summary()).auto_repair;
}

/** @param {TenantApi} tenant @param {string} identifier @param {Hold[]} holds @param {string} id */
export async function rejoin(tenant, identifier, holds, id) {
  if (await tenant.isBlocked(identifier)) {
    return notice("warning", "Blocked again", "Its pairs stay held until it is unblocked.");
  }
  if (holds.length === 0) {
    return notice("neutral", "Nothing to rejoin", "No pair is waiting because of its last block.");
  }
  /** @type {Event[]} Only a retry cannot undo a retraction that comes meanwhile. */
  const events = holds.map(({ pair, ts }) => ({ op: "retry", id, ts: ts ?? 0, identifiers: pair }));
  for (let from = 0; from < events.length; from += EVENTS_PER_REQUEST) {
    await tenant.send(events.slice(from, from + EVENTS_PER_REQUEST));
  }
  const [profile, stillHeld] = await Promise.all([tenant.links(identifier), tenant.allHeld(identifier)]);
  const linked = await countLinked(tenant, holds, profile.links, stillHeld);
  const title = `Linked ${number(linked)} of ${count(holds.length, "pair")}`;
  const size = `Its profile has ${count(profile.size, "identifier")}.`;
  return linked === holds.length
    ? notice("good", title, size)
    : notice("warning", title, size, "The others are listed under Held links, unless they have been retracted.");
}

/**
 * @param {TenantApi} tenant
 * @param {Hold[]} tried
 * @param {Link[]} links some of those that there are now
 * @param {Hold[]} stillHeld
 */
async function countLinked(tenant, tried, links, stillHeld) {
  const nameOf = (/** @type {Link} */ { pair }) => JSON.stringify(pair.toSorted());
  const listed = new Set(links.map(nameOf));
  const held = new Set(stillHeld.map(nameOf));
  let linked = 0;
  for (const hold of tried) {
    const name = nameOf(hold);
    if (listed.has(name) || (!held.has(name) && (await tenant.explain(...hold.pair)).links.length === 1)) {
      linked++;
    }
  }
  return linked;
}
