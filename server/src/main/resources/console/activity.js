// Turns the nodes' running totals into the cluster's rates and times.

/**
 * @import { Activity, NodeActivity, Requests } from "./api.js"
 * @typedef {{before: NodeActivity, now: NodeActivity}} Interval
 */

/** Each node's part in the time between two readings. One that has restarted or was silent has none. */
export class Period {
  /** @type {Interval[]} */
  #intervals;

  /** @param {Activity | undefined} before @param {Activity | undefined} now */
  constructor(before, now) {
    this.#intervals = Object.entries(now?.nodes ?? {}).flatMap(([id, node]) => {
      const earlier = before?.nodes[id];
      const isSameProcess = earlier && earlier.uptime_ms < node.uptime_ms && earlier.events_saved <= node.events_saved;
      return isSameProcess ? [{ before: earlier, now: node }] : [];
    });
  }

  /** A second, by each node's own clock. Null if no node told. @param {(node: NodeActivity) => number} total */
  rate(total) {
    return this.#intervals.length === 0
      ? null
      : this.#sum(({ before, now }) => (1000 * (total(now) - total(before))) / (now.uptime_ms - before.uptime_ms));
  }

  /**
   * The milliseconds within which this share was answered, by interpolation in its bucket. Null if none was.
   * @param {"writes" | "lookups"} kind
   * @param {number} share
   */
  quantile(kind, share) {
    /** @param {(requests: Requests) => number} total */
    const added = (total) => this.#sum(({ before, now }) => total(now[kind]) - total(before[kind]));
    const rank = share * added(({ answered }) => answered);
    const bounds = new Set(this.#intervals.flatMap(({ now }) => Object.keys(now[kind].within_ms).map(Number)));
    let below = { bound: 0, count: 0 };
    for (const bound of rank > 0 ? [...bounds].sort((a, b) => a - b) : []) {
      const count = added(({ within_ms }) => within_ms[bound] ?? 0);
      if (count >= rank) {
        return below.bound + ((bound - below.bound) * (rank - below.count)) / (count - below.count);
      }
      below = { bound, count };
    }
    return rank > 0 ? below.bound : null;
  }

  /** @param {(interval: Interval) => number} part */
  #sum(part) {
    return this.#intervals.reduce((sum, interval) => sum + Math.max(0, part(interval)), 0);
  }
}
