import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Desk } from "./errands/desk.js";
import { ERRANDS } from "./errands/errands.js";
import { cutOffLeader, failDisk, loseDisk, pause, restart, runWithWrongClock } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { pick } from "./random.js";
import { Loops } from "./record/loops.js";

const PARTITIONS = { whole: 1, spread: 4 };

test("keys, deletions, commands and SDKs while nodes, clocks and disks fail", async (context) => {
  const nodes = await Nodes.start(13, 3);
  const loops = new Loops();
  context.after(() => loops.stop().finally(() => nodes.down()));
  context.diagnostic(`The nodes' files are in ${nodes.directory}.`);
  for (const [tenant, partitions] of Object.entries(PARTITIONS)) {
    await nodes.ask(`/v1/tenants/${tenant}`, { method: "PUT", body: { partitions, expire_after_days: { cookie: 1 } } });
  }

  let desksMade = 0;
  const newDesk = () => new Desk(nodes, pick(Object.keys(PARTITIONS)), `errand-${desksMade++}`);
  loops.start("traffic", 10, () => newDesk().link([`login:visitor-${desksMade}`]));
  const outcomes = Object.entries(ERRANDS).map(([promise, errand]) => {
    const outcome = { promise, failures: [] as string[], checks: [] as (() => Promise<void>)[] };
    for (const worker of [1, 2]) {
      loops.start(`${promise} ${worker}`, 2000, async () => {
        const desk = newDesk();
        await errand(desk).then(
          (check) => check && outcome.checks.push(check),
          (error) =>
            outcome.failures.push(`${desk.name} in ${desk.tenant} at ${new Date().toISOString()}: ${error.stack}`),
        );
      });
    }
    return outcome;
  });

  let stepsLeft = 0;
  const step = (name: string, action: () => Promise<unknown>) =>
    context.test(name, async () => {
      stepsLeft++;
      await action();
      stepsLeft--;
    });
  const faults: Record<string, (leader: number) => Promise<unknown>> = {
    "kill a leader": (leader) => restart(nodes, [leader]),
    "pause a leader": (leader) => pause(nodes, leader),
    "a clock is three days fast": (leader) => runWithWrongClock(nodes, leader, "+3d"),
    "a clock is three days slow": (leader) => runWithWrongClock(nodes, leader, "-3d"),
    "a leader's disk takes no writes": (leader) => failDisk(nodes, leader),
    "wipe a leader": (leader) => loseDisk(nodes, leader, "empty"),
    "kill all but the leader": (leader) =>
      restart(
        nodes,
        nodes.all().filter((node) => node !== leader),
        10_000,
      ),
    "kill all": () => restart(nodes, nodes.all()),
    "cut a leader off": () => cutOffLeader(nodes, "whole"),
  };
  for (const [name, fault] of Object.entries(faults)) {
    await step(name, async () => {
      await sleep(4000);
      await fault(await nodes.leaderOf(newDesk().tenant));
      await nodes.awaitHealth();
    });
  }
  await loops.stop();
  for (const { promise, failures, checks } of outcomes) {
    await step(promise, async () => {
      context.diagnostic(`${checks.length} runs: ${promise}`);
      assert.ok(failures.length === 0, failures.slice(0, 4).join("\n"));
      assert.ok(checks.length > 0, "no run got far enough to be checked");
      for (const check of checks) {
        await check();
      }
    });
  }
  if (stepsLeft === 0) {
    await nodes.remove();
  }
});
