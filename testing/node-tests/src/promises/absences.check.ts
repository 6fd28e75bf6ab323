import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, send } from "./http.js";
import { outlastTheControlGroup, revokeBehindACut } from "./nodes/minority.js";
import { Nodes, succeeded } from "./nodes/nodes.js";
import type { Clients } from "./record/clients.js";
import { crowd, villages } from "./record/traffic.js";
import { Trial } from "./trial.js";

const ATTEMPTS = 8;

interface Home {
  tenant: string;
  shard: number;
  replicas: string[];
}

/** Its last replica is no member of the control group, which can therefore serve without that node. */
async function homeBeyondControl(nodes: Nodes, tenants: Clients[]): Promise<Home | undefined> {
  const { shards, control } = await nodes.view();
  for (const { tenant } of tenants) {
    const { home } = await nodes.tenant(tenant);
    const replicas = shards.find(({ id }) => id === home)?.replicas ?? [];
    const last = replicas.find((id) => !control.replicas.includes(id));
    if (last) {
      return { tenant, shard: home, replicas: [...replicas.filter((id) => id !== last), last] };
    }
  }
  return undefined;
}

/** Goes by the nodes' logs, since the directory lags moves and may have no quorum. */
async function hasOtherVoters(nodes: Nodes, { shard, replicas }: Home): Promise<boolean> {
  const logs = await Promise.all(nodes.all().map((node) => readFile(nodes.log(node), "utf8")));
  const changes = logs.flatMap((log) => log.split("\n")).filter((line) => line.includes(`Group ${shard} changes to`));
  const voters = /voters=\[(.*?)\]/.exec(changes.sort().at(-1) ?? "")?.[1]?.match(/node-\d+/g) ?? replicas;
  return String(voters.toSorted()) !== String(replicas.toSorted());
}

test("five nodes do without a witness, and without a new shard's founder", async (context) => {
  const nodes = await Nodes.start(10, 5, ["--rebuild-after=600"]);
  const trial = await Trial.begin(context, nodes, 120);
  const hot = await trial.addTenant("hot", { partitions: 2 }, crowd());
  const tenants = [
    hot,
    await trial.addTenant("whole", {}, villages(true)),
    await trial.addTenant("spread", { partitions: 4 }, villages(true)),
  ];
  const awaitWrites = () => Promise.all(tenants.map((clients) => clients.awaitWrite()));
  /** Starts over if the balancer has changed the home's voters meanwhile, since the home then needs no witness. */
  const rebootBesideDeadReplica = async () => {
    for (let attempt = 0; attempt < ATTEMPTS; attempt++) {
      const home = await homeBeyondControl(nodes, tenants);
      if (!home) {
        tenants.push(await trial.addTenant(`further-${attempt}`, {}, villages(true)));
        continue;
      }
      const [laggard = 0, node = 0, witness = 0] = home.replicas.map((id) => Number(id.replace("node-", "")));
      await nodes.kill(laggard);
      await sleep(7000);
      await awaitWrites();
      await nodes.reboot("SIGTERM", [node]);
      if (!(await hasOtherVoters(nodes, home))) {
        return { tenant: home.tenant, laggard, node, witness };
      }
      context.diagnostic(`shard ${home.shard} moved during the fault`);
      await nodes.up();
      await nodes.awaitHealth();
      await awaitWrites();
    }
    assert.fail("no home stayed in place beyond the control group");
  };
  /** The dead replica returns when the witness, which alone saw the last writes too, has gone. */
  const loseWitness = async () => {
    const { tenant, laggard, node, witness } = await rebootBesideDeadReplica();
    await nodes.kill(witness);
    nodes.launch(laggard);
    nodes.launch(node);
    await eventually("the stall to be listed", async () =>
      (await nodes.operate(node, "status")).stdout.includes(`idgraph vouch node-${node}`),
    );
    assert.equal((await send(`${nodes.url(node)}/v1/tenants/${tenant}`, nodes.key)).status, 503);
    return { node, witness };
  };
  const widenWithout = async (absent: number) => {
    const partitions = (await nodes.view()).shards.length + 4;
    await hot.insist({ kind: "policy", change: { partitions } });
    await eventually(
      `shards without node ${absent}`,
      async () => (await nodes.tenant("hot")).shards.length >= partitions,
    );
  };
  const wasAnyGivenUp = async () => {
    const ids = (await nodes.view()).shards.map(({ id }) => id);
    return Math.max(...ids) - Math.min(...ids) >= ids.length;
  };

  await trial.step("vouch ends the wait for a witness, with no loss", async () => {
    const { node } = await loseWitness();
    await succeeded(nodes.operate(node, "vouch", `node-${node}`));
    await awaitWrites();
    await nodes.up();
  });
  await trial.step("so does its return on an empty disk", async () => {
    const { witness } = await loseWitness();
    await rm(nodes.data(witness), { recursive: true });
    await nodes.up();
  });
  await trial.step("a witness is named as gone, with no loss, and later returns", async () => {
    const { node, witness } = await loseWitness();
    nodes.setbacks.push(performance.now());
    context.diagnostic(await succeeded(nodes.operate(node, "accept-loss", "--gone", `node-${witness}`, "--yes")));
    await awaitWrites();
    await nodes.up();
  });
  await trial.step("all restart, and give up on a node after five seconds", async () => {
    await nodes.down();
    await nodes.up(5, ["--rebuild-after=5"]);
  });
  await trial.step("shards are founded just as a node dies", async () => {
    const victim = (await nodes.leaderOf("hot")) === 4 ? 3 : 4;
    await Promise.all([widenWithout(victim), sleep(100).then(() => nodes.kill(victim))]);
    await nodes.up(5, ["--rebuild-after=5"]);
  });
  await trial.step("shards are founded just as a node is paused", async () => {
    const victim = (await nodes.leaderOf("hot")) === 2 ? 1 : 2;
    const widened = widenWithout(victim);
    await sleep(200);
    await nodes.whilePaused(victim, () => widened);
  });
  await trial.step("if both faults came too late, shards are founded just after a pause", async () => {
    for (let attempt = 0; attempt < ATTEMPTS && !(await wasAnyGivenUp()); attempt++) {
      const { leader } = (await nodes.view()).control;
      const victim = (await nodes.leaderOf("hot")) === 4 || leader === "node-4" ? 3 : 4;
      await nodes.whilePaused(victim, () => widenWithout(victim));
      await nodes.awaitHealth();
    }
  });
  await trial.step("some were given up, and the replicas agree", async () => {
    assert.ok(await wasAnyGivenUp(), "no shard is missing");
    await succeeded(nodes.operate(0, "compare"));
  });
  await trial.conclude([]);
});

test("a minority stops taking keys, and a majority goes on without the control group", async (context) => {
  const nodes = await Nodes.start(10, 5, ["--rebuild-after=600"]);
  context.after(() => nodes.remove());
  await revokeBehindACut(nodes);
  await nodes.awaitHealth();
  await outlastTheControlGroup(nodes);
});
