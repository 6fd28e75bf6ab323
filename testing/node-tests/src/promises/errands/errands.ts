import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { SENDERS } from "../../sdks/senders.js";
import { send } from "../http.js";
import { pick, times } from "../random.js";
import { Desk } from "./desk.js";
import { readOnOneConnection } from "./one-connection.js";

const HOUR_MS = 3_600_000;
const LATEST_ENTRY_MS = 7000;

/** It throws at a wrong answer. Unless a fault cut it short, it returns a check to make after all faults. */
type Errand = (desk: Desk) => Promise<(() => Promise<void>) | undefined>;

function staysOfSize(desk: Desk, identifier: string, size: number): () => Promise<void> {
  return async () => assert.equal(await desk.sizeOf(identifier), size, `the size of ${identifier}`);
}

export const ERRANDS: Record<string, Errand> = {
  async "a revoked key reads nothing new, and nothing at all where its revocation is confirmed"(desk) {
    const [before, after] = [`login:${desk.name}-before`, `login:${desk.name}-after`];
    const { key, key_id: id } = await desk.newKey("read");
    await desk.link([before]);
    await desk.nodesShowing(before, key);
    const revocation = await desk.insist(`/keys/${id}`, "DELETE");
    assert.equal(revocation.status, 200, revocation.text);
    const named: string[] = JSON.parse(revocation.text).unconfirmed_nodes;
    const showing = await desk.nodesShowing(before, key, "&at_least=1");
    assert.deepEqual(
      showing.filter((node) => !named.includes(node)),
      [],
    );
    await desk.link([after]);
    assert.deepEqual(await desk.nodesShowing(after, key), []);
    return async () => assert.deepEqual(await desk.nodesShowing(before, key, "&at_least=1"), []);
  },

  async "a tenant that is made again keeps its own writes, and has no data or key of the deleted one"({ nodes, name }) {
    const desk = new Desk(nodes, name, name);
    const make = () => nodes.ask<{ tenant_id: string }>(desk.path, { method: "PUT", body: {} });
    const first = await make();
    const { key } = await desk.newKey("read");
    await desk.link(["login:first"]);
    const deletion = await desk.insist(`?confirm=${name}&tenant_id=${first.tenant_id}`, "DELETE");
    assert.notEqual((await make()).tenant_id, first.tenant_id, deletion.text);
    await desk.link(["login:second"]);
    const check = async () => {
      assert.deepEqual(await desk.nodesShowing("login:first", nodes.key), []);
      assert.deepEqual(await desk.nodesShowing("login:second", key), []);
      await staysOfSize(desk, "login:second", 1)();
    };
    await check();
    return check;
  },

  async "a write is saved after a 200, not after a 429, and within 7 seconds or never after a 503"(desk) {
    const login = `login:${desk.name}`;
    const body = [{ ts: 1, identifiers: [login] }];
    const url = `${desk.anyUrl()}${desk.path}/events`;
    const { status, text, ended } = await send(url, desk.nodes.key, { body });
    if (status === 0) {
      return undefined;
    }
    if (status !== 503) {
      assert.ok(status === 200 || status === 429, text);
      return staysOfSize(desk, login, status === 200 ? 1 : 0);
    }
    // A node that was paused began the call later than its client did.
    await sleep(ended + LATEST_ENTRY_MS - performance.now());
    await desk.link([`${login}-later`]);
    return staysOfSize(desk, login, await desk.sizeOf(login));
  },

  async "reads with at_least never go back on one connection"(desk) {
    const paths = times(40, (index) => `${desk.path}/resolve?identifier=login:${index}&at_least=1`);
    const seen = await readOnOneConnection(desk.anyUrl(), desk.nodes.key, paths);
    const inOrder = seen.toSorted((a, b) => a - b);
    return new Set(seen).size > 1 ? async () => assert.deepEqual(seen, inOrder) : undefined;
  },

  async "a cookie does not expire before its day is over"(desk) {
    await desk.link([`login:${desk.name}`, `cookie:${desk.name}`], Date.now() - 22 * HOUR_MS);
    return staysOfSize(desk, `cookie:${desk.name}`, 2);
  },

  async "revert takes the new pair, and leaves the older one"(desk) {
    const [login, own, wrong] = [`login:${desk.name}`, `device:${desk.name}`, `device:${desk.name}-wrong`];
    const { key, key_id: id } = await desk.newKey("write");
    const from = await desk.link([login, own]);
    const body = [{ ts: Date.now(), identifiers: [login, own, wrong] }];
    const { status, text } = await send(`${desk.anyUrl()}${desk.path}/events`, key, { body });
    if (status !== 200) {
      return undefined;
    }
    await staysOfSize(desk, login, 3)();
    const to = JSON.parse(text).results[0].position;
    await desk.repeatCommand("revert", `--from=${from}`, `--to=${to}`, `--key-id=${id}`);
    await staysOfSize(desk, wrong, 1)();
    return staysOfSize(desk, own, 2);
  },

  async "an import that succeeds has saved every row"(desk) {
    const file = join(desk.nodes.directory, `${desk.name}.csv`);
    const people = times(300, (row) => `${desk.name}-${1000 + row}`);
    await writeFile(file, ["login,email\n", ...people.map((person) => `${person},${person}@example.com\n`)]);
    await desk.repeatCommand("import", file);
    return async () => {
      const body = { identifiers: people.map((person) => `login:${person}`) };
      type Answer = { profiles: ({ size: number } | null)[] };
      const { profiles } = await desk.nodes.ask<Answer>(`${desk.path}/resolve`, { body });
      assert.deepEqual(new Set(profiles.map((profile) => profile?.size)), new Set([2]));
    };
  },

  async "what a vendor's SDK has delivered is saved"(desk) {
    const sender = pick(Object.values(SENDERS))(desk.anyUrl(), (await desk.newKey("write")).key);
    const [delivery] = await Promise.allSettled([
      sender.identify({ userId: desk.name, anonymousId: desk.name }),
      sender.flush(),
    ]);
    return delivery.status === "fulfilled" ? staysOfSize(desk, `cookie:${desk.name}`, 2) : undefined;
  },
};
