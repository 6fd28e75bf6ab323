import assert from "node:assert/strict";
import type { Profile, Result, Routes } from "../api.js";
import { eventually, send } from "../http.js";
import { hashed } from "../identifiers.js";
import { times } from "../random.js";
import { slotOf, urlsFor } from "../record/access.js";
import type { Share } from "../record/mixed.js";
import { each, type Statements, User } from "./user.js";

interface Resolved {
  profiles: (Partial<Profile & { error: string }> | null)[];
  as_of: Record<string, number>;
}

const link = (tenant: unknown, ...identifiers: string[]) => ({ tenant, ts: 1, identifiers });
const post = (user: User, body: unknown, key?: string, query = "") =>
  user.ok<Share>(`~/v1/events${query}`, { body }, key);
const resolve = (user: User, lookups: unknown[], key?: string) =>
  user.ok<Resolved>("~/v1/resolve", { body: { lookups } }, key);
const outcomes = (results: Result[]) => results.map(({ status, reason }) => reason ?? status);
const keyForAll = (user: User, scope: string) =>
  user.ok<{ key: string; key_id: string }>("~/v1/keys", { body: { scope, name: `every ${scope}` } });

/** Sends the requests at once, each with calm tenants' events too. Returns how many had the user's own refused as overloaded. */
async function flood(
  user: User,
  requests: number,
  size: number,
  namesOf: (event: string) => string[],
): Promise<number> {
  const calm = await Promise.all(times(6, () => User.create(user.nodes)));
  const name = (request: number, index: number) => namesOf(`${request}-${index}`)[0] as string;
  const bodies = times(requests, (request) =>
    JSON.stringify([
      ...times(size, (index) => link(user.tenant, ...namesOf(`${request}-${index}`))),
      ...calm.map(({ tenant }) => link(tenant, name(request, 0))),
    ]),
  );
  const replies = await Promise.all(bodies.map((body) => user.call("~/v1/events", { body })));
  let overloaded = 0;
  for (const [request, { status, text }] of replies.entries()) {
    // A node may turn a whole request away, unread, for want of memory.
    assert.ok(status === 200 || status === 429, `status ${status}`);
    const fates = status === 200 ? outcomes(JSON.parse(text).results) : [];
    assert.deepEqual(fates.slice(size), status === 200 ? calm.map(() => "applied") : []);
    overloaded += Number(fates.includes("overloaded"));
    const places = [0, size / 2, size - 1].filter((index) => fates[index] !== "unavailable");
    const lookups = places.map((index) => ({ tenant: user.tenant, identifier: name(request, index) }));
    const found = (await resolve(user, lookups)).profiles.map((profile) => profile?.size === namesOf("").length);
    assert.deepEqual(
      found,
      places.map((index) => fates[index] === "applied"),
    );
  }
  return overloaded;
}

