import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Event, TenantInfo } from "../api.js";
import { eventually } from "../http.js";
import { pause, restart, tenantOn } from "../nodes/faults.js";
import { Nodes, succeeded } from "../nodes/nodes.js";
import { below, times } from "../random.js";
import type { Clients } from "../record/clients.js";
import { Loops } from "../record/loops.js";
import { ballast, crowd, villages } from "../record/traffic.js";
import { Trial } from "../trial.js";
import { Bidders } from "./bidders.js";
import { bidsCase } from "./bids-case.js";
import { hear } from "./findings.js";
import { ALIAS, withAliases, withRepeats } from "./regulars.js";

const MOVERS = 6;
const PATIENCE_MS = 180_000;

/** A giant stays at its tenant's home, so that a full shard gains room by moving that home. */
function giant(): Event[] {
  const cookie = (index: number) => `cookie:${String(index).padEnd(500, "g")}`;
  return times(2500, (index) => ({
    op: "link",
    id: `giant${index}`,
    ts: 1,
    identifiers: [cookie(index + 1), cookie(Math.floor(index / 4))],
  }));
}

/** Whether a spread tenant is to have another home. The API shows only finished moves, so this reads logs. */
async function isAnyLeaving(nodes: Nodes, home: number): Promise<boolean> {
  const logs = await Promise.all(nodes.all().map((node) => readFile(nodes.log(node), "utf8")));
  const wishes = [...logs.join().matchAll(/PlacementWanted\[tenant=\d+, home=(\d+), shards=\[\d+, /g)];
  return wishes.some((wish) => Number(wish[1]) !== home);
}

/** A full shard sheds several homes at once and then has room, so each fault needs a cluster of its own. */
async function failDuringMoves(context: TestContext, harm: (nodes: Nodes, leader: number) => Promise<unknown>) {
  const nodes = await Nodes.start(4, 5, ["--memory=128m"]);
  const trial = await Trial.begin(context, nodes, 300);
  const { home } = await nodes.ask<TenantInfo>("/v1/tenants/ballast", { method: "PUT", body: {} });
  const names: string[] = [];
  for (let index = 0; index < MOVERS; index++) {
    names.push(await tenantOn(nodes, home, `mover-${index}`));
  }
  const movers: Clients[] = [];
  for (const [index, name] of names.entries()) {
    const traffic = withRepeats(withAliases(index % 2 ? crowd() : villages(false)));
    const clients = await trial.addTenant(
      name,
      { partitions: 3, max_profile_size: 5000, alias_types: [ALIAS] },
      traffic,
    );
    await clients.insist({ kind: "events", events: giant() });
    movers.push(clients);
  }
  const bidders = new Bidders(trial.access, movers);
  context.after(() => bidders.stop());
  bidders.startPipelines(600);
  await bidders.startFeatures(60);

  await trial.step("fill the shard, and fail as homes begin to leave it", async () => {
    const leader = await nodes.leaderOf("ballast");
    const [links, filler] = [ballast(62_000), new Loops()];
    filler.start("ballast", 50, () => nodes.ask("/v1/tenants/ballast/events", { body: times(3, links.events).flat() }));
    try {
      const deadline = performance.now() + PATIENCE_MS;
      while (!(await isAnyLeaving(nodes, home))) {
        assert.ok(performance.now() < deadline, "no home was moved");
        await sleep(10);
      }
      await sleep(below(100));
      await harm(nodes, leader);
    } finally {
      await filler.stop();
    }
  });
  await trial.step("pause a new home's leader", async () => {
    const moved = await eventually("a finished move", async () => {
      const infos = await Promise.all(names.map((name) => nodes.tenant(name)));
      context.diagnostic(`homes, first ${home}: ${infos.map((info) => info.home)}`);
      return names.find((_, index) => infos[index]?.home !== home);
    });
    assert.ok((await nodes.tenant(moved)).shards.length > 1);
    await pause(nodes, await nodes.leaderOf(moved));
  });
  await trial.step("the replicas agree", () => succeeded(nodes.operate(0, "compare")));

  await bidders.stop();
  await hear(context, trial, bidsCase(bidders.bids, await trial.conclude(["alias_taken"])));
}

test("the leader dies while the homes of spread tenants leave its shard", (context) =>
  failDuringMoves(context, (nodes, leader) => restart(nodes, [leader])));

test("five nodes die while the homes of spread tenants move", (context) =>
  failDuringMoves(context, (nodes) => restart(nodes, nodes.all())));
