import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { awaitCallsUnderWay, send } from "../http.js";
import { forceCheckpoints, loseDisk, pause, restart, tenantOn } from "../nodes/faults.js";
import { LAUNCHER, Nodes, succeeded } from "../nodes/nodes.js";
import { below } from "../random.js";
import { crowd, lobes } from "../record/traffic.js";
import { Trial } from "../trial.js";
import { auditCase } from "./audit-case.js";
import { Auditor } from "./auditor.js";
import { Bidders } from "./bidders.js";
import { bidsCase } from "./bids-case.js";
import { hear } from "./findings.js";
import { Firehose } from "./firehose.js";
import { firehoseCase } from "./firehose-case.js";
import { withRepeats } from "./regulars.js";
import { addShoppers } from "./shoppers.js";

const STEADY = { senders: 10, events: 150, gapMs: 500 };

test("four nodes of the last release are upgraded under load, and fail meanwhile", async (context) => {
  const older = process.env.IDGRAPH_LAST_RELEASE;
  assert.ok(older, "set IDGRAPH_LAST_RELEASE to the last release's launcher");
  const nodes = await Nodes.start(3, 4, ["--events-kept=50000000"], older);
  const { level } = await nodes.view();
  // So that the new release opens old checkpoints, and not only a log.
  await nodes.ask("/v1/tenants/spare", { method: "PUT", body: {} });
  await forceCheckpoints(nodes, "spare");
  const beside = await tenantOn(nodes, (await nodes.tenant("spare")).home, "old-whole");
  const trial = await Trial.begin(context, nodes, 150);
  // The model knows only the newest rules. Those differ for emails and phones, of which these tenants have none.
  const tenants = [
    await trial.addTenant(beside, {}, withRepeats(crowd())),
    await trial.addTenant("old-spread", { partitions: 4 }, withRepeats(crowd())),
    await trial.addTenant("old-giant", { partitions: 2, max_profile_size: 10_000 }, lobes(), 600),
  ];
  const upgraded = tenants.map(({ tenant }) => tenant);
  await nodes.ask("/v1/tenants/steady-whole", { method: "PUT", body: {} });
  await nodes.ask("/v1/tenants/steady-spread", { method: "PUT", body: { partitions: 3 } });
  const firehose = new Firehose(nodes, ["steady-whole", "steady-spread"], { cookies: 1, padding: 0 });
  const bidders = new Bidders(trial.access, tenants);
  const auditor = new Auditor(nodes);
  context.after(() => Promise.all([bidders.stop(), auditor.stop()]));
  bidders.startPipelines(600);
  const replace = async (node: number, launcher: string) => {
    nodes.launcher = launcher;
    await trial.whileServing([node], async () => {
      await nodes.end("SIGTERM", [node]);
      await nodes.up();
      await nodes.awaitCaughtUp(node);
    });
    await awaitCallsUnderWay();
  };
  const finalize = (node: number) =>
    send(`${nodes.url(node)}/v1/cluster/upgrade/finalize`, nodes.key, { method: "POST" });

  await firehose.during(STEADY, async () => {
    await trial.step("upgrade two nodes", () => replace(0, LAUNCHER).then(() => replace(1, LAUNCHER)));
    await trial.step("finalizing is refused, and names an old node", async () => {
      const { status, text } = await finalize(0);
      assert.ok(status === 409 && /node-[23]/.test(text), `${status} ${text}`);
    });
    await trial.step("wipe a new node", () => loseDisk(nodes, 0, "empty"));
    await trial.step("take a node back", () => replace(1, older));
    await trial.step("kill an old node", () => restart(nodes, [2]));
    await trial.step("pause the new node", () => pause(nodes, 0));
    await trial.step("upgrade the rest", async () => {
      for (const node of [1, 2, 3]) {
        await replace(node, LAUNCHER);
      }
      assert.equal((await nodes.view()).level, level);
    });
    await trial.step("a leader is killed while the upgrade is finalized", async () => {
      const victim = await nodes.leaderOf("old-spread");
      const other = (victim + 1) % nodes.size;
      const [reply] = await Promise.all([finalize(other), sleep(below(150)).then(() => restart(nodes, [victim]))]);
      context.diagnostic(`the first finalize gave ${reply.status}`);
      // The manual says that each log then gets a policy entry, which no client has asked for.
      for (const clients of tenants) {
        clients.record({
          node: other,
          question: { kind: "policy", change: { alias_types: [] } },
          reply: { ...reply, status: 0 },
        });
      }
      await nodes.awaitHealth();
      await succeeded(nodes.operate(other, "upgrade", "finalize"));
      assert.equal((await nodes.view()).level, level + 1);
    });
    await trial.step("use the new features", async () => {
      tenants.push(...(await addShoppers(trial)));
      await bidders.startFeatures(40);
      await auditor.start();
      await sleep(10_000);
    });
    await trial.step("kill all", () => restart(nodes, nodes.all()).then(() => sleep(8000)));
  });
  await trial.step("the replicas agree", () => succeeded(nodes.operate(0, "compare")));

  await bidders.stop();
  const audit = await auditor.record();
  await trial.settle();
  const record = await firehose.record();
  const histories = await trial.conclude(["calls that had to be served", "giants split"]);
  await hear(context, trial, firehoseCase(record, []));
  await hear(context, trial, bidsCase(bidders.bids, histories, upgraded));
  await hear(context, trial, auditCase(audit));
});
