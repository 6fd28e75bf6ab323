import assert from "node:assert/strict";
import { test } from "node:test";
import { backUp, deleteAndMakeAgain, purge, restoreInFrames, rotate } from "./chores.js";
import { eventually } from "./http.js";
import { loseDisk, pause, restart } from "./nodes/faults.js";
import { LargeNodes } from "./nodes/large.js";
import { addCollectors } from "./record/surge.js";
import { forgetful, villages } from "./record/traffic.js";
import { EVERY_REMOVAL, Trial } from "./trial.js";

test("three to four nodes of two loops each, whose tenants forget while they spread, move and are rebuilt", async (context) => {
  const nodes = await LargeNodes.start(8, 3, ["--memory=2g", "--rebuild-after=15", "--events-kept=20000000"]);
  const trial = await Trial.begin(context, nodes, 80);
  const widening = await trial.addTenant("widening", {}, forgetful());
  const spread = await trial.addTenant("spread", { partitions: 5 }, forgetful());
  await trial.addTenant("plain", {}, villages(true));
  const amidCollectors = await addCollectors(trial);
  const strike = (name: string, harm: () => Promise<unknown>) => trial.step(name, () => amidCollectors(harm));
  const killLeader = async (tenant: string) => restart(nodes, [await nodes.leaderOf(tenant)]);

  await strike("kill a leader while its tenant spreads", async () => {
    await widening.insist({ kind: "policy", change: { partitions: 4 } });
    await killLeader("widening");
  });
  await strike("wipe a leader during a purge", () =>
    purge(nodes, "purged", 4, async () => loseDisk(nodes, await nodes.leaderOf("purged"), "empty")),
  );
  await strike("add a node, and pause a leader", async () => {
    await nodes.up(4);
    await pause(nodes, await nodes.leaderOf("spread"));
  });
  await trial.step("reboot all during a restore", async () => {
    const backup = await backUp(trial, spread, async () => {});
    await restoreInFrames(trial, backup, "restored", 3, () =>
      nodes.crashMachines(...nodes.all()).then(() => nodes.up()),
    );
  });
  await strike("lose a node until it is rebuilt", async () => {
    const node = await nodes.leaderOf("restored");
    await nodes.kill(node);
    await eventually("the rebuild", async () =>
      (await nodes.view()).shards.every(({ replicas }) => !replicas.includes(`node-${node}`)),
    );
    await nodes.up();
  });
  await trial.step("kill a node while a tenant is deleted", () =>
    deleteAndMakeAgain(trial, spread, {}, () => killLeader("plain")),
  );
  await trial.step("change the admin key and the cluster secret", () => rotate(trial));
  await trial.step("restart two in turn", () => trial.restartInTurn([0, 3]));
  await trial.step("the tenant has spread", async () => assert.ok((await nodes.tenant("widening")).shards.length >= 4));
  await trial.conclude([...EVERY_REMOVAL, "tallied log entries", "calls that had to be served"]);
});
