import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "./http.js";
import { assertRefusal, snapshot, upWithout } from "./nodes/faults.js";
import { Nodes, succeeded } from "./nodes/nodes.js";
import { crowd, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

test("three nodes through reboots and snapshots", async (context) => {
  const nodes = await Nodes.start(6, 3);
  const trial = await Trial.begin(context, nodes, 60);
  const tenants = [
    await trial.addTenant("whole", {}, villages(true)),
    await trial.addTenant("spread", { partitions: 4 }, villages(true)),
    await trial.addTenant("hot", { partitions: 2 }, crowd()),
  ];
  const awaitWrites = () => Promise.all(tenants.map((clients) => clients.awaitWrite()));
  const wipe = (node: number) => rm(nodes.data(node), { recursive: true });
  /** The snapshot is of the moment at which the laggard left, so only the witness can tell that it is old. */
  const leaveOneWitness = async () => {
    const node = await nodes.leaderOf("spread");
    const [witness, laggard] = [(node + 1) % 3, (node + 2) % 3];
    await nodes.kill(laggard);
    const restore = await snapshot(nodes, node);
    await awaitWrites();
    await awaitWrites();
    return { node, witness, laggard, restore };
  };

  await trial.step("two restarted processes serve without the third", () =>
    upWithout(nodes, 2, () => nodes.kill(0, 1), awaitWrites),
  );
  await trial.step("a planned reboot beside an absent node waits for vouch, and so does its snapshot", async () => {
    const node = await nodes.leaderOf("spread");
    const [witness, absent] = [(node + 1) % 3, (node + 2) % 3];
    let started: Promise<void> | undefined;
    await nodes.whilePaused(absent, async () => {
      await sleep(7000);
      await nodes.reboot("SIGTERM", [node]);
      const restore = await snapshot(nodes, node, "old, rolled back", false);
      const interrupted = nodes.up().catch(() => {});
      await sleep(10_000);
      await assertRefusal(nodes, [node, witness]);
      await succeeded(nodes.operate(witness, "vouch", `node-${node}`));
      await awaitWrites();
      await awaitWrites();
      await nodes.crashMachines(node);
      await interrupted;
      await restore();
      started = nodes.up().catch(() => {});
      await sleep(10_000);
      await assertRefusal(nodes, [node, witness]);
      await nodes.kill(witness);
    });
    await assertRefusal(nodes, [node, absent]);
    await nodes.kill(node);
    await started;
    await nodes.up();
  });
  await trial.step("a snapshot comes back across a reboot, and waits for its witness through a restart", async () => {
    const { node, witness, laggard, restore } = await leaveOneWitness();
    const harm = async () => {
      await nodes.crashMachines(node);
      await restore();
      const interrupted = nodes.up().catch(() => {});
      await assertRefusal(nodes, [node, laggard]);
      await nodes.kill(node);
      await interrupted;
    };
    await upWithout(nodes, witness, harm, () => assertRefusal(nodes, [node, laggard]));
  });
  await trial.step("all lose power, and one comes back from a snapshot", async () => {
    const { node, witness, restore } = await leaveOneWitness();
    await nodes.crashMachines(node, witness);
    await restore();
    await nodes.up();
  });
  await trial.step("two reboot while the third is away, which returns empty", async () => {
    await nodes.kill(2);
    await awaitWrites();
    await nodes.crashMachines(0, 1);
    await wipe(2);
    await nodes.up();
  });
  await trial.step("no word is taken for an empty disk, and status says what waits", async () => {
    const { node, witness, laggard } = await leaveOneWitness();
    await upWithout(
      nodes,
      witness,
      () => nodes.kill(node).then(() => wipe(node)),
      async () => {
        await assertRefusal(nodes, [node, laggard]);
        assert.equal((await nodes.operate(laggard, "vouch", `node-${node}`, `node-${laggard}`)).code, 1);
        await eventually("the stall to be listed", async () =>
          (await nodes.operate(laggard, "status")).stdout.includes("stalled_shard"),
        );
        await assertRefusal(nodes, [node, laggard]);
      },
    );
  });
  await trial.step("a snapshot comes back beside a laggard and a witness, and all reboot at once", async () => {
    const { node, restore } = await leaveOneWitness();
    await nodes.crashMachines(node);
    await restore();
    await nodes.up();
    await nodes.crashMachines(...nodes.all());
    await sleep(500);
    await nodes.up();
  });
  await trial.step("three snapshots are restored and marked", async () => {
    const kept = await trial.settle();
    const restores = await Promise.all(nodes.all().map((node) => snapshot(nodes, node)));
    await trial.writeInVain(kept);
    await nodes.crashMachines(...nodes.all());
    for (const restore of restores) {
      await restore();
    }
    await nodes.markRestored(...nodes.all());
    await nodes.up();
    await nodes.forgoArchive("whole");
    await trial.readLostPositions();
    trial.resume();
  });
  await trial.conclude(["lost IDs", "reads after a lost position"]);
});
