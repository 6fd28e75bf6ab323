import assert from "node:assert/strict";
import { after, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "../cluster.js";
import { loseFirstAnswer } from "./lossy-proxy.js";
import { SENDERS } from "./senders.js";

const PEOPLE = 600;
const TIMEOUT = { timeout: 180_000 };

const cluster = await Cluster.create();
beforeEach(() => cluster.up());
after(() => cluster.remove());

async function membersOf(node: number, tenant: string, identifiers: string[]): Promise<(string[] | undefined)[]> {
  type Answer = { profiles: ({ identifiers: string[] } | null)[] };
  const { profiles } = await cluster.call<Answer>(node, "POST", `${tenant}/resolve`, { identifiers, members: true });
  return profiles.map((profile) => profile?.identifiers.sort());
}

for (const [name, newSender] of Object.entries(SENDERS)) {
  test(`${name} delivers every event while the tenant's leader is killed`, TIMEOUT, async () => {
    const { tenant, writeKey } = await cluster.newTenant(`${name}-kill`);
    const leader = await cluster.leaderOf(tenant);
    const survivor = (leader + 1) % 3;
    const sender = newSender(cluster.url(survivor), writeKey);
    const people = Array.from({ length: PEOPLE }, (_, person) => person);

    const deliveries: Promise<void>[] = [];
    for (const person of people) {
      if (person === PEOPLE / 3) {
        await cluster.kill(leader);
      }
      const traits = { email: `P${person}@example.com` };
      deliveries.push(sender.identify({ userId: `u${person}`, anonymousId: `c${person}`, traits }));
      await sleep(2);
    }
    await Promise.all([sender.flush(), ...deliveries]);

    assert.deepEqual(
      await membersOf(
        survivor,
        tenant,
        people.map((person) => `cookie:c${person}`),
      ),
      people.map((person) => [`cookie:c${person}`, `email:p${person}@example.com`, `login:u${person}`]),
    );
  });

  test(`${name}'s retry does not undo a retraction`, TIMEOUT, async (context) => {
    const { tenant, writeKey } = await cluster.newTenant(`${name}-retry`);
    const pair = ["login:ada", "cookie:library"];
    const proxy = await loseFirstAnswer(cluster.url(0), () =>
      cluster.call(1, "POST", `${tenant}/events`, [{ op: "unlink", id: "u1", identifiers: pair }]),
    );
    context.after(proxy.close);
    const sender = newSender(proxy.url, writeKey);

    await Promise.all([sender.identify({ userId: "ada", anonymousId: "library" }), sender.flush()]);

    const { events } = await cluster.call<{ events: { op: string }[] }>(2, "GET", `${tenant}/log`);
    assert.deepEqual(
      events.map((event) => event.op),
      ["policy", "link", "unlink", "link"],
    );
    assert.deepEqual(await membersOf(2, tenant, pair), [["login:ada"], ["cookie:library"]]);
  });
}
