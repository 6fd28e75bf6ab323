import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, send } from "./http.js";
import { Credentials, issue } from "./nodes/credentials.js";
import { Nodes } from "./nodes/nodes.js";
import { crowd, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

/** Longer than the 7 seconds for which a connection with an old certificate may stay. */
const RECONNECTION_MS = 9000;

test("five nodes change their secrets and certificates while some fail", async (context) => {
  const nodes = await Nodes.start(8, 5);
  const credentials = await Credentials.introduce(nodes).catch((error) =>
    nodes.down().then(() => Promise.reject(error)),
  );
  const trial = await Trial.begin(context, nodes, 100);
  await trial.addTenant("whole", {}, villages(true));
  await trial.addTenant("spread", { partitions: 4 }, villages(true));
  await trial.addTenant("hot", { partitions: 2 }, crowd());
  const allBut = (node: number) => nodes.all().filter((other) => other !== node);
  const handOut = async (running = nodes.all()) => {
    await credentials.giveTo(running);
    await credentials.giveToClients();
    await sleep(RECONNECTION_MS);
  };
  const rotateFully = async (running: number[]) => {
    for (const step of ["add", "use", "drop"] as const) {
      await credentials.rotate(step);
      await handOut(running);
    }
  };
  const assertRefused = async (key: string) => {
    for (const node of nodes.all()) {
      for (const path of ["/v1/cluster", "/v1/tenants/whole/resolve?identifier=login:x&at_least=1"]) {
        assert.equal((await send(nodes.url(node) + path, key)).status, 401);
      }
    }
  };

  await trial.step("all three change with no failed call", async () => {
    const old = nodes.key;
    await trial.whileServing([], () => rotateFully(nodes.all()));
    await assertRefused(old);
  });
  await trial.step("a leader is paused through one step, and others are killed in the next two", async () => {
    const [old, paused] = [nodes.key, await nodes.leaderOf("spread")];
    await credentials.rotate("add");
    await nodes.whilePaused(paused, () => handOut(allBut(paused)));
    await credentials.giveTo([paused]);
    for (const step of ["use", "drop"] as const) {
      await credentials.rotate(step);
      const victim = await nodes.leaderOf(step === "use" ? "whole" : "spread");
      await Promise.all([credentials.giveTo(allBut(victim)), sleep(500).then(() => nodes.kill(victim))]);
      credentials.start(victim);
      await nodes.awaitCaughtUp(victim);
      await handOut([victim]);
    }
    await assertRefused(old);
  });
  await trial.step("a node that was down throughout is kept out until it gets the files", async () => {
    const [old, absent] = [nodes.key, await nodes.leaderOf("spread")];
    await nodes.kill(absent);
    await rotateFully(allBut(absent));
    credentials.start(absent);
    await sleep(12_000);
    assert.equal((await nodes.view()).nodes.find(({ id }) => id === `node-${absent}`)?.state, "down");
    await credentials.giveTo([absent]);
    await nodes.awaitCaughtUp(absent);
    await assertRefused(old);
  });
  await trial.step("each node gets an RSA key of its own under a company's intermediate, with no failed call", () =>
    trial.whileServing([], async () => {
      const [root, middle] = [await issue(nodes, "root"), await issue(nodes, "middle", "root")];
      const renewEach = async () => {
        for (const node of nodes.all()) {
          const { key, crt } = await issue(nodes, `node-${node}`, "middle");
          await credentials.write("node.key", key);
          await credentials.write("node.crt", crt + middle.crt);
          await credentials.giveTo([node]);
        }
        await sleep(RECONNECTION_MS);
      };
      await credentials.write("ca.crt", (await credentials.read("ca.crt")) + root.crt);
      await handOut();
      await renewEach();
      await credentials.write("ca.crt", root.crt);
      await credentials.giveToClients();
      await renewEach();
    }),
  );
  await trial.step("all are killed, and start with those", async () => {
    await nodes.kill(...nodes.all());
    for (const node of nodes.all()) {
      credentials.start(node);
    }
    await eventually("the problems to end", async () =>
      (await nodes.view()).problems.every(({ kind }) => kind === "no_backup"),
    );
  });
  await trial.conclude(["calls that had to be served"]);
});
