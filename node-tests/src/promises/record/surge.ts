import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../http.js";
import { times } from "../random.js";
import type { Trial } from "../trial.js";
import type { Access } from "./access.js";
import { type Sender, writeMixed } from "./mixed.js";

/** Tenants' batches a second, for each node. */
export interface Rates {
  offered: number;
  needed: number;
}

const FIELD: Rates = { offered: 10_000, needed: 8000 };
const MOST_IN_FLIGHT = 48;

/**
 * Posts requests for many tenants to every node by a timetable, and does the harm once each node has saved a whole
 * second of them at the needed rate.
 */
export async function duringSurge(
  access: Access,
  senders: () => Sender[],
  harm: () => Promise<unknown>,
  { offered, needed } = FIELD,
): Promise<void> {
  let isOver = false;
  const collectors = access.nodes.all().map((node) => {
    const saves: { time: number; batches: number }[] = [];
    const inFlight = new Set<Promise<unknown>>();
    const run = async () => {
      for (let due = performance.now(); !isOver; await sleep(due - performance.now())) {
        const chosen = senders();
        due = Math.max(due, performance.now() - 100) + (1000 * chosen.length) / offered;
        if (inFlight.size < MOST_IN_FLIGHT) {
          const request: Promise<unknown> = writeMixed(access, node, chosen)
            .then((batches) => saves.push({ time: performance.now(), batches }))
            .finally(() => inFlight.delete(request));
          inFlight.add(request);
        }
      }
      await Promise.all(inFlight);
    };
    const rate = () =>
      saves.reduce((sum, { time, batches }) => sum + (time > performance.now() - 1000 ? batches : 0), 0);
    return { done: run(), rate };
  });
  try {
    await eventually("every node to reach the rate", async () => collectors.every(({ rate }) => rate() > needed));
    await harm();
  } finally {
    isOver = true;
    await Promise.all(collectors.map(({ done }) => done));
  }
}

const TENANTS_PER_COLLECTOR = 36;

/** Returns what does harm while every node saves over 80 collectors' requests a second, so that they linger longest. */
export async function addCollectors(trial: Trial): Promise<(harm: () => Promise<unknown>) => Promise<void>> {
  const tallies = await Promise.all(
    times(TENANTS_PER_COLLECTOR, (index) => trial.addTally(`tally-${index}`, { partitions: index < 3 ? 3 : 1 })),
  );
  const rates = { offered: 100 * TENANTS_PER_COLLECTOR, needed: 82 * TENANTS_PER_COLLECTOR };
  return (harm) => duringSurge(trial.access, () => [...tallies, ...trial.some(0.015)], harm, rates);
}
