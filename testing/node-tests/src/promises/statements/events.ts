import assert from "node:assert/strict";
import { connect } from "node:net";
import { text } from "node:stream/consumers";
import { gzipSync } from "node:zlib";
import type { Profile } from "../api.js";
import { eventually } from "../http.js";
import { times } from "../random.js";
import { each, type Statements, type User } from "./user.js";

const HOUR_MS = 3_600_000;
const MOST_BYTES = 8 << 20;
const LINE = '{"ts": 1, "identifiers": ["login:a"]}';
const gzipped = (body: string) => ({ body: gzipSync(body), headers: { "content-encoding": "gzip" } });

/** Each row has an event, its status, and then every profile as `ID@row members` and every redirect as `ID>ID`. */
const EXAMPLE = [
  ["link 10 C1", "applied", "p1@1 C1"],
  ["link 11 K", "applied", "p1@1 C1, p2@2 K"],
  ["link 12 L1 K", "applied", "p1@1 C1, p2@3 L1 K"],
  ["link 13 K C1", "applied", "p2@4 L1 K C1, p1>p2"],
  ["link 14 L2 K C2", "held L2-K type_limit K-C2 type_limit", "p2@4 L1 K C1, p3@5 L2 C2"],
  ["unlink 5 K C1", "applied", "p2@6 L1 K, p4@6 C1, p3@5 L2 C2, p1>p4"],
  ["link 13 K C1", "stale", "p2@6 L1 K, p4@6 C1, p3@5 L2 C2, p1>p4"],
  ["link 20 K C1", "applied", "p2@8 L1 K C1, p3@5 L2 C2, p1>p2, p4>p2"],
  ["unlink 5 K C1", "duplicate", "p2@8 L1 K C1, p3@5 L2 C2"],
  ["block 0 K", "applied", "p2@10 L1, p5@10 K, p6@10 C1, p3@5 L2 C2, p1>p6, p4>p6"],
] as const;

async function playExample(user: User): Promise<void> {
  const long = (name: string) => `${{ L: "login", K: "device", C: "cookie" }[name.charAt(0)]}:${name.toLowerCase()}`;
  const short = (identifier: string) => identifier.split(":")[1]?.toUpperCase();
  const positions = [0];
  const ids = new Map<string, string>();
  for (const [event, outcome, state] of EXAMPLE) {
    const [op = "", ts, ...names] = event.split(" ");
    const { status, position = 0, held = [] } = await user.event(op, names.map(long), { id: event, ts: Number(ts) });
    positions.push(position);
    assert.equal(
      [status, ...held.map(({ pair, reason }) => `${pair.map(short).join("-")} ${reason}`)].join(" "),
      outcome,
    );
    for (const [head = "", ...members] of state.split(", ").map((fact) => fact.split(" "))) {
      const [name = "", detail = ""] = head.split(/[@>]/);
      if (members[0]) {
        const { profile_id, version, identifiers } = await user.resolve(long(members[0]));
        assert.equal(ids.get(name) ?? profile_id, profile_id, event);
        ids.set(name, profile_id);
        assert.deepEqual([version, identifiers?.sort()], [positions[Number(detail)], members.map(long).sort()], event);
      } else {
        const { profile_id, redirected_from } = await user.ok<Profile>(`/profiles/${ids.get(name)}`);
        assert.deepEqual([profile_id, redirected_from], [ids.get(detail), ids.get(name)], event);
      }
    }
  }
  assert.equal(new Set(ids.values()).size, 6);
}

