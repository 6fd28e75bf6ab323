import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster.js";

/**
 * Keeps every node busy with all that a plot can show: links, lookups, bad events, and a tenant over its quota.
 * It returns what stops it.
 */
export async function startLoad(cluster: Cluster): Promise<() => Promise<void>> {
  const { tenant } = await cluster.newTenant("busy");
  const { tenant: limited } = await cluster.newTenant("limited");
  await cluster.call(0, "PUT", `${limited}/quota`, { events_per_second: 0, lookups_per_second: 0 });
  let isStopped = false;

  async function keepCalling(node: number) {
    for (let round = 0; !isStopped; round++) {
      const link = { ts: Date.now(), identifiers: [`login:${node}-${round}`, `cookie:${node}-${round}`] };
      const calls = [
        cluster.call(node, "POST", `${tenant}/events`, [link, link, { ...link, identifiers: ["login:null"] }]),
        cluster.call(node, "POST", `${tenant}/events`, [{ ...link, identifiers: [link.identifiers[0], "email:no"] }]),
        cluster.call(node, "POST", "/v1/events", [{ ...link, tenant: "limited" }]),
        cluster.call(node, "POST", `${limited}/events`, [link]),
        cluster.call(node, "GET", `${tenant}/resolve?identifier=login:${node}-0`),
      ];
      // A refusal may take a second, and must not hold up the rest.
      void Promise.allSettled(calls);
      await Promise.allSettled([calls[0], sleep(100)]);
    }
  }

  const callers = [0, 1, 2].map(keepCalling);
  return async () => {
    isStopped = true;
    await Promise.all(callers);
  };
}
