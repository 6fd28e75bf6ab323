import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { loseDisk, pause, restart } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { chance, times } from "./random.js";
import type { Clients } from "./record/clients.js";
import type { Sender } from "./record/mixed.js";
import { duringSurge } from "./record/surge.js";
import { crowd, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

const TALLIED_TENANTS = 300;
const FAST_PATHS = [
  "epochs_early_total",
  "epochs_gathered_total",
  "epochs_repeats_total",
  'lookups_local_total{outcome="answered"}',
  "repeats_hinted_total",
];

/** Two nodes without which one of these tenants has no majority, and the tenants that still have one for all their data. */
async function splitByOutage(nodes: Nodes, tenants: Clients[]): Promise<{ victims: number[]; spared: Clients[] }> {
  const { shards } = await nodes.view();
  const infos = await Promise.all(tenants.map(({ tenant }) => nodes.tenant(tenant)));
  const splits = nodes.all().flatMap((first) =>
    times(first, (second) => {
      const stopped = shards.filter(({ replicas }) => [first, second].every((at) => replicas.includes(`node-${at}`)));
      const isSpared = ({ homesSeen }: Clients, index: number) =>
        !stopped.some(({ id }) => homesSeen.has(id) || id === infos[index]?.home || infos[index]?.shards.includes(id));
      return { victims: [first, second], spared: tenants.filter(isSpared) };
    }),
  );
  const split = splits.find(({ spared }) => spared.length > 1 && spared.length < tenants.length - 1);
  assert.ok(split, "no two nodes stop only some of the tenants");
  return split;
}

test("five nodes through faults while each takes small writes for hundreds of tenants", async (context) => {
  // A surge lasts until its node is back, and a warm-up would make the record several times as long.
  const nodes = await Nodes.start(5, 5, ["--events-kept=20000000", "--warm-up=0"]);
  const trial = await Trial.begin(context, nodes, 250);
  const tallies = await Promise.all(
    times(TALLIED_TENANTS, (index) => trial.addTally(`tally-${index}`, { partitions: index < 8 ? 3 : 1 })),
  );
  const modelled: Clients[] = [];
  for (let index = 0; index < 10; index++) {
    const [name, partitions] = index < 3 ? [`spread-${index}`, 2 + index] : [`whole-${index}`, 1];
    modelled.push(await trial.addTenant(name, { partitions }, index % 5 === 0 ? crowd() : villages(index % 2 === 0)));
  }
  const senders = (): Sender[] => [...tallies, ...modelled.filter(() => chance(0.05))];
  const strike = (name: string, harm: () => Promise<unknown>) =>
    trial.step(name, () => duringSurge(trial.access, senders, harm));

  await strike("a surge with no fault", () => sleep(3000));
  for (const node of nodes.all()) {
    assert.ok((await nodes.metric(node, "idgraph_write_parts_together_total")) > 0, "no request was a collector's");
  }
  for (const path of FAST_PATHS) {
    const counts = await Promise.all(nodes.all().map((node) => nodes.metric(node, `idgraph_${path}`)));
    context.diagnostic(`${path}: ${counts}`);
    await context.test(`the surge used the path ${path}`, () => assert.ok(counts.some(Boolean)));
  }
  await strike("kill the leader of a spread tenant", async () => restart(nodes, [await nodes.leaderOf("spread-1")]));
  await strike("pause the leader of a spread tenant", async () => pause(nodes, await nodes.leaderOf("spread-0")));
  await strike("stop a leader in good order", async () => trial.restartInTurn([await nodes.leaderOf("spread-2")]));
  await strike("wipe a leader", async () => loseDisk(nodes, await nodes.leaderOf("whole-5"), "empty"));
  await strike("reboot all", async () => {
    await nodes.crashMachines(...nodes.all());
    await nodes.up();
  });
  await trial.step("two nodes die, and the tenants that keep a majority are served", async () => {
    // The surge takes seconds to build up, and can itself move tenants. So they are chosen at its height.
    const { victims, spared } = await duringSurge(trial.access, senders, async () => {
      const split = await splitByOutage(nodes, modelled);
      await nodes.kill(...split.victims);
      return split;
    });
    await trial.whileServing(victims, () => sleep(9000), spared);
    await nodes.up();
  });
  await trial.conclude(["tallied events", "calls that had to be served"]);
});
