import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { FORGERIES } from "./forgeries.js";
import { judge, linesOf } from "./judge.js";
import { cutOffLeader, forceCheckpoints, loseDisk, loseDiskBesideLaggard, pause, restart } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { forest, villages } from "./record/traffic.js";
import { EVERY_HOLD_AND_REPAIR, Trial } from "./trial.js";

test("three nodes through outages and lost disks", async (context) => {
  const nodes = await Nodes.start(0, 3);
  const trial = await Trial.begin(context, nodes, 40);
  // A short history, for the forgeries below.
  const brief = await trial.addTenant("brief", {}, villages(false));
  await trial.addTenant("whole", {}, villages(false));
  await trial.addTenant("spread", { partitions: 4 }, villages(true));
  await trial.addTenant("giant", { partitions: 3, max_profile_size: 5000 }, forest());
  const widening = await trial.addTenant("widening", {}, villages(true));
  const widen = (partitions: number) => widening.insist({ kind: "policy", change: { partitions } });

  await trial.step("kill a leader", async () => restart(nodes, [await nodes.leaderOf("whole")]));
  await trial.step("pause a leader", async () => pause(nodes, await nodes.leaderOf("spread")));
  await brief.stop();
  await trial.step("write checkpoints", async () => {
    await nodes.ask("/v1/tenants/spare", { method: "PUT", body: {} });
    await forceCheckpoints(nodes, "spare");
  });
  await trial.step("wipe a leader", async () => loseDisk(nodes, await nodes.leaderOf("giant"), "empty"));
  await trial.step("kill all while a tenant spreads", async () => {
    await widen(3);
    await restart(nodes, nodes.all());
  });
  for (const disk of ["empty", "old, copied back", "old, rolled back"] as const) {
    await trial.step(`a disk that is ${disk} meets a laggard`, async () =>
      loseDiskBesideLaggard(nodes, await nodes.leaderOf("spread"), disk),
    );
  }
  await trial.step("pause a leader while its tenant spreads", async () => {
    await widen(8);
    await pause(nodes, await nodes.leaderOf("widening"));
  });
  await trial.step("restart all in turn", () => trial.restartInTurn(nodes.all()));
  await trial.step("stop all at once in good order", () => nodes.end("SIGTERM", nodes.all()).then(() => nodes.up()));
  await trial.step("cut a leader off", () => cutOffLeader(nodes, "whole"));
  await trial.step("kill all", () => restart(nodes, nodes.all()));
  await trial.step("the tenant has spread", async () => assert.ok((await nodes.tenant("widening")).shards.length >= 8));

  const [history] = await trial.conclude([...EVERY_HOLD_AND_REPAIR, "calls that had to be served"]);
  await context.test("the checker notices forged records", async () => {
    assert.ok(history);
    const run = { pauses: nodes.pauses, services: [], setbacks: [] };
    for (const [topic, forge] of FORGERIES) {
      const verdict = await judge(join(nodes.directory, "forged.jsonl"), run, [linesOf(forge(history))]);
      assert.notDeepEqual(verdict.findings(topic), [], `${topic}: ${forge}`);
    }
  });
});