/** Calls and keys for many tenants, and routes. */
export const across: Statements = {
  async "each event names its tenant, and one that is unknown or not the key's is refused"(user) {
    const other = await User.create(user.nodes);
    await other.put({ phone_region: "GB", partitions: 3 });
    const body = [
      link(user.tenant, "login:a", "phone:020 7946 0958"),
      link("nobody", "login:a"),
      { identifiers: ["login:a", "phone:020 7946 0958"], ts: 1, tenant: other.tenant },
      link(user.tenant),
      link(user.tenant, "login:a", "login:b"),
    ];
    const { results, retry } = await post(user, body);
    assert.deepEqual(
      [outcomes(results), retry],
      [["applied", "unknown_tenant", "applied", "no_identifiers", "held"], 0],
    );
    assert.deepEqual([(await user.resolve("login:a")).size, (await other.resolve("phone:+442079460958")).size], [1, 2]);
    const own = await post(user, body, (await user.newKey("write")).key);
    assert.deepEqual(outcomes(own.results), ["saved", "unknown_tenant", "unknown_tenant", "no_identifiers", "held"]);
    assert.equal(own.results[4]?.held, undefined);
    await each([undefined, null, 7, "", "Not A Name", "n".repeat(600), {}, [user.tenant]], async (tenant) => {
      const answer = await post(user, [link(tenant, "login:x"), link(user.tenant, "login:a")]);
      assert.deepEqual([answer.results.map(({ status }) => status), answer.retry], [["refused", "applied"], 0]);
    });
    await user.fails(404, "~/v1/tenants/nobody");
  },

  async "a request for many tenants has the bodies, formats and limits of a request for one"(user) {
    const line = `${JSON.stringify(link(user.tenant, "login:a"))}\n`;
    assert.deepEqual(outcomes((await post(user, `\ufeff${line}{\r\n\r\n${line}`)).results), [
      "applied",
      "malformed_json",
      "applied",
    ]);
    assert.deepEqual(await post(user, "[]"), { results: [], retry: 0 });
    const identify = { tenant: user.tenant, type: "identify", userId: "s", anonymousId: "c" };
    await post(user, [identify], undefined, "?format=segment");
    assert.equal((await user.resolve("login:s")).size, 2);
    const { position } = await user.info();
    await user.fails(413, "~/v1/events", { body: line.repeat(10_001) });
    await user.fails(400, "~/v1/events", { body: `[${line},` });
    await each(["?timeout=x", "?timeout=-1", "?format=xml", "?tenant=a"], (query) =>
      user.fails(400, `~/v1/events${query}`, { body: line }),
    );
    assert.equal((await user.info()).position, position);
    assert.equal((await post(user, line.repeat(10_000))).results.at(-1)?.position, position + 10_000);
  },

  async "one tenant's flood fails no other's events, and what is overloaded is not saved"(user) {
    await user.put({ partitions: 4 });
    // The nodes' windows can hold back a flood of bytes. A flood of pairs gets through them, and fills the home.
    const ofBytes = await flood(user, 60, 5000, (event) => [`login:r${event}`.padEnd(200, "x")]);
    const ofPairs = await flood(user, 30, 500, (event) => times(16, (index) => `cookie:r${event}-${index}`));
    const overloaded = ofBytes + ofPairs;
    assert.ok(overloaded > 0, "the flood was too small to overload the tenant");
  },

  async "a lookup of many tenants has one as_of for each, and an error only where it belongs"(user) {
    const other = await User.create(user.nodes);
    await other.put({ partitions: 4 });
    const [mine, theirs] = [await user.link(["login:a", "cookie:b"]), await other.link(["login:a"])];
    const lookups = [
      { tenant: user.tenant, identifier: " LOGIN:a", at_least: mine.position },
      { tenant: other.tenant, identifier: "login:a", at_least: 1e9 },
      { tenant: "nobody", identifier: "login:a" },
      { tenant: other.tenant, identifier: "login:a" },
      { tenant: other.tenant, identifier: "cookie:b" },
      { tenant: user.tenant, identifier: "no type" },
    ];
    const brief = ({ profiles, as_of }: Resolved) => [profiles.map((each) => each && (each.error ?? each.size)), as_of];
    assert.deepEqual(brief(await resolve(user, lookups)), [
      [2, "position_ahead", "unknown_tenant", 1, null, null],
      { [user.tenant]: mine.position, [other.tenant]: theirs.position },
    ]);
    assert.deepEqual(brief(await resolve(user, lookups, (await user.newKey("resolve")).key)), [
      [2, ...times(4, () => "unknown_tenant"), null],
      { [user.tenant]: mine.position },
    ]);
    assert.equal(
      (
        await resolve(
          user,
          times(1000, () => lookups[0]),
        )
      ).profiles.length,
      1000,
    );
    await user.fails(413, "~/v1/resolve", { body: { lookups: times(1001, () => lookups[0]) } });
    await each(["", "[]", {}, { lookups: "a" }, { lookups: [7] }], (body) => user.fails(400, "~/v1/resolve", { body }));
  },

  async "a position beyond the end is refused at once, on one shard or four, by every node"(user) {
    for (const partitions of [1, 4]) {
      const { position } = await user.put({ partitions });
      const { profile_id } = await user.link(["login:a"]).then(() => user.resolve("login:a"));
      const ahead = position + 2;
      const paths = [
        `/resolve?identifier=login:a&at_least=`,
        `/profiles/${profile_id}?at_least=`,
        "/log?after=",
        "/changes?wait=20&after=",
      ];
      await each(
        user.nodes.all().flatMap((node) => paths.map((path) => ({ node, path }))),
        async ({ node, path }) => {
          const reply = await send(`${user.nodes.url(node)}/v1/tenants/${user.tenant}${path}${ahead}`, user.nodes.key);
          assert.deepEqual([reply.status, JSON.parse(reply.text).error], [409, "position_ahead"]);
          assert.ok(reply.ended - reply.began < 5000, "it waited for its timeout");
        },
      );
      await user.fails(409, "/resolve", { body: { identifiers: ["login:a"], at_least: ahead } });
    }
  },

  async "a key for every tenant has its scope in present and future tenants, until it is revoked"(user) {
    const scopes = ["write", "resolve", "read", "admin", "metrics"];
    const keys = await Promise.all(scopes.map((scope) => keyForAll(user, scope)));
    const later = await User.create(user.nodes);
    await later.link(["login:a"]);
    const { profile_id } = await later.resolve("login:a");
    const lookups = [{ tenant: later.tenant, identifier: "login:a" }];
    const lookers = "resolve read admin";
    const calls: [allowed: string, path: string, body?: unknown, method?: string][] = [
      ["write admin", "/events", [link(undefined, "login:a")]],
      ["write admin", "~/v1/events", [link(later.tenant, "login:a")]],
      [lookers, "/resolve?identifier=login:a"],
      [lookers, "/resolve", { identifiers: ["login:a"] }],
      [lookers, "~/v1/resolve", { lookups }],
      [lookers, `/profiles/${profile_id}`],
      ["read admin", "/resolve?identifier=login:a&members=true"],
      ["read admin", "/resolve", { identifiers: ["login:a"], members: true }],
      ["read admin", "~/v1/resolve", { lookups, members: true }],
      ["read admin", `/profiles/${profile_id}?members=true`],
      ...["", "/log", "/changes", "/export", "/links?identifier=login:a", "~/v1/tenants"].map(
        (path): [string, string] => ["read admin", path],
      ),
      ["admin", "", {}, "PUT"],
      ["admin", "/keys", { scope: "read" }],
      ["metrics", "~/metrics"],
      [scopes.join(" "), "~/v1/routes"],
      ["", "~/v1/cluster"],
      ["", "~/v1/keys"],
      ["", "~/v1/keys", { scope: "read" }],
      ["", "/keys", { scope: "metrics" }],
    ];
    await each(calls, async ([allowed, path, body, method]) => {
      const statuses = await Promise.all(
        keys.map(async ({ key }) => (await later.call(path, { body, method }, key)).status),
      );
      assert.deepEqual(
        statuses,
        scopes.map((scope) => (allowed.includes(scope) ? 200 : 403)),
      );
    });
    const creations = await Promise.all(
      keys.map(async ({ key }) => (await user.call("~/v1/tenants/unmade", { method: "PUT", body: {} }, key)).status),
    );
    assert.deepEqual(
      creations,
      scopes.map((scope) => (scope === "admin" ? 404 : 403)),
    );
    await user.fails(404, "~/v1/tenants/unmade");
    const listed = JSON.stringify(await user.ok("~/v1/keys"));
    await each(keys, async ({ key, key_id }) => {
      assert.ok(listed.includes(key_id) && !listed.includes(key));
      await user.ok(`~/v1/keys/${key_id}`, { method: "DELETE" });
      for (const node of user.nodes.all()) {
        assert.equal((await send(`${user.nodes.url(node)}/v1/routes`, key)).status, 401);
      }
    });
  },

  async "routes name only the key's tenants, and a lookup that follows them needs no other node"(user) {
    assert.equal(slotOf("login:ABC"), 0xba78);
    await user.put({ partitions: 4 });
    const people = times(100, (index) => [`login:L${index}`, `email:p${index}@example.com`]);
    await user.post(people.map((identifiers) => ({ ts: 1, identifiers })));
    const { key } = await user.newKey("resolve");
    const routes = await eventually("the tenant's slots", async () => {
      const answer = await user.ok<Routes>("~/v1/routes", {}, key);
      return user.tenant in answer.slots && answer;
    });
    assert.deepEqual([Object.keys(routes.homes), Object.keys(routes.slots)], [[user.tenant], [user.tenant]]);
    const identifiers = people.flatMap(([login = "", email = ""]) => [login, email, hashed(email), `${login}-unknown`]);
    const waits = () =>
      Promise.all(user.nodes.all().map((node) => user.nodes.metric(node, "idgraph_lookups_waited_total")));
    const { position } = await user.info();
    const before = await waits();
    for (const identifier of identifiers) {
      const path = `/v1/tenants/${user.tenant}/resolve?identifier=${identifier}&at_least=${position}`;
      const { size, as_of } = JSON.parse((await send(urlsFor(routes, user.tenant, identifier)[0] + path, key)).text);
      assert.deepEqual([size, as_of], [identifier.endsWith("unknown") ? undefined : 2, position]);
    }
    const waited = (await waits()).reduce((sum, count, node) => sum + count - (before[node] ?? 0), 0);
    assert.ok(waited < identifiers.length / 10, `${waited} lookups waited`);
  },

  async "an unknown query parameter gets 400, except on the SDK paths"(user) {
    await user.link(["login:a"]);
    const paths = ["?x=1", "/resolve?identifier=login:a&atleast=1", "/log?from=1", "/export?x", "~/v1/routes?x=1"];
    await each(paths, (path) => user.fails(400, path));
    await user.fails(400, "~/v1/resolve?members=true", { body: { lookups: [] } });
    const batch = [
      { type: "identify", userId: "b", traits: { email: "b@example.com" } },
      { type: "identify", userId: "c", traits: { email: "b@example.com" } },
    ];
    const answer = await user.ok("~/v1/batch?x=1", { body: { batch } }, (await user.newKey("write")).key);
    assert.deepEqual(answer, { success: true, saved: 1, held: 1, refused: 0 });
  },
};
