import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdir, readFile, readlink, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { awaitCallsUnderWay, eventually, send } from "./http.js";
import { Nodes, PROJECT, succeeded } from "./nodes/nodes.js";
import { below } from "./random.js";
import { crowd, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

const LEVELS = join(PROJECT, "control/src/main/java/io/idgraph/control/api/Levels.java");

/** This build, but for its levels. Gives the JVM options that make a node run it. */
async function buildRelease(nodes: Nodes, level: number): Promise<string> {
  const cwd = join(nodes.directory, `release-${level}`);
  const classPath = `${cwd}:${join(PROJECT, "target/builds/current/lib/*")}`;
  const levels = `OF_THIS_RELEASE = new Levels(${level - 1}, ${level});`;
  await mkdir(cwd);
  await writeFile(join(cwd, "Levels.java"), (await readFile(LEVELS, "utf8")).replace(/OF_THIS_RELEASE = .*;/, levels));
  // The launcher's JDK need not be the default one.
  const javac = `${await readlink(`/proc/${nodes.pid(0)}/exe`)}c`;
  await promisify(execFile)(javac, ["-proc:none", "-cp", classPath, "-d", ".", "Levels.java"], { cwd });
  return `-cp ${classPath}`;
}

test("five nodes are upgraded again and again, and fail as each upgrade is finalized", async (context) => {
  const nodes = await Nodes.start(9, 5);
  const trial = await Trial.begin(context, nodes, 120);
  await trial.addTenant("whole", {}, villages(true));
  await trial.addTenant("spread", { partitions: 4 }, villages(true));
  await trial.addTenant("hot", { partitions: 2 }, crowd());
  let { level } = await nodes.view();
  let [older, newer] = ["", ""];
  const start = (node: number) => {
    nodes.launch(node, [], newer);
    return nodes.awaitCaughtUp(node);
  };
  /** The probe is its only gate. */
  const rollOut = async (emptied?: number) => {
    [older, newer] = [newer, await buildRelease(nodes, ++level)];
    for (const node of nodes.all()) {
      await trial.whileServing([node], async () => {
        await nodes.end("SIGTERM", [node]);
        if (node === emptied) {
          await rm(nodes.data(node), { recursive: true });
        }
        await start(node);
      });
    }
    // Or the next fault would fail calls that had to be served.
    await awaitCallsUnderWay();
  };
  const finalize = (node: number) =>
    send(`${nodes.url(node)}/v1/cluster/upgrade/finalize`, nodes.key, { method: "POST" });
  const finish = async (living = nodes.size) => {
    await nodes.awaitHealth();
    await succeeded(nodes.operate(below(living), "upgrade", "finalize"));
    assert.equal((await nodes.view()).level, level);
  };

  await trial.step("a rollout in which one volume is replaced fails no call", () => rollOut(2));
  await trial.step("it cannot be finalized while a node is paused, dead or back on the older release", async () => {
    await nodes.whilePaused(3, async () => assert.notEqual((await finalize(0)).status, 200));
    await nodes.awaitHealth();
    await nodes.kill(3);
    assert.notEqual((await finalize(1)).status, 200);
    nodes.launch(3, [], older);
    await nodes.awaitCaughtUp(3);
    for (const node of nodes.all()) {
      const { status, text } = await finalize(node);
      assert.ok(status === 409 && text.includes("node-3"), `${status} ${text}`);
    }
    assert.equal((await nodes.view()).level, level - 1);
    await nodes.kill(3);
    await start(3);
  });
  await trial.step("a node is killed during the call, and comes back with the older release", async () => {
    const victim = await nodes.leaderOf("spread");
    const [reply] = await Promise.all([finalize((victim + 1) % 5), sleep(below(150)).then(() => nodes.kill(victim))]);
    let hasExited = false;
    nodes.launch(victim, [], older).then(() => {
      hasExited = true;
    });
    const isRaised = (await nodes.view()).level === level;
    assert.ok(isRaised || reply.status !== 200);
    const isKeptOut = async () =>
      hasExited || (await nodes.view()).problems.some(({ kind }) => kind === "wrong_release");
    await (isRaised ? eventually("the older release to be kept out", isKeptOut) : nodes.awaitCaughtUp(victim));
    context.diagnostic(JSON.stringify({ finalize: reply.status, isRaised, hasExited }));
    if (!hasExited) {
      await nodes.kill(victim);
    }
    await start(victim);
    await finish();
  });
  await trial.step("all are killed while the next upgrade is finalized", async () => {
    await rollOut();
    await nodes.awaitHealth();
    const [reply] = await Promise.all([finalize(0), sleep(below(150)).then(() => nodes.kill(...nodes.all()))]);
    await Promise.all(nodes.all().map(start));
    const isRaised = (await nodes.view()).level === level;
    context.diagnostic(JSON.stringify({ finalize: reply.status, isRaised }));
    assert.ok(isRaised || reply.status !== 200);
    await finish();
  });
  await trial.step("a dead node is decommissioned, so that a third upgrade can be finalized", async () => {
    await rollOut();
    await nodes.kill(4);
    assert.equal((await nodes.operate(0, "upgrade", "finalize")).code, 1);
    await succeeded(nodes.operate(0, "decommission", "node-4", "--dead"));
    await finish(4);
    await rm(nodes.data(4), { recursive: true });
    await start(4);
  });
  await trial.step("the replicas agree", () => succeeded(nodes.operate(0, "compare")));
  await trial.conclude(["calls that had to be served"]);
});
