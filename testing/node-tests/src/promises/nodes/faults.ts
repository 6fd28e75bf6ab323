import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { TenantInfo } from "../api.js";
import { eventually, send } from "../http.js";
import { times } from "../random.js";
import { Cables } from "./cables.js";
import type { Nodes } from "./nodes.js";

/** Longer than the 10 seconds that a replica may lag and still answer. */
const LONG_OUTAGE_MS = 12_000;
const SHORT_OUTAGE_MS = 2_000;

export type Disk = "empty" | "old, copied back" | "old, rolled back";

export async function restart(nodes: Nodes, victims: number[], outageMs = SHORT_OUTAGE_MS): Promise<void> {
  await nodes.kill(...victims);
  await sleep(outageMs);
  await nodes.up();
}

export function pause(nodes: Nodes, node: number): Promise<void> {
  return nodes.whilePaused(node, () => sleep(LONG_OUTAGE_MS));
}

/** Needs libfaketime, whose notation the offset has. */
export async function runWithWrongClock(nodes: Nodes, node: number, offset: string): Promise<void> {
  await nodes.kill(node);
  await nodes.up(nodes.size, [], {
    LD_PRELOAD: "/usr/$LIB/faketime/libfaketimeMT.so.1",
    FAKETIME: offset,
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
    FAKETIME_FORCE_MONOTONIC_FIX: "0",
    NO_FAKE_STAT: "1",
  });
  await awaitProblem(nodes, "clock");
  await sleep(LONG_OUTAGE_MS);
  await restart(nodes, [node]);
}

/** Every write to a file fails, as on a disk that is full. */
export async function failDisk(nodes: Nodes, node: number): Promise<void> {
  execFileSync("prlimit", [`--pid=${nodes.pid(node)}`, "--fsize=0"]);
  await awaitProblem(nodes, "disk_failed");
  await restart(nodes, [node]);
}

function awaitProblem(nodes: Nodes, wanted: string): Promise<unknown> {
  return eventually(`the problem ${wanted}`, async () =>
    (await nodes.view()).problems.some(({ kind }) => kind === wanted),
  );
}

export async function loseDisk(nodes: Nodes, node: number, disk: Disk): Promise<void> {
  const forget = await prepareLoss(nodes, node, disk);
  await forget();
  await nodes.up();
}

/**
 * Of three nodes, only two hold the newest writes. One of those stops, and the other forgets them and meets the third.
 * If that pair served, acknowledged events would be gone.
 */
export async function loseDiskBesideLaggard(nodes: Nodes, node: number, disk: Disk): Promise<void> {
  const [witness, laggard] = [(node + 1) % 3, (node + 2) % 3];
  const forget = await prepareLoss(nodes, node, disk);
  await nodes.kill(laggard);
  await sleep(2 * SHORT_OUTAGE_MS);
  await upWithout(nodes, witness, forget);
}

/**
 * The same meeting, but the backup is from after the laggard left, so the laggard has seen nothing newer. It is written
 * over the node's files, which keep their inodes.
 */
export async function overwriteDiskBesideLaggard(nodes: Nodes, node: number, isReboot: boolean): Promise<void> {
  const [witness, laggard] = [(node + 1) % 3, (node + 2) % 3];
  await nodes.kill(laggard);
  await sleep(2 * SHORT_OUTAGE_MS);
  const backup = new Map<string, Buffer>();
  await nodes.whilePaused(node, async () => {
    for (const file of await filesOf(nodes, node)) {
      backup.set(file, await readFile(file));
    }
  });
  await sleep(400);
  await upWithout(nodes, witness, async () => {
    await (isReboot ? nodes.crashMachines(node) : nodes.kill(node));
    for (const [file, content] of [...backup].filter(([name]) => basename(name) !== "identity")) {
      await writeFile(file, content);
    }
  });
}

/** Restarts the nodes one by one at new addresses, behind relays, and then cuts a tenant's leader off. */
export async function cutOffLeader(nodes: Nodes, tenant: string): Promise<void> {
  const cables = await layCables(nodes);
  const leader = await nodes.leaderOf(tenant);
  await cables.whileCutOff([leader], async () => {
    const read = send(`${nodes.url(leader)}/v1/tenants/${tenant}`, nodes.key);
    await sleep(LONG_OUTAGE_MS);
    assert.equal((await read).status, 503, "a node that is cut off cannot know the newest position");
  });
}

export async function layCables(nodes: Nodes): Promise<Cables> {
  const cables = new Cables();
  for (const node of nodes.all()) {
    await nodes.kill(node);
    // The old port must close, or peers could go round the relay.
    const port = nodes.ports.peer(node + nodes.size);
    await nodes.up(nodes.size, [`--peer-port=${port}`, `--advertise=${await cables.lay(node, port)}`]);
  }
  await nodes.awaitHealth();
  return cables;
}

