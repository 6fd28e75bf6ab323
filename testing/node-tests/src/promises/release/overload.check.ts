import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "../http.js";
import { pause, restart } from "../nodes/faults.js";
import { Nodes, succeeded } from "../nodes/nodes.js";
import { crowd } from "../record/traffic.js";
import { Trial } from "../trial.js";
import { Bidders } from "./bidders.js";
import { bidsCase } from "./bids-case.js";
import { hear } from "./findings.js";
import { Firehose } from "./firehose.js";
import { firehoseCase } from "./firehose-case.js";
import { addShoppers } from "./shoppers.js";

const FLOODED = { "flooded-whole": 1, "flooded-spread": 4 };
/** About 60 MB are on their way at once, and 8 MiB may wait at a home. */
const FLOOD = { senders: 64, events: 2000, gapMs: 500, budget: 200_000 };

test("four nodes fail while they refuse writes", async (context) => {
  const nodes = await Nodes.start(1, 4, ["--events-kept=50000000", "--warm-up=0"]);
  const trial = await Trial.begin(context, nodes, 200);
  for (const [name, partitions] of Object.entries(FLOODED)) {
    await nodes.ask(`/v1/tenants/${name}`, { method: "PUT", body: { partitions } });
  }
  const firehose = new Firehose(nodes, Object.keys(FLOODED), { cookies: 11, padding: 20 });
  const bidders = new Bidders(trial.access, await addShoppers(trial));
  const modelled = await trial.addTenant("flooded-and-modelled", { partitions: 3 }, crowd());
  context.after(() => bidders.stop());
  bidders.startPipelines(1000);
  await bidders.startFeatures(100);
  /** The harm waits for a refusal, so that it meets full queues. */
  const strike = (name: string, tenant: string, harm: (leader: number) => Promise<unknown>) =>
    trial.step(name, async () => {
      const leader = await nodes.leaderOf(tenant);
      const gushes = await firehose.during({ ...FLOOD, tenant }, async (soFar) => {
        await eventually("a 429", async () => soFar().some(({ status }) => status === 429));
        await harm(leader);
      });
      const count = (wanted: number) => gushes.filter(({ status }) => status === wanted).length;
      context.diagnostic(`${name}: ${[200, 429, 503, 0].map((status) => `${count(status)} with ${status}`)}`);
    });

  await strike("kill a whole tenant's leader", "flooded-whole", (leader) => restart(nodes, [leader]));
  await strike("pause a spread tenant's leader", "flooded-spread", (leader) => pause(nodes, leader));
  await strike("kill all", "flooded-spread", () => restart(nodes, nodes.all()));
  await trial.step("flood a modelled tenant, and kill its leader", async () => {
    const leader = await nodes.leaderOf(modelled.tenant);
    const [refused] = await Promise.all([modelled.overload(60, 200), sleep(2000).then(() => restart(nodes, [leader]))]);
    assert.ok(refused > 0, "nothing was refused");
  });
  await trial.step("the replicas agree", () => succeeded(nodes.operate(0, "compare")));

  await bidders.stop();
  await trial.settle();
  const record = await firehose.record();
  const histories = await trial.conclude(["answers with status 429"]);
  await hear(context, trial, firehoseCase(record, ["a 429 saves nothing"]));
  await hear(context, trial, bidsCase(bidders.bids, histories));
});
