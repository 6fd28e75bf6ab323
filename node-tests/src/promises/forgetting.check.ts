import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { backUp, deleteAndMakeAgain, purge, restore, restoreInFrames, revert } from "./chores.js";
import { assertForgeriesAreNoticed, FORGERIES_OF_FORGETTING } from "./judge/forgeries.js";
import { cutOffLeader, loseDisk, pause, restart } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { below } from "./random.js";
import { addCollectors } from "./record/surge.js";
import { forgetful, villages } from "./record/traffic.js";
import { EVERY_REMOVAL, Trial } from "./trial.js";

test("three nodes through faults while tenants forget, and are backed up, restored and deleted", async (context) => {
  const nodes = await Nodes.start(7, 3, ["--events-kept=20000000"]);
  const trial = await Trial.begin(context, nodes, 80);
  const brief = await trial.addTenant("brief", {}, forgetful(), 25);
  const whole = await trial.addTenant("whole", {}, forgetful());
  const spread = await trial.addTenant("spread", { partitions: 4 }, forgetful());
  const plain = await trial.addTenant("plain", { partitions: 2 }, villages(true));
  const amidCollectors = await addCollectors(trial);
  const strike = (name: string, harm: () => Promise<unknown>) => trial.step(name, () => amidCollectors(harm));
  /** A command takes about half a second to start. */
  const killLeader = async (tenant: string, withinMs = 0) => {
    const leader = await nodes.leaderOf(tenant);
    return () => sleep(below(withinMs)).then(() => restart(nodes, [leader]));
  };

  await strike("kill a leader", async () => (await killLeader("spread"))());
  // A short history, for the forgeries below.
  await brief.stop();
  await strike("pause a leader during a purge", () =>
    purge(nodes, "purged-spread", 4, async () => pause(nodes, await nodes.leaderOf("purged-spread"))),
  );
  await strike("wipe a leader during a purge", () =>
    purge(nodes, "purged-whole", 1, async () => loseDisk(nodes, await nodes.leaderOf("purged-whole"), "empty")),
  );
  await strike("kill a leader during a revert", async () => revert(trial, plain, await killLeader("plain", 1500)));
  await strike("kill a leader during a backup, and all during its restore", async () => {
    const backup = await backUp(trial, spread, await killLeader("spread", 1000));
    await restoreInFrames(trial, backup, "gathered", 1, () => restart(nodes, nodes.all()));
    await restore(trial, backup, "spread-again");
  });
  await strike("wipe a node while a whole tenant is restored as a spread one", async () => {
    const backup = await backUp(trial, whole, async () => {});
    await restoreInFrames(trial, backup, "scattered", 5, () => loseDisk(nodes, below(3), "empty"));
  });
  await strike("kill a leader while its tenant is deleted", async () =>
    deleteAndMakeAgain(trial, spread, {}, await killLeader("spread", 20)),
  );
  await strike("roll a disk back while a tenant is deleted", () =>
    deleteAndMakeAgain(trial, whole, { partitions: 3 }, () => loseDisk(nodes, below(3), "old, rolled back")),
  );
  await strike("reboot all during a purge", () =>
    purge(nodes, "purged-spread", 4, () => nodes.crashMachines(...nodes.all()).then(() => nodes.up())),
  );
  await trial.step("cut a leader off", () => cutOffLeader(nodes, "scattered"));

  const expected = [...EVERY_REMOVAL, "reverted pairs", "reads after a predecessor's position", "tallied log entries"];
  const [history] = await trial.conclude([...expected, "automatic retry"]);
  await context.test("the judge notices forged records", () =>
    assertForgeriesAreNoticed(FORGERIES_OF_FORGETTING, history, nodes.pauses),
  );
});
