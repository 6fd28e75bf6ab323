import { actionButton, rejoinButton } from "./actions.js";
import { html, setChildren } from "./dom.js";
import { needsRejoin } from "./rejoin.js";
import { passesFilter } from "./search.js";
import { hideMore, table } from "./tables.js";
import { count, HELD_BECAUSE, heldBecause, number, time } from "./text.js";
import { badge, button, errorNotice, hint, input, row } from "./widgets.js";

/**
 * @import { Hold } from "./api.js"
 * @import { Column } from "./tables.js"
 * @import { View } from "./view.js"
 */

const ROWS_AT_ONCE = 100;
const READ_AT_ONCE = 2000;

/**
 * Held pairs, newest first. The list of a whole tenant keeps its filter, its length and its place after an action.
 * @param {View} view
 * @param {string} [identifier] only this one's pairs
 * @param {boolean} [isBlocked] whether that one is
 */
export function heldList(view, identifier, isBlocked) {
  /** @type {Hold[]} */
  let holds = [];
  let isWhole = true;
  let mostRead = READ_AT_ONCE;
  let mostShown = ROWS_AT_ONCE;
  /** @type {WeakMap<Hold, Element>} Only pairs that are shown are looked up, since lookups count against a quota. */
  const explanations = new WeakMap();
  const text = input({ type: "search", required: false, "aria-label": "Filter held pairs", placeholder: "Filter" });
  const reason = html(
    "select",
    { "aria-label": "Reason" },
    html("option", { value: "" }, "Any reason"),
    ...Object.entries(HELD_BECAUSE).map(([value, words]) => html("option", { value }, words)),
  );
  const offer = html("div");
  const list = html("div", { class: "stack" }, hint("Loading…"));
  const problem = html("div");
  const more = button("Show more", showMore, { hidden: true });
  const whole = html("div", { class: "stack" }, identifier ? offer : row(text, reason), list, problem, more);

  /** @type {Column<Hold>[]} */
  const columns = [
    { title: "Identifier", cell: ({ pair }) => view.link(pair[0]) },
    { title: "Seen with", cell: ({ pair }) => view.link(pair[1]) },
    { title: "Held because", cell: (hold) => explanations.get(hold) },
    { title: "Last seen (UTC)", look: "time", cell: ({ ts }) => time(ts) },
    { title: "", look: "actions", cell: actions },
  ];

  /** @param {Hold} hold */
  function actions(hold) {
    // On a profile's page an action also changes the graph, so that page is read again whole.
    const afterwards = identifier ? undefined : () => readAndFocus(matches().indexOf(hold));
    const ops = /** @type {const} */ (["retry", "release", "unlink"]);
    // With the time of the click, a release would pass for a sighting of the pair.
    // But a mark that a fast clock has put over a day ahead would be refused.
    const mark = hold.ts ?? 0;
    const timeOf = (/** @type {string} */ op) =>
      op === "release" && mark < Date.now() + 86_400_000 ? mark : undefined;
    return row(...ops.map((op) => actionButton(view, op, hold.pair, { afterwards, ts: timeOf(op) })));
  }

  function matches() {
    return holds.filter((hold) => [hold.reason, ""].includes(reason.value) && passesFilter(hold.pair, text.value));
  }

  async function show() {
    const rows = matches();
    const shown = rows.slice(0, mostShown);
    const extent = isWhole
      ? `${number(shown.length)} of ${count(rows.length, "pair")}, newest first.`
      : `There are more. The order and the filter cover the ${count(holds.length, "pair")} read so far.`;
    const noMatch = isWhole ? "No pair matches." : "No match among those read so far.";
    const ifEmpty = holds.length > 0 ? noMatch : "Nothing is held.";
    const explained = explain(shown.filter((hold) => !explanations.has(hold)));
    setChildren(list, table(columns, shown, ifEmpty), (rows.length > 0 || !isWhole) && hint(extent));
    hideMore(more, isWhole && shown.length === rows.length, list);
    await explained;
  }

  /** Gives the stored reasons at once, and corrects those that a later merge has outdated. @param {Hold[]} fresh */
  async function explain(fresh) {
    for (const hold of fresh) {
      explanations.set(hold, html("span", {}, heldBecause(hold.reason)));
    }
    try {
      for (const hold of await view.tenant.withinProfiles(fresh)) {
        explanations.get(hold)?.replaceChildren(badge("good", "one profile"), " Other links join the two");
      }
    } catch (error) {
      setChildren(problem, errorNotice(error, "Other links may have joined some of these pairs."));
    }
  }

  async function read() {
    whole.ariaBusy = "true";
    try {
      const found = await view.tenant.held(identifier, mostRead);
      // The stored reason is that of the last try, and an unblock tries nothing.
      const lifted = await view.tenant.freeOfBlocks(
        isBlocked ? [] : found.holds.filter((hold) => hold.reason === "blocked"),
      );
      holds = found.holds
        .map((hold) => (lifted.has(hold) ? { ...hold, reason: "unblocked" } : hold))
        .sort((a, b) => (b.ts ?? 0) - (a.ts ?? 0));
      isWhole = found.isWhole;
      const mayRejoin = identifier && !isBlocked && (await needsRejoin(view.tenant, holds));
      setChildren(offer, mayRejoin && rejoinButton(view, identifier));
      setChildren(problem);
      await show();
    } catch (error) {
      setChildren(problem, errorNotice(error, holds.length > 0 && "The list may be out of date."));
      problem.scrollIntoView({ block: "nearest" });
    }
    list.hidden = holds.length === 0 && problem.hasChildNodes();
    whole.ariaBusy = null;
  }

  /** @param {number} place */
  async function readAndFocus(place) {
    await read();
    const lines = [...list.querySelectorAll("tbody tr")];
    (lines[place] ?? lines.at(-1))?.querySelector("button")?.focus({ preventScroll: true });
  }

  function showMore() {
    const needsMore = !isWhole && matches().length <= mostShown;
    mostShown += ROWS_AT_ONCE;
    if (needsMore) {
      mostRead = holds.length + READ_AT_ONCE;
      void read();
    } else {
      void show();
    }
  }

  text.addEventListener("input", show);
  reason.addEventListener("change", show);
  void read();
  return whole;
}
