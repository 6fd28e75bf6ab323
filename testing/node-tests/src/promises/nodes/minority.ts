import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { eventually, type Reply, send } from "../http.js";
import { layCables } from "./faults.js";
import type { Nodes } from "./nodes.js";

const LEASE_MS = 25_000;
const TENANT = "/v1/tenants/leased";
const EVENT = { type: "identify", userId: "ada", anonymousId: "c0ffee42" };

/** Every way in which a node takes a key. Connections are kept, so lookups come to take their shortcut. */
function everyCall(url: string, key: string): Promise<Reply[]> {
  return Promise.all([
    ...["/v1/key", "/v1/routes", `${TENANT}/export`, `${TENANT}/changes?after=0&wait=1`].map((path) =>
      send(url + path, key),
    ),
    send(`${url}${TENANT}/resolve?identifier=login:ada&at_least=1`, key),
    send(`${url}${TENANT}/events?format=segment`, key, { body: [EVENT] }),
    send(`${url}/v1/keyed/${key}/batch`, null, { body: { batch: [EVENT] } }),
    send(`${url}/v1/batch`, null, { body: { batch: [EVENT], writeKey: key } }),
  ]);
}

async function statuses(nodes: Nodes, some: number[], key: string): Promise<number[]> {
  const replies = await Promise.all(some.map((node) => everyCall(nodes.url(node), key)));
  return [...new Set(replies.flat().map(({ status }) => status))];
}

async function newKey(nodes: Nodes): Promise<{ key: string; key_id: string }> {
  await nodes.ask(TENANT, { method: "PUT", body: {} });
  return nodes.ask(`${TENANT}/keys`, { body: { scope: "admin" } });
}

async function controlGroup(nodes: Nodes): Promise<number[]> {
  return (await nodes.view()).control.replicas.map((id) => Number(id.replace("node-", "")));
}

/** For five nodes, of which two hear only each other. */
export async function revokeBehindACut(nodes: Nodes): Promise<void> {
  const cables = await layCables(nodes);
  const { key, key_id: id } = await newKey(nodes);
  const most = await controlGroup(nodes);
  const few = nodes.all().filter((node) => !most.includes(node));
  await eventually("the key to work", async () => String(await statuses(nodes, few, key)) === "200");

  await cables.whileCutOff(few, async () => {
    const leaseEnds = sleep(LEASE_MS);
    const knowing = nodes.url(most[0] ?? 0);
    for (const change of [
      await send(`${knowing}${TENANT}/keys/${id}`, nodes.key, { method: "DELETE" }),
      await send(`${knowing}${TENANT}/quota`, nodes.key, { method: "PUT", body: { identifiers: 1000 } }),
    ]) {
      assert.deepEqual(
        JSON.parse(change.text).unconfirmed_nodes.sort(),
        few.map((node) => `node-${node}`),
      );
    }
    await leaseEnds;
    assert.deepEqual(await statuses(nodes, few, key), [503]);
    for (const node of few) {
      assert.equal((await send(`${nodes.url(node)}/v1/key`, nodes.key)).status, 200);
      assert.match((await send(`${nodes.url(node)}/readyz`, null)).text, /most of the nodes/);
      assert.match((await nodes.operate(node, "status")).stdout, /nor most of the nodes/);
    }
  });
  await eventually("the revocation to arrive", async () => String(await statuses(nodes, few, key)) === "401");
}

/** For five nodes, of which three are left. */
export async function outlastTheControlGroup(nodes: Nodes): Promise<void> {
  const { key } = await newKey(nodes);
  const lost = (await controlGroup(nodes)).slice(0, 2);
  const left = nodes.all().filter((node) => !lost.includes(node));
  const probe = () => Promise.all(left.map((node) => send(`${nodes.url(node)}/v1/key`, key)));
  await probe();
  await nodes.kill(...lost);
  for (const end = performance.now() + 2 * LEASE_MS; performance.now() < end; await sleep(100)) {
    assert.deepEqual(
      (await probe()).filter(({ status }) => status !== 200),
      [],
    );
  }
}
