import assert from "node:assert/strict";
import { cp, rm } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "./http.js";
import { assertRefusal, overwriteDiskBesideLaggard, upWithout } from "./nodes/faults.js";
import { idgraph, Nodes } from "./nodes/nodes.js";
import { crowd, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

async function acceptLoss(nodes: Nodes, running: number[], options: string[]): Promise<void> {
  await assertRefusal(nodes, running);
  const command = ["accept-loss", "--url", running.map((node) => nodes.url(node)).join(), ...options];
  const listing = await idgraph(command, { IDGRAPH_KEY: nodes.key });
  assert.equal(listing.code, 1, listing.stdout + listing.stderr);
  const accepted = await idgraph([...command, "--yes"], { IDGRAPH_KEY: nodes.key });
  assert.equal(accepted.code, 0, accepted.stdout + accepted.stderr);
}

test("three nodes through old copies, restores and accepted losses", async (context) => {
  const nodes = await Nodes.start(4, 3);
  const trial = await Trial.begin(context, nodes, 40);
  await trial.addTenant("whole", {}, villages(true));
  await trial.addTenant("spread", { partitions: 4 }, villages(true));
  await trial.addTenant("unread", {}, { ...crowd(), hasLulls: true });
  const wipe = (node: number) => rm(nodes.data(node), { recursive: true });
  const backup = (node: number) => `${nodes.data(node)}.backup`;

  await trial.step("reboot all", async () => {
    await nodes.crashMachines(...nodes.all());
    await nodes.up();
  });
  await trial.step("two rebooted nodes wait for the third until they are vouched for", async () => {
    await upWithout(
      nodes,
      2,
      () => nodes.crashMachines(0, 1),
      async () => {
        await assertRefusal(nodes, [0, 1]);
        const command = ["vouch", "--url", nodes.url(0), "node-0", "node-1"];
        await eventually("the word to be taken", async () => {
          return (await idgraph(command, { IDGRAPH_KEY: nodes.key })).code === 0;
        });
        await nodes.ask("/v1/tenants/whole");
      },
    );
  });
  for (const isReboot of [false, true]) {
    await trial.step(`a fresh copy put back in place meets a laggard${isReboot ? " after a reboot" : ""}`, async () =>
      overwriteDiskBesideLaggard(nodes, await nodes.leaderOf("whole"), isReboot),
    );
  }
  await trial.step("lose the two disks that had the newest writes", async () => {
    const kept = await trial.settle();
    await nodes.kill(2);
    await trial.writeInVain(kept);
    await nodes.kill(0, 1);
    await Promise.all([0, 1].map(wipe));
    await nodes.markRestored(2);
    trial.resume();
    await Promise.all([nodes.up(), acceptLoss(nodes, nodes.all(), ["--gone", "node-0,node-1"])]);
    await nodes.forgoArchive("whole");
    await trial.readLostPositions();
  });
  await trial.step("give up on a node, which then returns with the lost writes", async () => {
    const kept = await trial.settle();
    await nodes.kill(0);
    await trial.writeInVain(kept);
    await nodes.kill(1);
    await wipe(1);
    await nodes.markRestored(0);
    await nodes.whilePaused(2, async () => {
      trial.resume();
      await Promise.all([nodes.up(4), acceptLoss(nodes, [0, 1], ["--gone", "node-1,node-2"])]);
      await nodes.forgoArchive("whole");
      await sleep(3000);
    });
    await eventually("the old node to be refused", async () => {
      const status = await idgraph(["status", "--url", nodes.url(0)], { IDGRAPH_KEY: nodes.key });
      return /node-2 at \S+ has the data of another cluster/.test(status.stdout);
    });
    await assertRefusal(nodes, [2]);
    await nodes.kill(2);
    await wipe(2);
    await nodes.up();
    await trial.readLostPositions();
  });
  await trial.step("restore one backup twice", async () => {
    const kept = await trial.settle();
    await nodes.down();
    await Promise.all(nodes.all().map((node) => cp(nodes.data(node), backup(node), { recursive: true })));
    for (let restores = 0; restores < 2; restores++) {
      await nodes.up();
      if (restores > 0) {
        await nodes.forgoArchive("whole");
      }
      await trial.readLostPositions();
      await trial.writeInVain(kept);
      await nodes.down();
      await Promise.all(nodes.all().map(wipe));
      await Promise.all(nodes.all().map((node) => cp(backup(node), nodes.data(node), { recursive: true })));
    }
    trial.resume();
    await nodes.up();
    await nodes.forgoArchive("whole");
    await trial.readLostPositions();
  });
  await trial.conclude(["lost IDs", "reads after a lost position"]);
});
