import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { backUp, deleteAndMakeAgain, purge, restoreInFrames } from "./chores.js";
import { TOPICS } from "./judge/verdict.js";
import { loseDisk, restart } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { forgetful, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

const PAUSE_MS = 3000;

/** It must pass on a small or busy machine, so it asks for no rate and gives no verdict on time. */
test("the short form: three nodes through a fault in each chore", async (context) => {
  const nodes = await Nodes.start(10, 3);
  const trial = await Trial.begin(context, nodes, 60);
  const whole = await trial.addTenant("whole", {}, forgetful());
  const spread = await trial.addTenant("spread", { partitions: 3 }, forgetful());
  await trial.addTenant("plain", {}, villages(true));

  await trial.step("pause a leader during a purge", () =>
    purge(nodes, "purged", 2, async () => nodes.whilePaused(await nodes.leaderOf("spread"), () => sleep(PAUSE_MS))),
  );
  await trial.step("wipe a leader during a restore", async () => {
    const [backup, leader] = [await backUp(trial, spread, async () => {}), await nodes.leaderOf("spread")];
    await restoreInFrames(trial, backup, "restored", 2, () => loseDisk(nodes, leader, "empty"));
  });
  await trial.step("kill a leader while its tenant is deleted", async () => {
    const leader = await nodes.leaderOf("whole");
    await deleteAndMakeAgain(trial, whole, {}, () => restart(nodes, [leader], 0));
  });
  const topics = TOPICS.filter((topic) => topic !== "serving" && topic !== "timing");
  await trial.conclude(["erased", "ended", "reads after a predecessor's position"], topics);
});
