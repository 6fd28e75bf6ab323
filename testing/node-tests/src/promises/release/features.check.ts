import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { cutOffLeader, forceCheckpoints, loseDisk, pause, restart, tenantOn } from "../nodes/faults.js";
import { Nodes, succeeded } from "../nodes/nodes.js";
import { Trial } from "../trial.js";
import { auditCase } from "./audit-case.js";
import { Auditor } from "./auditor.js";
import { Bidders } from "./bidders.js";
import { bidsCase } from "./bids-case.js";
import { hear } from "./findings.js";
import { addShoppers } from "./shoppers.js";

const FAST_PATHS = [
  "repeats_hinted_total",
  "epochs_repeats_total",
  "epochs_repeats_known_total",
  'lookups_local_total{outcome="answered"}',
];

test("aliases, typed and pipelined lookups, stamps, stats and the audit while four nodes fail", async (context) => {
  const nodes = await Nodes.start(0, 4);
  const trial = await Trial.begin(context, nodes, 120);
  const bidders = new Bidders(trial.access, await addShoppers(trial));
  const auditor = new Auditor(nodes);
  context.after(() => Promise.all([bidders.stop(), auditor.stop()]));
  bidders.startPipelines(300);
  await bidders.startFeatures(40);
  await auditor.start();

  await trial.step("the fast paths are used", async () => {
    await sleep(10_000);
    for (const path of FAST_PATHS) {
      const counts = await Promise.all(nodes.all().map((node) => nodes.metric(node, `idgraph_${path}`)));
      context.diagnostic(`${path}: ${counts}`);
      assert.ok(counts.some(Boolean), path);
    }
  });
  for (const tenant of ["hot-whole", "hot-spread"]) {
    await trial.step(`kill the leader of ${tenant}`, async () => restart(nodes, [await nodes.leaderOf(tenant)]));
    await trial.step(`pause the leader of ${tenant}`, async () => pause(nodes, await nodes.leaderOf(tenant)));
  }
  await trial.step("kill all", () => restart(nodes, nodes.all()));
  await trial.step("checkpoint a spread tenant's home, and wipe its leader", async () => {
    await forceCheckpoints(nodes, await tenantOn(nodes, (await nodes.tenant("spread")).home, "spare"));
    await loseDisk(nodes, await nodes.leaderOf("spread"), "empty");
  });
  await trial.step("cut a leader off", () => cutOffLeader(nodes, "whole"));
  await trial.step("roll a leader's disk back", async () =>
    loseDisk(nodes, await nodes.leaderOf("whole"), "old, rolled back"),
  );
  await trial.step("erasures have been purged", () => auditor.awaitPurge());
  await trial.step("the replicas agree", () => succeeded(nodes.operate(0, "compare")));

  await bidders.stop();
  const audit = await auditor.record();
  const histories = await trial.conclude(["alias_taken", "stats reads"]);
  await hear(context, trial, bidsCase(bidders.bids, histories));
  await hear(context, trial, auditCase(audit));
});
