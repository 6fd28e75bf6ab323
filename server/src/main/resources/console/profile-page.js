import { actionButton } from "./actions.js";
import { go } from "./address.js";
import { ApiError } from "./api.js";
import { html, setChildren } from "./dom.js";
import { drawGraph } from "./graph.js";
import { heldList } from "./held-list.js";
import { blockedReading, NotFound, passesFilter, search } from "./search.js";
import { pagedTable, pagesOf } from "./tables.js";
import { count, number, shorten, time, visible } from "./text.js";
import { identifierLabel } from "./view.js";
import { badge, button, card, errorNotice, facts, hint, input, notice, row } from "./widgets.js";

/**
 * @import { Link, LinkedProfile } from "./api.js"
 * @import { Found } from "./search.js"
 * @import { Column } from "./tables.js"
 * @import { View } from "./view.js"
 */

/** More boxes than this are no longer legible. */
const MOST_DRAWN = 16;

/** @type {string | undefined} The address that an erasure has just led to. Finding nobody there is no error. */
let afterErasure;

/** @param {View} view */
export async function profilePage(view) {
  const typed = view.query.get("q") ?? "";
  const followsErasure = afterErasure === view.profileAddress(typed);
  afterErasure = undefined;
  try {
    return await knownProfile(view, typed, await search(view.tenant, typed));
  } catch (error) {
    const isUnknown = error instanceof ApiError && error.code === "unknown_identifier";
    const blocked = isUnknown && (await blockedReading(view.tenant, typed));
    if (blocked) {
      return [subject(view, blocked, true), hint("It has no profile: no link has named it, or it has been removed.")];
    }
    if (isUnknown && followsErasure) {
      return [notice("good", "No such identifier any more", html("span", {}, identifierLabel(typed), " is erased."))];
    }
    return [notFoundNotice(error, (identifier) => view.profileAddress(identifier))];
  }
}

/**
 * Offers the other readings of a text that found nobody, and rethrows any other error.
 * @param {unknown} error
 * @param {(identifier: string) => string} addressOf
 */
export function notFoundNotice(error, addressOf) {
  if (!(error instanceof NotFound) || error.suggestions.length === 0) {
    throw error;
  }
  const links = error.suggestions.map((other) => html("a", { href: addressOf(other) }, identifierLabel(other)));
  return errorNotice(error, row("Did you mean", ...links));
}

/** @param {View} view @param {string} typed @param {Found} found */
async function knownProfile(view, typed, { identifier, others, redirectedFrom, lacksTypes }) {
  const [profile, isBlocked] = await Promise.all([view.tenant.links(identifier), view.tenant.isBlocked(identifier)]);
  return [
    redirectedFrom &&
      notice("neutral", "This ID was merged away", `${redirectedFrom} now leads to ${profile.profile_id}.`),
    subject(view, identifier, isBlocked),
    ![identifier, profile.profile_id, redirectedFrom].includes(typed) &&
      hint("Looked up ", html("bdi", {}, shorten(visible(typed), 120)), " as ", identifierLabel(identifier), "."),
    others.length > 0 && notice("warning", "It also matches", ...others.map((other) => view.link(other))),
    lacksTypes && notice("warning", "It may match somebody else too", "The tenant's own types could not be tried."),
    facts({
      "Profile ID": html("code", {}, profile.profile_id),
      Identifiers: number(profile.size),
      Links: `${number(profile.links.length)}${profile.truncated ? "+" : ""}`,
      Version: String(profile.version),
      "As of": String(profile.as_of),
    }),
    graph(view, identifier, profile),
    links(view, identifier, profile),
    card("Held pairs of this identifier", heldList(view, identifier, isBlocked)),
    privacy(view, identifier, profile),
  ];
}

