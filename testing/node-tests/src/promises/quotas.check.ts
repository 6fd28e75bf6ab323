import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { EventEntry, Result } from "./api.js";
import { type Reply, send } from "./http.js";
import { loseDisk, pause, restart } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { chance, times } from "./random.js";
import { Loops } from "./record/loops.js";

const [EVENT_RATE, LOOKUP_RATE, IDENTIFIERS] = [300, 60, 3000];
const RATES = { events_per_second: EVENT_RATE, lookups_per_second: LOOKUP_RATE };
const QUOTAS = {
  whole: RATES,
  spread: RATES,
  "whole-full": { identifiers: IDENTIFIERS },
  "spread-full": { identifiers: IDENTIFIERS },
  free: {},
};
const WINDOW_MS = 10_000;

interface Attempt {
  tenant: string;
  kind: "link" | "unlink" | "lookup";
  /** One for each event or lookup. */
  names: string[];
  outcome: string;
  reply: Reply;
}

function outcomeOf({ status, text }: Reply): string {
  const answer: { error?: string; results?: Result[] } = status ? JSON.parse(text) : { error: "unavailable" };
  const error = answer.error ?? answer.results?.find(({ position }) => !position)?.reason;
  return error === undefined || error === "unknown_identifier" ? "served" : error;
}

test("quotas hold while nodes fail", async (context) => {
  const nodes = await Nodes.start(12, 4);
  const loops = new Loops();
  context.after(() => loops.stop().then(() => nodes.remove()));
  const attempts: Attempt[] = [];
  let made = 0;
  const attempt = async (node: number, tenant: string, kind: Attempt["kind"]) => {
    const names = times(kind === "link" ? 20 : 1, () => `n${made++}`);
    const own = `${nodes.url(node)}/v1/tenants/${tenant}`;
    const body = names.map((id) => ({
      tenant,
      op: kind,
      id,
      ts: Date.now(),
      identifiers: [`login:${id}`, `cookie:${id}`],
    }));
    const reply = await (kind === "lookup"
      ? send(`${own}/resolve?identifier=login:${names}${chance(0.5) ? "&at_least=1" : ""}`, nodes.key)
      : send(chance(0.5) ? `${own}/events` : `${nodes.url(node)}/v1/events`, nodes.key, { body }));
    attempts.push({ tenant, kind, names, reply, outcome: outcomeOf(reply) });
  };
  for (const [tenant, body] of Object.entries(QUOTAS)) {
    await nodes.ask(`/v1/tenants/${tenant}`, {
      method: "PUT",
      body: { partitions: tenant.startsWith("spread") ? 3 : 1 },
    });
    await nodes.ask(`/v1/tenants/${tenant}/quota`, { method: "PUT", body });
  }
  for (const tenant of Object.keys(QUOTAS)) {
    for (const node of nodes.all()) {
      for (const [kind, gapMs] of [
        ["link", 50],
        ["unlink", 300],
        ["lookup", 15],
      ] as const) {
        loops.start(`${tenant} ${node} ${kind}`, gapMs, () => attempt(node, tenant, kind));
      }
    }
  }
  await sleep(15_000);
  await restart(nodes, [await nodes.leaderOf("whole")]);
  await nodes.awaitHealth();
  await pause(nodes, await nodes.leaderOf("spread"));
  await nodes.awaitHealth();
  await loseDisk(nodes, await nodes.leaderOf("spread-full"), "empty");
  await nodes.awaitHealth();
  await restart(nodes, nodes.all());
  await nodes.awaitHealth();
  await sleep(2 * WINDOW_MS);
  const calmFrom = performance.now() - WINDOW_MS;
  await loops.stop();

  const served = (tenant: string, kind: string) =>
    attempts.filter((each) => each.tenant === tenant && each.kind === kind && each.outcome === "served");
  const rateFrom = (calls: Attempt[], from: number) =>
    calls.reduce(
      (sum, { reply, names }) => sum + (reply.began >= from && reply.ended <= from + WINDOW_MS ? names.length : 0),
      0,
    ) /
    (WINDOW_MS / 1000);
  for (const tenant of ["whole", "spread"]) {
    for (const [kind, quota] of [
      ["link", EVENT_RATE],
      ["lookup", LOOKUP_RATE],
    ] as const) {
      await context.test(`the ${kind}s of ${tenant} keep to their rate within a quarter`, (inner) => {
        const calls = served(tenant, kind);
        const [most, calm] = [
          Math.max(...calls.map(({ reply }) => rateFrom(calls, reply.began))),
          rateFrom(calls, calmFrom),
        ];
        inner.diagnostic(`of ${quota} a second: at most ${most}, and ${calm} after the faults`);
        assert.ok(most <= 1.25 * quota && calm >= 0.75 * quota);
      });
    }
  }
  await context.test("no unlink and no other tenant is refused for a quota", () => {
    const spared = attempts.filter(({ tenant, kind }) => kind === "unlink" || tenant === "free");
    assert.deepEqual(spared.filter(({ reply }) => reply.text.includes("quota")).slice(0, 3), []);
  });
  const usage = await nodes.ask<{ tenants: Record<string, { events: number; identifiers: number }> }>("/v1/usage");
  for (const tenant of Object.keys(QUOTAS)) {
    await context.test(
      `${tenant} has what was acknowledged and nothing refused, and its usage is exact`,
      async (inner) => {
        const log = (await nodes.readAll<EventEntry>(tenant, "log")).filter(({ identifiers }) => identifiers);
        const logged = new Set(log.flatMap(({ identifiers }) => identifiers));
        const known = attempts.filter(
          (each) => each.tenant === tenant && each.kind !== "lookup" && each.outcome !== "unavailable",
        );
        const wrong = known.filter(({ names, outcome }) =>
          names.some((name) => logged.has(`login:${name}`) !== (outcome === "served")),
        );
        const { events, identifiers = 0 } = usage.tenants[tenant] ?? {};
        inner.diagnostic(`${known.length} requests, ${log.length} events and ${identifiers} identifiers`);
        assert.deepEqual(wrong.slice(0, 3), []);
        assert.deepEqual([events, logged.size], [log.length, 2 * log.length]);
        assert.ok(!tenant.endsWith("full") || Math.abs(identifiers - IDENTIFIERS) <= IDENTIFIERS / 4);
      },
    );
  }
});
