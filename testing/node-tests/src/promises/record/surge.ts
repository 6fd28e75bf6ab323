import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../http.js";
import type { Access } from "./access.js";
import { type Sender, writeMixed } from "./mixed.js";

/** Above this many tenants' batches a second, a node gathers them on its beat. */
const BEAT_RATE = 8000;
const OFFERED_RATE = 10_000;
const MOST_IN_FLIGHT = 48;

/**
 * Posts requests for hundreds of tenants to every node by a timetable, and does the harm once each node has saved a whole
 * second of them at the rate of the beat.
 */
export async function duringSurge<Outcome>(
  access: Access,
  senders: () => Sender[],
  harm: () => Promise<Outcome>,
): Promise<Outcome> {
  let isOver = false;
  const collectors = access.nodes.all().map((node) => {
    const saves: { time: number; batches: number }[] = [];
    const inFlight = new Set<Promise<unknown>>();
    const run = async () => {
      for (let due = performance.now(); !isOver; await sleep(due - performance.now())) {
        const chosen = senders();
        due = Math.max(due, performance.now() - 100) + (1000 * chosen.length) / OFFERED_RATE;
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
    await eventually("every node to reach the beat", async () => collectors.every(({ rate }) => rate() > BEAT_RATE));
    return await harm();
  } finally {
    isOver = true;
    await Promise.all(collectors.map(({ done }) => done));
  }
}
