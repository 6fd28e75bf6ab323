import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { TenantInfo } from "./api.js";
import { eventually } from "./http.js";
import { forceCheckpoints, loseDisk, makeSpareTenants, pause, restart, tenantOn } from "./nodes/faults.js";
import { idgraph, Nodes } from "./nodes/nodes.js";
import { below, times } from "./random.js";
import { Rations } from "./record/rations.js";
import { ballast, forest, villages } from "./record/traffic.js";
import { EVERY_HOLD_AND_REPAIR, Trial } from "./trial.js";

/** Batches for each node and step: about what is sent on idle cores. Five nodes have room for four steps of it. */
const VILLAGE_RATION = 60;
/** The ballast must not be held back while its growth causes the moves. */
const BALLAST_RATION = 90;

/** Returns just after the cluster has decided to move something. The API shows only finished moves, so this reads logs. */
async function nextMove(nodes: Nodes, { mayAddNode }: { mayAddNode: boolean }): Promise<void> {
  const decisions = async () => {
    const logs = await Promise.all(nodes.all().map((node) => readFile(`${nodes.data(node)}.log`, "utf8")));
    return logs.join().split("PlacementWanted").length;
  };
  const before = await decisions();
  const hasBegun = async () => (await decisions()) > before;
  const patience = performance.now() + 45_000;
  // While the ballast is whole, its growth must cause a move. Its spreading may be the last that these nodes need.
  const isAtRest = async () =>
    mayAddNode && performance.now() > patience && (await nodes.tenant("ballast")).shards.length > 2;
  await eventually("a move to begin", async () => (await hasBegun()) || isAtRest());
  if (!(await hasBegun())) {
    await nodes.up(nodes.size + 1);
    await eventually("a move to the new node", hasBegun);
  }
  await sleep(below(700));
}

/** Five small nodes, whose tenants are all on one shard and grow. */
async function crowdOneShard(context: TestContext, isBallastHeldBack = () => false) {
  const nodes = await Nodes.start(1, 5, ["--memory=128m", "--rebuild-after=15"]);
  const trial = await Trial.begin(context, nodes, 100);
  const rations = new Rations(nodes);
  const step = (name: string, action: () => Promise<unknown>) => trial.step(name, action).then(() => rations.renew());
  const { home: crowded } = await nodes.ask<TenantInfo>("/v1/tenants/ballast", { method: "PUT", body: {} });
  const whole = await tenantOn(nodes, crowded, "whole");
  const spread = await tenantOn(nodes, crowded, "spread");
  const giant = await tenantOn(nodes, crowded, "giant");
  await makeSpareTenants(nodes);
  const movers = [
    await trial.addTenant(whole, {}, rations.limit(villages(true), VILLAGE_RATION)),
    await trial.addTenant(giant, { max_profile_size: 5000 }, forest()),
  ];
  // A crowded shard sheds its heavier tenants first, and only until it has room. These two must be among them.
  for (const clients of movers) {
    await clients.insist({ kind: "events", events: times(20, ballast(1200).events).flat() });
  }
  const widening = await trial.addTenant(spread, { partitions: 2 }, rations.limit(villages(true), VILLAGE_RATION));
  await trial.addTenant("ballast", {}, rations.limit(ballast(62_000), BALLAST_RATION, isBallastHeldBack));

  const faultsDuringMoves = async (awaitMove: () => Promise<void>) => {
    await step("kill the crowded shard's leader during a move", async () => {
      await awaitMove();
      await restart(nodes, [await nodes.leaderOf("ballast")]);
    });
    await step("kill all during a move", async () => {
      await awaitMove();
      await restart(nodes, nodes.all());
    });
    await step("pause the crowded shard's leader during a move", async () => {
      await awaitMove();
      await pause(nodes, await nodes.leaderOf("ballast"));
    });
  };
  return { nodes, trial, step, faultsDuringMoves, crowded, whole, spread, giant, widening };
}

// Five nodes have room for only a few moves, so here the ballast must not use them up while no step waits for one.
test("five small nodes begin three moves unaided", async (context) => {
  let isHeldBack = true;
  const { nodes, faultsDuringMoves } = await crowdOneShard(context, () => isHeldBack);
  await faultsDuringMoves(async () => {
    isHeldBack = false;
    await nextMove(nodes, { mayAddNode: false });
    isHeldBack = true;
  });
});

test("five to eight small nodes through faults while they rebalance", async (context) => {
  const { nodes, trial, step, faultsDuringMoves, crowded, whole, spread, giant, widening } =
    await crowdOneShard(context);
  await faultsDuringMoves(() => nextMove(nodes, { mayAddNode: true }));
  await step("kill a leader while its tenant spreads", async () => {
    await widening.insist({ kind: "policy", change: { partitions: 6 } });
    await restart(nodes, [await nodes.leaderOf(spread)]);
  });
  // The ballast has by now nearly filled five nodes, which would soon refuse it. The rebuild needs seven.
  await step("add three nodes and kill all", async () => {
    await nodes.up(8);
    await restart(nodes, nodes.all());
  });
  await step("write checkpoints", async () =>
    forceCheckpoints(nodes, await tenantOn(nodes, (await nodes.tenant(giant)).home, "spare")),
  );
  await step("wipe a leader", async () => loseDisk(nodes, await nodes.leaderOf(giant), "empty"));
  await step("roll a leader's disk back", async () =>
    loseDisk(nodes, await nodes.leaderOf(spread), "old, rolled back"),
  );
  await step("lose a node until it is rebuilt", async () => {
    const node = await nodes.leaderOf("ballast");
    await nodes.kill(node);
    await eventually("the rebuild", async () =>
      (await nodes.view()).shards.every(({ replicas }) => !replicas.includes(`node-${node}`)),
    );
    await nodes.up();
  });
  await step("decommission a leader while another node pauses, and let it join again", async () => {
    const node = await nodes.leaderOf(whole);
    const drained = idgraph(["decommission", `node-${node}`, "--dir", nodes.directory]);
    await pause(nodes, (node + 1) % nodes.size);
    const { code, stderr } = await drained;
    assert.equal(code, 0, stderr);
    await nodes.kill(node);
    await rm(nodes.data(node), { recursive: true });
    await nodes.up();
  });
  await step("kill all", () => restart(nodes, nodes.all()));
  await step("homes have moved and tenants have spread", () =>
    eventually("the moves", async () => {
      const homes = await Promise.all([whole, giant].map(async (name) => (await nodes.tenant(name)).home));
      const widths = await Promise.all([spread, "ballast"].map(async (name) => (await nodes.tenant(name)).shards));
      return !homes.includes(crowded) && widths.every((shards) => shards.length > 2);
    }),
  );
  await trial.conclude(EVERY_HOLD_AND_REPAIR);
});
