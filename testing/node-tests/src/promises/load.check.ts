import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually } from "./http.js";
import { forceCheckpoints, loseDisk, makeSpareTenants, pause, restart, tenantOn } from "./nodes/faults.js";
import { idgraph, Nodes } from "./nodes/nodes.js";
import { below } from "./random.js";
import type { Clients } from "./record/clients.js";
import { crowd, lobes } from "./record/traffic.js";
import { Trial } from "./trial.js";

test("five nodes through faults in the middle of floods", async (context) => {
  // Each cut of a giant is a large change, and all must be kept to be read back.
  const nodes = await Nodes.start(3, 5, ["--events-kept=20000000"]);
  await makeSpareTenants(nodes);
  const trial = await Trial.begin(context, nodes, 100);
  const unread = await trial.addTenant("unread", {}, { ...crowd(), hasLulls: true });
  const hot = await trial.addTenant("hot", { partitions: 4 }, crowd());
  const giants = [
    await trial.addTenant("whole-giant", { max_profile_size: 10_000 }, lobes(), 600),
    await trial.addTenant("spread-giant", { max_profile_size: 10_000, partitions: 4 }, lobes(), 600),
  ];
  /** Harms the tenant's leader in the middle of a flood. */
  const strike = async (clients: Clients, harm: (leader: number) => Promise<unknown>) => {
    const leader = await nodes.leaderOf(clients.tenant);
    const beside = [unread, hot].filter((other) => other !== clients);
    await clients.flood(60, giants.includes(clients) ? 1 : clients === hot ? 50 : 15, beside, () => harm(leader));
  };
  const kill = (node: number) => restart(nodes, [node]);

  await trial.step("a flood with no fault", () => strike(hot, async () => {}));
  // A flood has under 2 MB on its way, so it gets a 429 only if a node is slow. This has 40 MB, and 8 MiB may wait.
  await trial.step("send hot more than may wait", async () => {
    assert.ok((await hot.overload(60, 200)) > 0, "nothing was refused");
  });
  for (const clients of [unread, hot, ...giants]) {
    await trial.step(`kill the leader of ${clients.tenant}`, () => strike(clients, kill));
  }
  await trial.step("stop the leader of hot in good order", () =>
    strike(hot, (leader) => nodes.end("SIGTERM", [leader]).then(() => nodes.up())),
  );
  await trial.step("pause the leader of hot", () => strike(hot, (leader) => pause(nodes, leader)));
  await trial.step("kill the leader of hot while it spreads", async () => {
    await hot.insist({ kind: "policy", change: { partitions: 8 } });
    await strike(hot, kill);
  });
  for (const clients of [unread, ...giants]) {
    await trial.step(`checkpoint ${clients.tenant} and wipe its leader`, async () => {
      const { home } = await nodes.tenant(clients.tenant);
      await forceCheckpoints(nodes, await tenantOn(nodes, home, "spare"));
      await strike(clients, (leader) => loseDisk(nodes, leader, "empty"));
    });
  }
  await trial.step("kill all", () => strike(hot, () => restart(nodes, nodes.all())));
  await trial.step("lose a machine while replicas move off another", async () => {
    const leaving = await nodes.leaderOf("hot");
    const drained = idgraph(["decommission", `node-${leaving}`, "--dir", nodes.directory]);
    await eventually("the drain", async () => (await nodes.view()).nodes.some(({ state }) => state === "draining"));
    await sleep(below(1000));
    await nodes.kill((leaving + 1) % nodes.size);
    await sleep(3000);
    await Promise.all([unread, hot, ...giants].map((clients) => clients.awaitWrite()));
    await nodes.up();
    const { code, stderr } = await drained;
    assert.equal(code, 0, stderr);
    await nodes.kill(leaving);
    await rm(nodes.data(leaving), { recursive: true });
    await nodes.up();
  });
  await trial.conclude(["giants split", "giants merged", "numbered changes of policy", "answers with status 429"]);
});
