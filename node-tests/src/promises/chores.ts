import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Event, Key, PolicyChange, Profile, Result } from "./api.js";
import { type Call, eventually, mayRetry, type Reply, send } from "./http.js";
import { idgraph, type Nodes } from "./nodes/nodes.js";
import { below, times } from "./random.js";
import type { Clients } from "./record/clients.js";
import { Loops } from "./record/loops.js";
import type { Trial } from "./trial.js";

/** What an operator does to a tenant, each with a fault in its middle. */
type Harm = () => Promise<unknown>;

const CREDENTIALS_LOADED = "idgraph_credentials_loaded_timestamp_seconds";
const CALLS_END_MS = 1500;
const FILE_HEAD_BYTES = 16;
const FRAME_HEAD_BYTES = 17;
const FRAME_CHECKSUM_BYTES = 4;

export interface Backup {
  of: Clients;
  file: string;
  position: number;
}

export async function backUp({ nodes }: Trial, of: Clients, harm: Harm): Promise<Backup> {
  const [file, known] = [join(nodes.directory, `${randomUUID()}.backup`), of.newestSeen];
  const take = async () => {
    const { code, stderr } = await nodes.command(["backup", "-t", of.tenant, "-o", file]);
    assert.equal(existsSync(file), code === 0, stderr);
    return code === 0;
  };
  await Promise.all([eventually("a backup", take), harm()]);
  const position = Number((await readFile(file)).readBigInt64LE(FILE_HEAD_BYTES + FRAME_HEAD_BYTES));
  assert.ok(position >= known, `the backup is of ${position}, though ${known} had been seen before it began`);
  return { of, file, position };
}

export async function restore(trial: Trial, { of, file, position }: Backup, name: string): Promise<Clients> {
  const { code, stdout, stderr } = await trial.nodes.command(["restore", file, "-t", name]);
  assert.equal(code, 0, stderr);
  assert.match(stdout + stderr, /erasures/i);
  return trial.add(of.successor(name, position));
}

/** Sends the frames itself, so that the harm comes while the tenant is half restored. */
export async function restoreInFrames(
  trial: Trial,
  backup: Backup,
  name: string,
  partitions: number,
  harm: Harm,
): Promise<Clients> {
  const [{ nodes }, bytes, path] = [trial, await readFile(backup.file), `/v1/tenants/${name}`];
  const frames: Buffer[] = [];
  for (let [start, at] = [0, FILE_HEAD_BYTES]; at < bytes.length; start = at) {
    at += FRAME_HEAD_BYTES + bytes.readInt32LE(at) + FRAME_CHECKSUM_BYTES;
    frames.push(bytes.subarray(start, at));
  }
  const { ticket } = await nodes.ask<{ ticket: string }>(`${path}/restore?partitions=${partitions}`, {
    body: frames.shift(),
  });
  for (const [index, body] of frames.entries()) {
    assert.equal((await settled(nodes, path)).status, 404, "a tenant that is half restored");
    const sent = nodes.ask<{ done: boolean }>(`${path}/restore?ticket=${ticket}`, { method: "PUT", body });
    const [{ done }] = await Promise.all([sent, index === frames.length - 2 && harm()]);
    assert.equal(done, index === frames.length - 1);
  }
  return trial.add(backup.of.successor(name, backup.position));
}

/** Deletes the tenant under writes, which must not reach the tenant that then takes its name. */
export async function deleteAndMakeAgain(
  trial: Trial,
  old: Clients,
  change: PolicyChange,
  harm: Harm,
): Promise<Clients> {
  const [{ nodes }, path, secret] = [trial, `/v1/tenants/${old.tenant}`, newSecret()];
  const { key } = await nodes.ask<Key>(`${path}/keys`, { body: { scope: "admin" } });
  await old.retire();
  await nodes.ask(`${path}/events`, { body: [linkOf(secret)] });
  assert.notDeepEqual(await nodes.filesWith(secret), [], "a value that is kept should be found in the files");
  await whileWriting(nodes, old.tenant, async () => {
    const [{ status, text }] = await Promise.all([
      settled(nodes, `${path}?confirm=${old.tenant}`, { method: "DELETE" }),
      harm(),
    ]);
    assert.ok(status === 200 || status === 404, text);
    await nodes.awaitHealth();
    assert.equal((await settled(nodes, path)).status, 404);
  });
  const clients = old.successor(old.tenant, 0);
  await clients.insist({ kind: "policy", change });
  trial.add(clients);
  for (const node of nodes.all()) {
    assert.equal((await settled(nodes, path, {}, key, node)).status, 401, "the deleted tenant's key");
  }
  await eventually("the deleted tenant to leave the disks", async () => (await nodes.filesWith(secret)).length === 0);
  return clients;
}