/**
 * Repeats one long link in a spare tenant until the nodes that hold it have checkpointed its shard. Without this a short
 * run would only ever recover from the log.
 */
export async function forceCheckpoints(nodes: Nodes, tenant: string): Promise<void> {
  const link = { ts: 1, identifiers: times(4, (index) => `cookie:${index}${"\u00e9".repeat(250)}`) };
  const body = JSON.stringify(times(3500, () => link));
  await eventually("checkpoints", async () => {
    await nodes.ask(`/v1/tenants/${tenant}/events`, { body });
    const { home } = await nodes.tenant(tenant);
    const files = await Promise.all(nodes.all().map((node) => filesOf(nodes, node)));
    return files.filter((ofNode) => ofNode.some((file) => basename(file) === `checkpoint-${home}`)).length >= 3;
  });
}

/** New tenants go where there is least to do, so these are made while every shard is idle. */
export async function makeSpareTenants(nodes: Nodes): Promise<void> {
  for (const { id } of (await nodes.view()).shards) {
    await tenantOn(nodes, id, "spare");
  }
}

/** Makes tenants, or finds those made before, until one is on the given shard. */
export async function tenantOn(nodes: Nodes, shard: number, prefix: string): Promise<string> {
  let made = 0;
  return eventually(`a tenant on shard ${shard}`, async () => {
    const name = `${prefix}-${made++}`;
    return (await nodes.ask<TenantInfo>(`/v1/tenants/${name}`, { method: "PUT", body: {} })).home === shard && name;
  });
}

/** Does the harm and starts the stopped nodes, all while the witness is paused. */
export async function upWithout(
  nodes: Nodes,
  witness: number,
  harm: () => Promise<unknown>,
  meanwhile: () => Promise<unknown> = () => sleep(LONG_OUTAGE_MS),
): Promise<void> {
  let started: Promise<void> | undefined;
  await nodes.whilePaused(witness, async () => {
    await harm();
    started = nodes.up();
    await meanwhile();
  });
  await started;
}

/** The nodes must refuse to answer, even with `at_least`, for as long as a request waits. */
export async function assertRefusal(nodes: Nodes, running: number[]): Promise<void> {
  const lookups = running.flatMap((node) =>
    ["whole", "spread"].map((tenant) =>
      eventually(`node ${node} to listen`, async () => {
        const path = `/v1/tenants/${tenant}/resolve?identifier=login:x&at_least=1`;
        return (await send(nodes.url(node) + path, nodes.key)).status || undefined;
      }),
    ),
  );
  assert.deepEqual(new Set(await Promise.all(lookups)), new Set([503]));
}

/** Copies the node's files as of one moment, and returns what puts them back once it has stopped. */
export async function snapshot(
  nodes: Nodes,
  node: number,
  disk: Disk = "old, rolled back",
  isRunning = true,
): Promise<() => Promise<void>> {
  const [data, backup] = [nodes.data(node), `${nodes.data(node)}.backup`];
  await rm(backup, { recursive: true, force: true });
  const copy = () => cp(data, backup, { recursive: true });
  await (isRunning ? nodes.whilePaused(node, copy) : copy());
  return async () => {
    // Keeping this file of each loop makes the old disk look like a volume snapshot, not like a copy.
    const isLost = (file: string) => disk !== "old, rolled back" || basename(file) !== "identity";
    for (const file of (await filesOf(nodes, node)).filter(isLost)) {
      await rm(file);
    }
    if (disk !== "old, rolled back") {
      await Promise.all((await readdir(data)).map((folder) => rm(join(data, folder), { recursive: true })));
    }
    if (disk !== "empty") {
      await cp(backup, data, { recursive: true, force: false });
    }
    await rm(backup, { recursive: true });
  };
}

/** Those of all its loops. */
export async function filesOf(nodes: Nodes, node: number): Promise<string[]> {
  const entries = await readdir(nodes.data(node), { recursive: true, withFileTypes: true });
  return entries.filter((entry) => entry.isFile()).map((entry) => join(entry.parentPath, entry.name));
}

/** Takes a backup, lets the node run on, and returns what kills it and takes its disk back. */
async function prepareLoss(nodes: Nodes, node: number, disk: Disk): Promise<() => Promise<void>> {
  const restore = await snapshot(nodes, node, disk);
  await sleep(SHORT_OUTAGE_MS);
  return () => nodes.kill(node).then(restore);
}
