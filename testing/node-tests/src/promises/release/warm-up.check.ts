import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { awaitCallsUnderWay, eventually, send } from "../http.js";
import { Nodes, succeeded } from "../nodes/nodes.js";
import { Trial } from "../trial.js";
import { Bidders } from "./bidders.js";
import { bidsCase } from "./bids-case.js";
import { hear } from "./findings.js";
import { Firehose } from "./firehose.js";
import { firehoseCase } from "./firehose-case.js";
import { addShoppers } from "./shoppers.js";

/** With long identifiers this is 9 MB a second. A node warms up if it applies 4 MiB. */
const BUSY = { senders: 30, events: 150, gapMs: 500 };

test("three busy nodes restart with the default warm-up, and fail during it", async (context) => {
  const nodes = await Nodes.start(2, 3, ["--events-kept=50000000", "--memory=4g"]);
  const trial = await Trial.begin(context, nodes, 200);
  await nodes.ask("/v1/tenants/busy", { method: "PUT", body: {} });
  const firehose = new Firehose(nodes, ["busy"], { cookies: 1, padding: 480 });
  const bidders = new Bidders(trial.access, await addShoppers(trial));
  context.after(() => bidders.stop());
  bidders.startPipelines(1000);
  await bidders.startFeatures(100);
  const readiness = async (node: number) => (await send(`${nodes.url(node)}/readyz`, null)).status;
  const warmUps = async (node: number) => (await readFile(nodes.log(node), "utf8")).split("Warming up, since").length;
  const restartUntilWarmUp = async (node: number, signal: "SIGKILL" | "SIGTERM") => {
    const before = await warmUps(node);
    // A warm-up that has begun goes on without this load, which would fill the disks.
    await firehose.during(BUSY, async () => {
      await sleep(2000);
      await nodes.end(signal, [node]);
      nodes.launch(node);
      await eventually("a warm-up", async () => (await warmUps(node)) > before);
    });
    assert.equal(await readiness(node), 503);
  };

  await trial.step("a node warms up, and the others fail no call", async () => {
    const node = await nodes.leaderOf("busy");
    await trial.whileServing([node], async () => {
      await restartUntilWarmUp(node, "SIGTERM");
      await nodes.awaitCaughtUp(node);
    });
    await awaitCallsUnderWay();
  });
  await trial.step("a node is killed in its warm-up, and in its next one a leader is", async () => {
    const node = await nodes.leaderOf("hot-spread");
    await restartUntilWarmUp(node, "SIGKILL");
    await restartUntilWarmUp(node, "SIGKILL");
    await nodes.kill(await nodes.leaderOf("hot-spread"));
    await eventually("it to serve", async () => (await readiness(node)) === 200);
    await nodes.up();
  });
  await trial.step("the replicas agree", () => succeeded(nodes.operate(0, "compare")));

  await bidders.stop();
  await trial.settle();
  const record = await firehose.record();
  const histories = await trial.conclude(["calls that had to be served"]);
  await hear(context, trial, firehoseCase(record, []));
  await hear(context, trial, bidsCase(bidders.bids, histories));
});