/** Erases a person in a busy tenant that purges at once. When `purged_to` says so, no file and no page may have them. */
export async function purge(nodes: Nodes, tenant: string, partitions: number, harm: Harm): Promise<void> {
  const [path, secret, bystander] = [`/v1/tenants/${tenant}`, newSecret(), newSecret()];
  const post = async (event: Event) =>
    (await nodes.ask<{ results: Result[] }>(`${path}/events`, { body: [event] })).results[0];
  await nodes.ask(path, { method: "PUT", body: { partitions, purge_after_hours: 0 } });
  await whileWriting(nodes, tenant, async () => {
    await post(linkOf(bystander));
    await post(linkOf(secret));
    await post({ op: "link", id: "held", ts: 1, identifiers: [`login:${bystander}`, `cookie:${secret}`] });
    await post({ op: "block", id: "blocked", identifiers: [`cookie:${secret}`] });
    const { profile_id } = await nodes.ask<Profile>(`${path}/resolve?identifier=login:${secret}`);
    assert.notDeepEqual(await nodes.filesWith(secret), [], "a value that is kept should be found in the files");
    const { position = 0 } =
      (await post({ op: "erase", id: "erasure", identifiers: [`login:${secret}`, `cookie:${secret}`] })) ?? {};
    const purged = async () => {
      await eventually("the purge", async () => (await nodes.tenant(tenant)).purged_to >= position);
      assert.deepEqual(await nodes.filesWith(secret), [], "files with a purged value");
    };
    await Promise.all([purged(), harm()]);
    for (const gone of [`/log?after=${position - 1}`, `/changes?after=${position - 1}`, `/profiles/${profile_id}`]) {
      assert.equal((await settled(nodes, path + gone)).status, 410, gone);
    }
    const pages = ["held", "blocked", "hotspots", "refusals", "export", `subject?identifier=login:${bystander}`];
    for (const page of [...pages, `log?after=${position}`, `changes?after=${position}`]) {
      const { status, text } = await settled(nodes, `${path}/${page}`);
      assert.ok(status === 200 && !text.includes(secret), `${page} gave ${status}: ${text.slice(0, 300)}`);
    }
    assert.equal((await nodes.ask<Profile>(`${path}/resolve?identifier=login:${bystander}`)).size, 3);
    assert.deepEqual(await nodes.filesWith(secret), [], "files with a purged value, after the fault");
  });
}

/** Undoes what the write key sent in the newer half of the log. The judge says whether the right pairs were retracted. */
export async function revert({ nodes, access }: Trial, clients: Clients, harm: Harm): Promise<void> {
  const { key, key_id } = await nodes.ask<Key>(`/v1/tenants/${clients.tenant}/keys`, { body: { scope: "admin" } });
  const [from, to, ofKey] = [Math.ceil(clients.newestSeen / 2), clients.newestSeen, access.keyId("write")];
  clients.reverts.push({ from, to, ofKey, byKey: key_id });
  const command = ["revert", "-t", clients.tenant, `--from=${from}`, `--to=${to}`, `--key-id=${ofKey}`];
  await Promise.all([eventually("the revert", async () => (await nodes.command(command, key)).code === 0), harm()]);
}

/** Changes the admin key and the cluster secret of nodes that share one directory of credentials. No call may fail. */
export async function rotate(trial: Trial): Promise<void> {
  const [{ nodes }, oldKey] = [trial, trial.nodes.key];
  const loadTimes = () => Promise.all(nodes.all().map((node) => nodes.metric(node, CREDENTIALS_LOADED)));
  await trial.whileServing([], async () => {
    for (const step of ["add", "use", "drop"]) {
      const before = await loadTimes();
      const { code, stderr } = await idgraph(["rotate", step, nodes.directory, "--admin-key", "--cluster-secret"]);
      assert.equal(code, 0, stderr);
      await eventually(`every node to ${step}`, async () =>
        (await loadTimes()).every((time, node) => time !== before[node]),
      );
      nodes.key = (await readFile(join(nodes.directory, "admin.key"), "utf8")).trim();
      await nodes.awaitHealth();
      await sleep(CALLS_END_MS);
    }
  });
  for (const node of nodes.all()) {
    assert.equal((await settled(nodes, "/v1/tenants", {}, oldKey, node)).status, 401, "the old admin key");
  }
}

/** Nodes pack plain ASCII, and store other text as it is, where a search finds it. */
function newSecret(): string {
  return `s\u00e9cret${randomUUID().slice(0, 8)}`;
}

function linkOf(value: string): Event {
  return {
    op: "link",
    id: "person",
    ts: 1,
    identifiers: [`login:${value}`, `email:${value}@example.com`, `cookie:${value}`],
  };
}

/** The first answer that asks for no other attempt. */
function settled(nodes: Nodes, path: string, call?: Call, key = nodes.key, node?: number): Promise<Reply> {
  return eventually(`an answer to ${path}`, async () => {
    const reply = await send(nodes.url(node ?? below(nodes.size)) + path, key, call);
    return !mayRetry(reply) && reply;
  });
}

/** These links are not recorded. */
async function whileWriting(nodes: Nodes, tenant: string, action: () => Promise<void>): Promise<void> {
  const loops = new Loops();
  for (const node of nodes.all()) {
    const post = () => {
      const body = times(5, () => linkOf(`other${below(10_000)}`));
      return send(`${nodes.url(node)}/v1/tenants/${tenant}/events`, nodes.key, { body });
    };
    loops.start(`writer ${node}`, 30, post);
  }
  await action().finally(() => loops.stop());
}
