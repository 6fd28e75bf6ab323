import { ApiError } from "./api.js";
import { html } from "./dom.js";
import { bars } from "./plots.js";
import { heldBecause, number } from "./text.js";
import { card, hint, notice } from "./widgets.js";

/**
 * @import { Stats } from "./api.js"
 * @import { Bar } from "./plots.js"
 * @import { View } from "./view.js"
 */

const MOST_TYPES_SHOWN = 10;
const PAUSE_MS = 1000;

/** A large tenant takes seconds to count, so the rest of the page does not wait. @param {View} view @param {number} position */
export function statsCards(view, position) {
  const place = html("div", { class: "stack" }, hint("Counting the tenant…"));

  async function read() {
    try {
      place.replaceChildren(...cards(await view.tenant.stats(position)));
    } catch (error) {
      if (error instanceof ApiError && error.code === "overloaded") {
        setTimeout(() => view.left.aborted || read(), PAUSE_MS);
      } else {
        place.replaceChildren(notice("neutral", "No stats", `${error instanceof Error ? error.message : error}.`));
      }
    }
  }

  void read();
  return place;
}

/** @param {Stats} stats */
function cards({ as_of, identifiers_by_type, profiles_by_size, held_by_reason }) {
  const reasons = largestFirst(held_by_reason).map(([reason, pairs]) =>
    bar(html("span", { title: heldBecause(reason) }, reason), pairs),
  );
  return [
    html(
      "div",
      { class: "plots" },
      barCard("Identifiers by type", types(identifiers_by_type), "No identifiers."),
      barCard("Profiles by size", sizes(profiles_by_size), "No profiles."),
      barCard("Held links by reason", reasons, "Nothing is held."),
    ),
    hint(`Counted at position ${as_of}.`),
  ];
}

/** @param {Record<string, number>} counts */
function types({ "*": unlisted = 0, ...counts }) {
  const all = largestFirst(counts);
  const others = all.slice(MOST_TYPES_SHOWN).reduce((sum, [, identifiers]) => sum + identifiers, unlisted);
  const shown = all.slice(0, MOST_TYPES_SHOWN).map(([type, identifiers]) => bar(type, identifiers));
  return others > 0 ? [...shown, bar("All others", others)] : shown;
}

/** With the empty buckets, so that one far out shows as such. @param {Record<string, number>} counts */
function sizes(counts) {
  const largest = Math.max(0, ...Object.keys(counts).map(Number));
  const rows = [];
  for (let least = 1; least <= largest; least *= 2) {
    rows.push(bar(least === 1 ? "1" : `${number(least)}–${number(2 * least - 1)}`, counts[least] ?? 0));
  }
  return rows;
}

/** @param {Record<string, number>} counts */
function largestFirst(counts) {
  return Object.entries(counts).sort(([, a], [, b]) => b - a);
}

/** @param {Bar["label"]} label @param {number} value @returns {Bar} */
function bar(label, value) {
  return { label, value, text: number(value) };
}

/** @param {string} title @param {Bar[]} rows @param {string} ifEmpty */
function barCard(title, rows, ifEmpty) {
  return card(title, rows.length > 0 ? bars(rows) : hint(ifEmpty));
}
