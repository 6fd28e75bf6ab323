import assert from "node:assert/strict";
import { readdir } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { backUp, restore } from "./chores.js";
import { loseDisk, restart } from "./nodes/faults.js";
import { Nodes } from "./nodes/nodes.js";
import { RECENT_TS } from "./record/torrent.js";
import { blend, crowd, forgetful } from "./record/traffic.js";
import { Trial } from "./trial.js";

/** Longer than a lane waits for its home. */
const PAUSE_MS = 4000;

test("three nodes through faults while one tenant's lanes are open", async (context) => {
  const nodes = await Nodes.start(9, 3, ["--events-kept=100000000"]);
  const trial = await Trial.begin(context, nodes, 60);
  const wide = await trial.addTenant("wide", { partitions: 6 }, blend(forgetful(["phone"]), crowd(RECENT_TS)), 30);
  await trial.addTenant("neighbour", {}, forgetful());
  const torrent = await trial.addTorrent(wide);
  const strike = (name: string, harm: (home: number) => Promise<unknown>) =>
    trial.step(name, () => torrent.during(async () => harm(await nodes.leaderOf("wide"))));

  await strike("back up and restore", async () =>
    restore(trial, await backUp(trial, wide, async () => {}), "restored"),
  );
  await strike("kill the home's leader", (home) => restart(nodes, [home]));
  await strike("kill a lane's leader", (home) => restart(nodes, [(home + 1) % 3]));
  await strike("pause the home's leader", (home) => nodes.whilePaused(home, () => sleep(PAUSE_MS)));
  await strike("wipe a lane's leader", (home) => loseDisk(nodes, (home + 2) % 3, "empty"));
  await strike("kill all", () => restart(nodes, nodes.all()));
  // No call says whether lanes are open, but only a lane writes these files.
  await trial.step("lanes have kept repeats", async () =>
    assert.match((await readdir(nodes.data(0))).join(), /attached-\d+-repeats/),
  );
  await trial.conclude(["sampled repeats", "erased", "ended", "profiles that lost members to expiry"]);
});
