import { Period } from "./activity.js";
import { html, setChildren } from "./dom.js";
import { bars, TimePlot } from "./plots.js";
import { count } from "./text.js";
import { card, hint } from "./widgets.js";

/**
 * @import { Activity } from "./api.js"
 * @typedef {{title: string, about: string, isLatency?: boolean, lines: Record<string, (period: Period) => number | null>}} Chart
 */

const MOST_NODES_SHOWN = 10;
/** The shares of its limit at which a node needs company, and at which it refuses links. */
const NEARLY_FULL = 0.76;
const FULL = 0.8;

/** @param {"writes" | "lookups"} kind @returns {Chart["lines"]} */
const times = (kind) => ({
  Median: (period) => period.quantile(kind, 0.5),
  "99th percentile": (period) => period.quantile(kind, 0.99),
});

/** @type {Chart[]} */
const CHARTS = [
  {
    title: "Rates",
    about: "Per second. A batch of lookups counts once.",
    lines: {
      Events: (period) => period.rate((node) => node.events_saved),
      Lookups: (period) => period.rate((node) => node.lookups.answered),
    },
  },
  {
    title: "Refused requests",
    about: "Writes and lookups per second.",
    lines: {
      "Overloaded (429)": (period) => period.rate((node) => node.writes.overloaded + node.lookups.overloaded),
      "Unavailable (503)": (period) => period.rate((node) => node.writes.unavailable + node.lookups.unavailable),
    },
  },
  {
    title: "Refused events",
    about: "Per second, in requests that were answered.",
    lines: {
      Invalid: (period) => period.rate((node) => node.events_refused),
      "To be sent again": (period) => period.rate((node) => node.events_handed_back),
    },
  },
  { title: "Write latency", about: "Milliseconds at the nodes, estimated.", isLatency: true, lines: times("writes") },
  { title: "Lookup latency", about: "Milliseconds at the nodes, estimated.", isLatency: true, lines: times("lookups") },
];

/** The plots of the Cluster page, which begin when it is opened. */
export class ActivityCards {
  #plots;
  #memory = html("div", { class: "stack" }, hint("Loading…"));
  #gaps = html("div");
  /** @type {Activity | undefined} */
  #last;

  /** @param {AbortSignal} left */
  constructor(left) {
    this.#plots = CHARTS.map((chart) => ({
      chart,
      plot: new TimePlot(Object.keys(chart.lines), chart.isLatency ?? false, left),
    }));
    const cards = this.#plots.map(({ chart, plot }) => card(chart.title, hint(chart.about), plot.element));
    const memory = card(
      "Memory",
      hint(`Graphs against their limit. Links are refused at ${100 * FULL}%.`),
      this.#memory,
    );
    this.element = html("div", { class: "stack" }, html("div", { class: "plots" }, ...cards, memory), this.#gaps);
  }

  /** @param {Activity | undefined} activity undefined if it could not be read @param {number | undefined} level */
  add(activity, level) {
    const period = new Period(this.#last, activity);
    this.#last = activity;
    for (const { chart, plot } of this.#plots) {
      plot.add(Object.values(chart.lines).map((line) => line(period)));
    }
    setChildren(this.#memory, ...(activity ? memory(activity) : [hint("Unknown, since this node did not tell it.")]));
    const missing = activity?.missing_nodes ?? [];
    const why = level === 2 ? "until the upgrade is finalized" : "while they do not answer";
    setChildren(
      this.#gaps,
      missing.length > 0 && hint(`The plots leave out these nodes ${why}: ${missing.join(", ")}.`),
    );
  }
}

/** @param {Activity} activity */
function memory({ nodes }) {
  const rows = Object.entries(nodes).map(([id, { bytes, limit_bytes }]) => {
    const share = bytes / limit_bytes;
    return {
      label: id,
      value: share,
      text: `${(100 * share).toFixed(1)}% of ${(limit_bytes / 2 ** 30).toFixed(1)} GiB`,
      tone: share >= FULL ? "bad" : share >= NEARLY_FULL ? "warning" : undefined,
    };
  });
  const isCut = rows.length > MOST_NODES_SHOWN;
  const shown = isCut ? rows.toSorted((a, b) => b.value - a.value).slice(0, MOST_NODES_SHOWN) : rows;
  return [bars(shown, 1), isCut && hint(`The fullest of ${count(rows.length, "node")}.`)];
}
