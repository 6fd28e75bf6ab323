import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Change, HeldPair, LogEntry, Profile } from "../api.js";
import { DAY } from "../model/identifiers.js";
import { tenantOn } from "../nodes/faults.js";
import { times } from "../random.js";
import { EVENTS_KEPT } from "./calls.js";
import { each, type Statements, User } from "./user.js";

type Followed = { tenants: Record<string, { changes?: Change[]; as_of?: number; error?: string }> };

export const forgetting: Statements = {
  async "a sweep starts within 10 seconds, takes only what is due, and never a login or an email"(user) {
    const refused = ["login", "email", "email_sha256", "phone_sha256"];
    await each(refused, (type) => user.fails(400, "", { method: "PUT", body: { expire_after_days: { [type]: 9 } } }));
    await user.link(["login:a", "cookie:old", "device:old"], Date.now() - 31 * DAY);
    await user.link(["login:a", "cookie:recent"], Date.now() - 29 * DAY);
    const { position } = await user.put({ expire_after_days: { cookie: 30 } });
    const { changes } = await user.ok<{ changes: Change[] }>(`/changes?after=${position}&wait=10`);
    assert.deepEqual(
      changes.map(({ kind, removed }) => [kind, removed]),
      [["shrunk", ["cookie:old"]]],
    );
    await user.put({ expire_after_days: { cookie: null } });
    assert.equal((await user.link(["cookie:late"], Date.now() - 31 * DAY)).status, "expired");
  },

  async "only an admin erases, and an erased identifier's block stays in force, unlisted"(user) {
    await user.link(["login:a", "device:kiosk"]);
    await user.event("block", ["device:kiosk"]);
    const erasure = [{ op: "erase", id: "x", identifiers: ["device:kiosk"] }];
    assert.equal((await user.post(erasure, (await user.newKey("write")).key))[0]?.reason, "forbidden_op");
    await user.post(erasure, (await user.newKey("admin")).key);
    assert.deepEqual((await user.ok("/blocked")).blocked, []);
    assert.deepEqual((await user.ok("/held")).held, []);
    assert.equal((await user.link(["login:b", "device:kiosk"], Date.now() + 60_000)).held?.[0]?.reason, "blocked");
  },

  async "an access request has the profile, its links, and its held pairs and blocks"(user) {
    await user.event("block", ["cookie:lone"]);
    await user.link(["login:a", "cookie:c"]);
    await user.link(["login:b", "cookie:c"]);
    type Subject = Profile & { links: unknown[]; held: HeldPair[]; blocked: string[] };
    const { identifiers, links, held, blocked } = await user.ok<Subject>("/subject?identifier=login:a");
    assert.deepEqual(
      [identifiers?.toSorted(), links.length, held.map(({ pair }) => pair), blocked],
      [["cookie:c", "login:a"], 1, [["login:b", "cookie:c"]], []],
    );
    await user.link(["cookie:lone"]);
    assert.deepEqual((await user.ok<Subject>("/subject?identifier=cookie:lone")).blocked, ["cookie:lone"]);
    await user.fails(403, "/subject?identifier=login:a", {}, (await user.newKey("resolve")).key);
  },

  async "a neighbour's flood leaves a quiet tenant its history, and cannot be reverted once it is dropped"(user) {
    await user.link(["login:a", "cookie:a"]);
    const loud = await tenantOn(user.nodes, (await user.info()).home, "loud");
    for (let batch = 0; batch < 8; batch++) {
      const body = times(EVENTS_KEPT / 2, (at) => ({
        ts: 1,
        identifiers: [`login:${batch}.${at}`, `cookie:${batch}.${at}`],
      }));
      await user.nodes.ask(`/v1/tenants/${loud}/events`, { body });
    }
    await user.fails(410, `~/v1/tenants/${loud}/log?after=0`);
    assert.equal((await user.ok<{ events: LogEntry[] }>("/log?after=0")).events.length, 2);
    assert.equal((await user.ok<{ changes: Change[] }>("/changes?after=0")).changes.length, 1);
    const { position } = await user.nodes.tenant(loud);
    assert.equal((await user.nodes.command(["revert", "-t", loud, "--from=2", `--to=${position}`])).code, 1);
    assert.equal((await user.nodes.tenant(loud)).position, position);
  },

  async "one call follows many tenants, and names those with news, or all when its wait is over"(user) {
    const other = await User.create(user.nodes);
    const after = { [user.tenant]: (await user.info()).position, [other.tenant]: (await other.info()).position };
    const follow = async (body: object) => (await user.ok<Followed>("~/v1/changes", { body })).tenants;
    assert.deepEqual(Object.keys(await follow({ after, wait: 1 })).sort(), Object.keys(after).sort());
    assert.equal((await follow({ after: { ...after, nobody: 0 }, wait: 20 })).nobody?.error, "unknown_tenant");
    const waiting = follow({ after, wait: 20 });
    await sleep(500);
    const { position } = await other.link(["login:a"]);
    const news = Object.entries(await waiting).map(([tenant, page]) => [tenant, page.changes?.length, page.as_of]);
    assert.deepEqual(news, [[other.tenant, 1, position]]);
  },

  async "a damaged backup, a name in use and a deletion without the cluster's key change nothing"(user) {
    await user.link(["login:a", "cookie:a"]);
    const file = join(user.nodes.directory, "statement.backup");
    assert.equal((await user.nodes.command(["backup", "-t", user.tenant, "-o", file])).code, 0);
    await user.link(["login:a", "cookie:b"]);
    assert.equal((await user.nodes.command(["restore", file, "-t", user.tenant])).code, 1);
    const sound = await readFile(file);
    for (const damaged of [sound.subarray(0, -1), sound.map((byte, at) => (at === sound.length >> 1 ? ~byte : byte))]) {
      await writeFile(file, damaged);
      assert.equal((await user.nodes.command(["restore", file, "-t", "damaged"])).code, 1);
      await user.fails(404, "~/v1/tenants/damaged");
    }
    await user.fails(400, "?confirm=another", { method: "DELETE" });
    await user.fails(403, `?confirm=${user.tenant}`, { method: "DELETE" }, (await user.newKey("admin")).key);
    assert.equal((await user.resolve("login:a")).size, 3);
  },
};
