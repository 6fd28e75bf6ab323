// An answer to an event that was sent twice says only "duplicate", so every outcome is read from the graph.

import { html } from "./dom.js";
import { count, heldBecause, visible } from "./text.js";
import { identifierLabel } from "./view.js";
import { notice } from "./widgets.js";

/**
 * @import { Event, Result } from "./api.js"
 * @import { View } from "./view.js"
 */

const MOST_STEPS_SHOWN = 12;
const MOST_MEMBERS_NAMED = 3;

/** @param {View} view @param {Event} event @param {Result} result */
export async function outcomeOf(view, { op, identifiers: [first = "", second = ""] }, result) {
  if (result.reason === "profile_changed") {
    return notice("warning", "The profile has changed", "Nothing was erased. Close this to see who is in it now.");
  }
  if (result.status === "erased" && (op === "release" || op === "retry")) {
    return notice("warning", "Not linked", "One of the two has been erased.");
  }
  if (result.status === "refused") {
    return notice("bad", "Refused", visible(result.message ?? ""));
  }
  const saved =
    result.status === "duplicate" ? "An earlier attempt was saved." : `Saved at position ${result.position}.`;
  if (op === "erase") {
    return erasure(view, result, saved);
  }
  if (op === "unsuppress" && result.status === "duplicate") {
    return notice("warning", "Its outcome was lost", "A later suppression would stay. Unsuppress again to see.", saved);
  }
  if (op === "unsuppress") {
    return unsuppression(result, saved);
  }
  try {
    if (op === "block" || op === "unblock") {
      return await blockOutcome(view, op, first, saved);
    }
    return await (op === "unlink" ? retraction(view, first, second, saved) : link(view, first, second, result, saved));
  } catch {
    return notice("warning", "Saved, but its outcome could not be read", "Look the identifiers up to see it.", saved);
  }
}

/** @param {Result} result @param {string} saved */
function unsuppression({ status, removed }, saved) {
  if (status === "stale") {
    return notice("warning", "Still suppressed", "Its suppression is dated later than this action.", saved);
  }
  const others =
    "An erasure also suppresses the person's logins and emails. A link that names one of those is dropped until that is unsuppressed too.";
  if (removed === 0) {
    return notice(
      "warning",
      "Nothing was lifted",
      "It was not suppressed. Check its type and its spelling.",
      others,
      saved,
    );
  }
  // A cluster tells how many it lifted only once its upgrade is finalized.
  return notice("good", removed ? "Suppression lifted" : "This identifier is not suppressed", others, saved);
}

/** @param {View} view @param {Result} result @param {string} saved */
function erasure(view, { removed, held_partners: partners = [], suppressed = [] }, saved) {
  if (removed === 0) {
    return notice("warning", "Nothing was removed", "No profile had this identifier any more.", saved);
  }
  const left =
    partners.length > 0
      ? [
          "Only held pairs tied these to the profile. They stay, since they may be somebody else's:",
          ...partners.map((partner) => view.link(partner)),
        ]
      : [];
  return notice(
    left.length > 0 ? "warning" : "good",
    removed ? `Erased ${count(removed, "identifier")}` : "Erased",
    suppressed.length > 0 && "These are suppressed. Note them, since they cannot be listed later:",
    ...suppressed.map((identifier) => identifierLabel(identifier)),
    ...left,
    saved,
  );
}

/** @param {View} view @param {"block" | "unblock"} op @param {string} identifier @param {string} saved */
async function blockOutcome(view, op, identifier, saved) {
  if (await view.tenant.isBlocked(identifier)) {
    if (op === "unblock") {
      return notice("warning", "Still blocked", "It is under a newer block.", saved);
    }
    return (await view.tenant.spelling(identifier))
      ? notice("good", "Blocked", saved)
      : notice(
          "warning",
          "Blocked, but it has no profile",
          "Check its type and its spelling, unless it was erased or has expired.",
          saved,
        );
  }
  return op === "block"
    ? notice("warning", "Unblocked since", "Another event has lifted this block.", saved)
    : notice("good", "Unblocked", saved);
}

/** @param {View} view @param {string} first @param {string} second @param {string} saved */
async function retraction(view, first, second, saved) {
  const { path } = await view.tenant.explain(first, second);
  if (path === null) {
    return notice("good", "Retracted", "They are in two profiles.", ...(await profiles(view, first, second)), saved);
  }
  if (path.length === 2) {
    return notice("warning", "Linked again since", "A newer event has linked this pair.", saved);
  }
  const steps = path.slice(0, MOST_STEPS_SHOWN).flatMap((step, index) => [index > 0 && " — ", view.link(step)]);
  return notice(
    "warning",
    "Retracted, but still one profile",
    "These links still join the two:",
    html("span", {}, ...steps, path.length > MOST_STEPS_SHOWN && " …"),
    html("a", { href: view.address("path", { from: first, to: second }) }, "Open this path to retract one of them"),
    saved,
  );
}

/** @param {View} view @param {string} first @param {string} second @param {Result} result @param {string} saved */
async function link(view, first, second, result, saved) {
  const { path } = await view.tenant.explain(first, second);
  if (path?.length === 2) {
    return notice("good", "Linked", "They are in one profile.", ...(await profiles(view, first)), saved);
  }
  const held = result.held?.[0] ?? (await view.tenant.allHeld(first)).find(({ pair }) => pair.includes(second));
  const now = await (path ? profiles(view, first) : profiles(view, first, second));
  return held
    ? notice("warning", "Still held", `${heldBecause(held.reason)}.`, ...now, saved)
    : notice("warning", "Not linked", "This pair has been retracted.", ...now, saved);
}

/** @param {View} view @param {string[]} identifiers */
function profiles(view, ...identifiers) {
  return Promise.all(
    identifiers.map(async (identifier) => {
      const { profile_id, size, links } = await view.tenant.links(identifier);
      const id = html("code", {}, profile_id);
      const nearest = [...new Set(links.flatMap((each) => each.pair))].filter((other) => other !== identifier);
      const named = nearest
        .slice(0, MOST_MEMBERS_NAMED)
        .flatMap((other, index) => [index ? ", " : ", with ", view.link(other)]);
      const end = nearest.length > MOST_MEMBERS_NAMED ? " …" : ".";
      return html("span", {}, view.link(identifier), " is in ", id, `, of ${count(size, "identifier")}`, ...named, end);
    }),
  );
}