export const events: Statements = {
  "the worked example": playExample,

  async "the worked example on four shards"(user) {
    await user.put({ partitions: 4 });
    await playExample(user);
  },

  async "times are epoch milliseconds or RFC 3339, at most a day ahead"(user) {
    const soon = Date.now() + 23 * HOUR_MS;
    const good = [
      ...[0, -5, soon].map((ts) => [ts, ts]),
      ...["2026-01-01T00:00:00Z", "2026-01-01t01:00:00+01:00", "2026-01-01T00:00:00.000000001z"].map((ts) => [
        ts,
        1767225600000,
      ]),
      ["2025-12-31T19:00:00.25-05:00", 1767225600250],
      ["2025-12-31T00:30:00-23:30", 1767225600000],
    ];
    await each(good, async ([ts, stored]) =>
      assert.equal((await user.logged(await user.link(["a:b"], ts)))?.ts, stored),
    );
    assert.equal((await user.link(["a:b"], "2016-12-31T23:59:60Z")).status, "applied");
    const bad = [
      soon + 2 * HOUR_MS,
      1e30,
      -1e30,
      "2026-01-01",
      "2026-01-01T00:00:00",
      "2026-02-30T00:00:00Z",
      true,
      null,
      {},
    ];
    await each(bad, async (ts) => assert.equal((await user.link(["a:b"], ts)).status, "refused"));
    assert.equal((await user.event("unlink", ["a:b", "a:c"], { ts: soon + 2 * HOUR_MS })).reason, "future_ts");
  },

  async "an unlink without a time takes the time of receipt, once"(user) {
    const pair = ["login:a", "cookie:b"];
    await user.event("unlink", pair, { id: "u" });
    assert.equal((await user.info()).identifiers, 0);
    assert.equal((await user.link(pair, Date.now() - 60_000)).status, "stale");
    assert.equal((await user.link(pair, Date.now() + 60_000)).status, "applied");
    assert.equal((await user.event("unlink", ["COOKIE: b", "login:a"], { id: "u" })).status, "duplicate");
    assert.equal((await user.event("block", pair, { id: "u" })).status, "applied");
  },

  async "a refused event has a reason and no position, and the others go on"(user) {
    const refusals = {
      malformed_json: '{"ts": 1, "identifiers": ["login:b"',
      not_an_object: "7",
      unknown_op: '{"op": "policy", "id": "x", "ts": 1, "identifiers": ["login:b"]}',
      missing_id: '{"op": "block", "identifiers": ["login:b"]}',
      invalid_id: `{"op": "block", "id": "${"x".repeat(513)}", "identifiers": ["login:b"]}`,
      missing_ts: '{"identifiers": ["login:b"]}',
      no_identifiers: '{"ts": 1, "identifiers": []}',
    };
    await each(Object.entries(refusals), async ([reason, line]) => {
      const results = await user.post([LINE, line, LINE].join("\n"));
      assert.deepEqual(
        results.map(({ status }) => status),
        ["applied", "refused", "applied"],
      );
      assert.deepEqual([results[1]?.reason, results[1]?.position], [reason, undefined]);
    });
    assert.equal((await user.info()).identifiers, 1);
    const listed = await eventually("the nodes to pass their refusals on", async () => {
      const answer = await user.ok<{ refusals: { reason: string }[] }>("/refusals");
      return answer.refusals.length >= Object.keys(refusals).length && answer.refusals;
    });
    assert.deepEqual(listed.map(({ reason }) => reason).sort(), Object.keys(refusals).sort());
  },

  async "bodies may be lines or an array, gzipped, with unknown fields and odd line ends"(user) {
    const nested =
      '{"x": {"ts": "no", "identifiers": [1], "y": [{"op": "]}\\""}]}, "identifiers": ["login:a"], "ts": 1}';
    const bodies = [`${LINE}\n${LINE}`, `\ufeff${LINE}\r\n\r\n${nested}\r\n`, `\n [\n${LINE},\n${nested}\n]\n`];
    await each([...bodies.map((body) => ({ body })), ...bodies.map(gzipped)], async (call) => {
      const { results } = await user.ok<{ results: { status: string }[] }>("/events", call);
      assert.deepEqual(
        results.map(({ status }) => status),
        ["applied", "applied"],
      );
    });
    assert.deepEqual(await user.post("[]"), []);
  },

  async "a request that is malformed or too large saves nothing"(user) {
    const { position } = await user.info();
    const padded = (bytes: number) => `${LINE}\n`.padEnd(bytes, " ");
    const cut = { ...gzipped(""), body: gzipSync(`${LINE}\n`.repeat(100)).subarray(0, -6) };
    const malformed = [{ body: `[${LINE},` }, { body: "login,email" }, { ...gzipped(""), body: LINE }, cut];
    await each(malformed, (call) => user.fails(400, "/events", call));
    const tooLarge = [`${LINE}\n`.repeat(10_001), padded(MOST_BYTES + 1)];
    await each([0, 1], (index) => user.fails(413, "/events", { body: tooLarge[index] }));
    await each([0, 1], (index) => user.fails(413, "/events", gzipped(tooLarge[index] ?? "")));
    await user.fails(415, "/events", { body: LINE, headers: { "content-encoding": "br" } });
    assert.equal((await user.info()).position, position);
    assert.equal((await user.post(padded(MOST_BYTES))).length, 1);
    assert.equal((await user.post(`${LINE}\n`.repeat(10_000))).length, 10_000);
  },

  async "pipelined requests are saved in order, and a body that stops gets 408 and saves nothing"(user) {
    const socket = connect(user.nodes.ports.http(0), "127.0.0.1");
    const request = (body: string, length = body.length) =>
      `POST /v1/tenants/${user.tenant}/events HTTP/1.1\r\nHost: localhost\r\n` +
      `Authorization: Bearer ${user.nodes.key}\r\nContent-Length: ${length}\r\n\r\n${body}`;
    const requests = times(20, (index) => request(`${LINE}\n`.repeat(index % 2 === 0 ? 300 : 1)));
    socket.write(requests.join("") + request(`${LINE}\n`, 1000));
    const answers = await text(socket);
    const numbers = (pattern: RegExp) => [...answers.matchAll(pattern)].map(([, digits]) => Number(digits));
    assert.deepEqual(numbers(/HTTP\/1.1 (\d+)/g), [...times(20, () => 200), 408]);
    const positions = numbers(/"position":(\d+)/g);
    assert.deepEqual(
      positions,
      positions.toSorted((a, b) => a - b),
    );
    assert.equal((await user.info()).position, positions.at(-1));
  },

  async "under a flood, a 429 saves nothing and a 200 saves everything"(user) {
    await user.put({ partitions: 4 });
    // About 70 MB in all, which is past the stated limits on waiting bytes.
    const name = (request: number, index: number) => `login:r${request}-${index}`.padEnd(200, "x");
    const batch = (request: number) => times(5000, (index) => ({ ts: 1, identifiers: [name(request, index)] }));
    const bodies = times(60, (request) => JSON.stringify(batch(request)));
    const replies = await Promise.all(bodies.map((body) => user.call("/events", { body })));
    assert.ok(
      replies.some(({ status }) => status === 429),
      "the flood was too small to overload the tenant",
    );
    for (const [request, { status, headers }] of replies.entries()) {
      assert.ok(status === 200 || ([429, 503].includes(status) && headers["retry-after"]), `status ${status}`);
      const identifiers = [0, 2500, 4999].map((index) => name(request, index));
      const { profiles } = await user.ok<{ profiles: unknown[] }>("/resolve", { body: { identifiers } });
      assert.ok(status === 503 || profiles.every((profile) => (profile !== null) === (status === 200)));
    }
  },
};