/** @param {View} view @param {string} identifier @param {LinkedProfile} profile */
function privacy(view, identifier, profile) {
  const outcome = html("div");
  const logins = new Set(profile.links.flatMap((link) => link.pair).filter((end) => end.startsWith("login:")));
  const address = view.profileAddress(identifier);
  let isErased = false;
  // Once this person is gone, the text that found them might find another.
  function afterwards() {
    afterErasure = isErased ? address : undefined;
    go(address);
  }
  function onErased() {
    isErased = true;
  }
  const erasure = { shown: profile, afterwards, onErased };

  async function download() {
    try {
      const kept = await view.tenant.subject(identifier);
      const href = URL.createObjectURL(new Blob([JSON.stringify(kept, null, 2)], { type: "application/json" }));
      html("a", { href, download: `${kept.profile_id}.json` }).click();
      URL.revokeObjectURL(href);
      setChildren(outcome, kept.truncated && hint("The profile is too large for the file to list all of it."));
    } catch (error) {
      setChildren(outcome, errorNotice(error));
    }
  }

  return card(
    "Privacy requests",
    hint(
      `An erasure removes ${count(profile.size, "identifier")}.`,
      logins.size > 1 && ` They include ${count(logins.size, "login")}, so this may be several people.`,
    ),
    row(
      button("Download this person's data", download, { class: "small" }),
      actionButton(view, "erase", [identifier], erasure),
      actionButton(view, "erase", [identifier], { ...erasure, suppress: true }),
    ),
    outcome,
  );
}

/** @param {View} view @param {string} identifier @param {boolean} blocked */
function subject(view, identifier, blocked) {
  return row(
    html("span", { class: "subject" }, identifierLabel(identifier)),
    blocked && badge("bad", "blocked"),
    actionButton(view, blocked ? "unblock" : "block", [identifier]),
  );
}

/** @param {View} view @param {string} identifier @param {LinkedProfile} profile */
function graph(view, identifier, profile) {
  const nearest = [...new Set([identifier, ...profile.links.flatMap((link) => link.pair)])].slice(0, MOST_DRAWN);
  const among = profile.links.filter((link) => link.pair.every((end) => nearest.includes(end)));
  const part =
    nearest.length < profile.size ? `The nearest ${nearest.length} of ${count(profile.size, "identifier")}. ` : "";
  return card(
    "Graph",
    hint(
      `${part}Each link shows when it was last seen, in UTC. Point at an identifier to pick out its links, or open it.`,
    ),
    drawGraph(nearest, among, (other) => view.profileAddress(other)),
  );
}

/** @param {View} view @param {string} identifier @param {LinkedProfile} profile */
function links(view, identifier, profile) {
  /** @param {Link} link */
  const actions = ({ pair }) =>
    row(
      !pair.includes(identifier) &&
        html("a", { href: view.address("path", { from: identifier, to: pair[1], via: pair[0] }) }, "Path"),
      actionButton(view, "unlink", pair),
    );
  /** @type {Column<Link>[]} */
  const columns = [
    { title: "Identifier", cell: ({ pair }) => view.link(pair[0]) },
    { title: "Linked to", cell: ({ pair }) => view.link(pair[1]) },
    { title: "Last seen (UTC)", look: "time", cell: ({ ts }) => time(ts) },
    { title: "", look: "actions", cell: actions },
  ];
  const filter = input({ type: "search", required: false, "aria-label": "Filter links", placeholder: "Filter" });
  const list = html("div");

  const noMatch = profile.truncated
    ? "No match among those listed. Look it up to see its own links."
    : "No link matches.";
  const ifEmpty = profile.links.length > 0 ? noMatch : "No links.";

  function showMatches() {
    const matches = profile.links.filter(({ pair }) => passesFilter(pair, filter.value));
    setChildren(list, pagedTable(columns, pagesOf(matches), ifEmpty));
  }

  filter.addEventListener("input", showMatches);
  showMatches();
  const truncation = `Only the nearest ${count(profile.links.length, "link")} are listed.`;
  return card("Links", profile.truncated && hint(truncation), profile.size > MOST_DRAWN && filter, list);
}
