import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Change, ClusterInfo, HeldPair, PolicyEntry, Profile, TenantInfo } from "../api.js";
import { type Call, eventually, send } from "../http.js";
import { below, times } from "../random.js";
import { DEFAULT_POLICY, policyOf } from "./policy.js";
import { each, type Statements, User } from "./user.js";

export const EVENTS_KEPT = 20_000;
const put = (body: unknown): Call => ({ method: "PUT", body });
const READS = ["", "/resolve?identifier=login:a", "/log", "/held", "/changes", "/export", "/explain?from=a:b&to=a:c"];
const OPERATOR_READS = ["/links?identifier=login:a", "/blocked", "/hotspots", "/refusals", "/stats"];

export const calls: Statements = {
  async "a policy has defaults, changes field by field, and is logged whole"(user) {
    assert.deepEqual(policyOf(await user.info()), policyOf(DEFAULT_POLICY));
    await user.put({ limits: { email: null, crm: 2 }, max_profile_size: 250_000 });
    const info = await user.put({ auto_repair: false });
    const limits = { login: 1, phone: 5, crm: 2 };
    const expected = policyOf({ ...DEFAULT_POLICY, limits, max_profile_size: 250_000, auto_repair: false });
    assert.deepEqual(policyOf(info), expected);
    await user.put({});
    const { events } = await user.ok<{ events: PolicyEntry[] }>("/log");
    assert.deepEqual(
      events.map(({ op }) => op),
      ["policy", "policy", "policy", "policy"],
    );
    assert.deepEqual(events.map(policyOf).at(-1), expected);
  },

  async "a bad policy changes nothing and creates no tenant"(user) {
    const bad = [
      ...[250_001, 0, -1, 1.5, "ten", 2 ** 32 + 5].map((max_profile_size) => ({ max_profile_size })),
      ...[{ login: 0 }, { "no type": 1 }, { login: "x" }, []].map((limits) => ({ limits })),
      ...[{ weak_types: "phone" }, { weak_types: [1] }, { auto_repair: "maybe" }, { phone_region: "XX" }],
      ...[{ partitions: 0 }, { partitions: 1e6 }, { max_size: 5 }, "{", "[]", "{} {}"],
    ];
    await each(bad, async (body) => {
      await user.fails(400, "", put(body));
      await user.fails(400, "~/v1/tenants/never", put(body));
      await user.fails(404, "~/v1/tenants/never");
    });
    assert.deepEqual(policyOf(await user.info()), policyOf(DEFAULT_POLICY));
  },

  async "the phone region is fixed once the tenant has identifiers"(user) {
    await user.put({ phone_region: "DE" });
    await user.put({ phone_region: "GB" });
    await user.link(["phone:020 7946 0958"]);
    await user.resolve("phone:+442079460958");
    await each(["US", null], (phone_region) =>
      user.fails(409, "", put({ phone_region, max_profile_size: 5, partitions: 4 })),
    );
    await sleep(3000);
    assert.equal((await user.info()).shards.length, 1);
    assert.equal((await user.put({ phone_region: "GB" })).max_profile_size, 1000);
  },

  async "a link that races with a change of region is read in the region that stays"({ nodes }) {
    await each(times(40, Number), async () => {
      const user = await User.create(nodes);
      await user.put({ phone_region: "DE" });
      const body = [{ ts: 1, identifiers: ["login:a", "phone:020 7946 0958"] }];
      // The link that loses the race may get 503, and is then sent again.
      const link = () => nodes.ask(`/v1/tenants/${user.tenant}/events`, { body });
      await Promise.all([user.call("", put({ phone_region: "GB" })), sleep(below(4)).then(link)]);
      await user.post(body);
      assert.equal((await user.info()).identifiers, 2);
    });
  },

  async "a tenant that several nodes create at once is one tenant, and is usable at once"(user) {
    await each(
      times(20, (index) => `~/v1/tenants/race${index}`),
      async (tenant) => {
        const create = async (index: number) => {
          await user.ok(tenant, put({ limits: { [`type${index}`]: 1 } }));
          await user.ok(`${tenant}/events`, { body: [{ ts: 1, identifiers: [`login:l${index}`] }] });
        };
        await Promise.all(times(4, create));
        const { identifiers, limits } = await user.ok<TenantInfo>(tenant);
        assert.deepEqual([identifiers, Object.keys(limits).length], [4, 7]);
      },
    );
  },

  async "pages of held pairs have 100 entries by default and 1,000 at most"(user) {
    await user.post(times(1100, (index) => ({ ts: 1, identifiers: [`login:a${index}`, `login:b${index}`] })));
    const size = async (query: string) => (await user.ok<{ held: HeldPair[] }>(`/held${query}`)).held.length;
    assert.deepEqual([await size(""), await size("?limit=5000")], [100, 1000]);
  },

  async "without automatic repair, nothing is appended"(user) {
    await user.put({ auto_repair: false });
    const results = await user.post(times(25, (index) => ({ ts: 1, identifiers: [`login:l${index}`, "device:d"] })));
    await sleep(2000);
    assert.equal((await user.info()).position, results.at(-1)?.position);
    const { held } = await user.ok<{ held: HeldPair[] }>("/held?identifier=LOGIN:l7");
    assert.deepEqual(held, [{ pair: ["login:l7", "device:d"], reason: "type_limit" }]);
  },

  async "a login is blocked for its total of cookies only if they came at over ten a day"(user) {
    await user.put({ max_profile_size: 30 });
    const cookies = (login: string, perDay: number) =>
      times(60, (index) => ({
        ts: Date.UTC(2020, 0, 1) + Math.round((index * 86_400_000) / perDay),
        identifiers: [`login:${login}`, `cookie:${login}${index}`],
      }));
    await user.post([...cookies("steady", 8), ...cookies("hasty", 13)]);
    const blocked = async () => JSON.stringify((await user.ok("/blocked")).blocked);
    await eventually("the block", async () => (await blocked()).includes("login:hasty"));
    await sleep(2000);
    assert.ok(!(await blocked()).includes("login:steady"));
  },

  async "tenant names follow the pattern"(user) {
    await each(["0", "a_b-c", "n".repeat(63)], (name) => user.ok(`~/v1/tenants/${name}`, put({})));
    const bad = ["Shop", "-a", "_a", "a.b", "n".repeat(64), "a%20b", "a%2Fb", "a%0A"];
    await each(bad, (name) => user.fails(400, `~/v1/tenants/${name}`, put({})));
  },

  async "what is unknown gives 404, and a malformed read 400"(user) {
    const { position } = await user.link(["login:a"]);
    await each(READS, (path) => user.fails(404, `~/v1/tenants/nobody${path}`));
    await user.fails(404, "~/v1/tenants/nobody/events", { body: [{ ts: 1, identifiers: ["login:a"] }] });
    const unknown = ["/resolve?identifier=login:b", "/profiles/x", "/profiles/p0000000000000000"];
    await each(unknown, async (path) => assert.equal((await user.fails(404, path)).as_of, position));
    const queries = [
      "",
      "?identifier=a",
      "?identifier=login:%ff",
      "?identifier=login:%",
      "?identifier=login:a&at_least=x",
    ];
    const malformed = [
      ...queries.map((query) => `/resolve${query}`),
      "/log?after=x",
      "/log?limit=-1",
      "/changes?wait=x",
    ];
    await each([...malformed, "/held?cursor=%21%21", "/explain?from=login:a"], (path) => user.fails(400, path));
    await each(["", "[]", {}, { identifiers: "login:a" }], (body) => user.fails(400, "/resolve", { body }));
    await user.fails(405, "", { method: "PATCH" });
    await user.fails(404, "/nothing");
    await user.fails(414, `/resolve?identifier=login:${"x".repeat(9000)}`);
    await user.fails(431, "", { headers: { padding: "x".repeat(17_000) } });
  },

  async "a lookup lists members only if asked, and takes up to 1,000 identifiers"(user) {
    await user.link(["login:a", "cookie:b"]);
    const profile = await user.ok("/resolve?identifier=login:a");
    assert.deepEqual(Object.keys(profile).sort(), ["as_of", "profile_id", "size", "version"]);
    assert.deepEqual(await user.ok(`/profiles/${profile.profile_id}`), profile);
    const many = (count: number) => ({ body: { identifiers: times(count, () => "login:a") } });
    const { profiles } = await user.ok<{ profiles: Profile[] }>("/resolve", many(1000));
    assert.equal(profiles.filter(({ size, identifiers }) => size === 2 && !identifiers).length, 1000);
    await user.fails(413, "/resolve", many(1001));
  },

  async "a position that the log has not reached is never answered from"(user) {
    await user.link(["login:a"]);
    await each(["/resolve?identifier=login:a&at_least=1000000", "/changes?after=1000&wait=1"], async (path) => {
      assert.equal((await user.fails(409, path)).error, "position_ahead");
    });
  },

  async "changes can be waited for, and a page never cuts a position in two"(user) {
    const { position } = await user.link(["login:a", "cookie:a"]);
    const waiting = user.ok<{ changes: Change[] }>(`/changes?after=${position}&wait=20&limit=1`);
    await sleep(500);
    await user.link(["login:b", "login:c"]);
    assert.deepEqual(
      (await waiting).changes.map(({ kind }) => kind),
      ["created", "created"],
    );
    const empty = await user.ok<{ changes: Change[] }>(`/changes?after=${(position ?? 0) + 1}&wait=1`);
    assert.deepEqual(empty.changes, []);
  },

  async "history that is no longer kept gives 410, and the newest is kept"(user) {
    let made = 0;
    const event = () => ({ ts: 1, identifiers: [`login:${String(made++).padEnd(200, "x")}`] });
    await eventually("the log to expire", async () => {
      await user.call("/events", { body: times(5000, event) });
      return (await user.call("/log?limit=1")).status === 410;
    });
    await user.fails(410, "/log");
    await user.ok(`/log?after=${(await user.info()).position - EVENTS_KEPT}&limit=1`);

    // The changes are kept for a day however short the log is, unless a purge takes them.
    await user.ok("/changes?limit=1");
    await user.ok("", { method: "PUT", body: { purge_after_hours: 0 } });
    const [erasure] = await user.post([{ op: "erase", id: "e", identifiers: [`login:${"0".padEnd(200, "x")}`] }]);
    await eventually("the purge", async () => (await user.call("/changes?limit=1")).status === 410);
    await user.fails(410, "/changes");
    await user.ok(`/changes?after=${erasure?.position}&limit=1`);
  },

  async "each key may do what its scope allows, and no more"(user) {
    const [write, read, admin] = await Promise.all([user.newKey("write"), user.newKey("read"), user.newKey("admin")]);
    const link = { ts: 1, identifiers: ["login:a", "login:b"] };
    const results = await user.post([link, { op: "unlink", id: "u", ...link }], write.key);
    assert.deepEqual(
      results.map(({ status, held }) => [status, held]),
      [
        ["held", undefined],
        ["refused", undefined],
      ],
    );
    await each([...READS, ...OPERATOR_READS], async (path) => {
      await Promise.all([user.fails(401, path, {}, null), user.fails(401, path, {}, `${read.key}x`)]);
      await user.fails(403, path, {}, write.key);
      assert.equal((await user.call(path, {}, read.key)).status, 200);
      await user.fails(403, `~/v1/tenants/t0${path}`, {}, admin.key);
      await user.fails(403, `~/v1/tenants/nobody${path}`, {}, admin.key);
    });
    await user.fails(403, "/events", { body: [link] }, read.key);
    for (const { key } of [write, read]) {
      await user.fails(403, "", put({}), key);
      await user.fails(403, "/keys", { body: { scope: "admin" } }, key);
    }
    await each(["~/v1/cluster", "~/v1/tenants", "~/metrics"], (path) => user.fails(403, path, {}, admin.key));
    await user.fails(400, "/keys", { body: { scope: "root" } });
    await user.ok("", put({}), admin.key);
    await user.ok(`/keys/${read.key_id}`, { method: "DELETE" }, admin.key);
    for (const node of user.nodes.all()) {
      assert.equal((await send(`${user.nodes.url(node)}/v1/key`, read.key)).status, 401);
    }
  },

  async "a write key and a Segment batch make links"(user) {
    const { key } = await user.newKey("write");
    const batch = [
      { type: "identify", userId: 7, anonymousId: "c", traits: { email: "A@example.com" } },
      { type: "track" },
    ];
    const answer = await user.ok("~/v1/batch", { body: { batch } }, key);
    assert.deepEqual(answer, { success: true, saved: 1, held: 0, refused: 1 });
    assert.deepEqual((await user.resolve("login:7")).identifiers?.sort(), [
      "cookie:c",
      "email:a@example.com",
      "login:7",
    ]);
  },

  async "the cluster shows its nodes and at least four shards"(user) {
    const { nodes, shards } = await user.ok<ClusterInfo>("~/v1/cluster");
    const expected = user.nodes.all().map((node) => [`node-${node}`, user.nodes.url(node), "up"]);
    assert.deepEqual(
      nodes.map(({ id, url, state }) => [id, url, state]),
      expected,
    );
    assert.ok(shards.length >= 4 && shards.every(({ leader, replicas }) => leader && replicas.length === 3));
    const { home } = await user.info();
    assert.ok(shards.some(({ id }) => id === home));
    await each(["~/healthz", "~/readyz"], async (path) => assert.equal((await user.call(path, {}, null)).status, 200));
    await user.ok("~/v1/openapi.json");
  },

  async "the answer to a change of partitions shows the tenant spread"(user) {
    assert.ok((await user.put({ partitions: 4 })).shards.length >= 4);
  },
};
