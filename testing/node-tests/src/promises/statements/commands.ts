import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { connect } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { gzipSync } from "node:zlib";
import { eventually, send } from "../http.js";
import { type Exit, idgraph } from "../nodes/nodes.js";
import type { Statements, User } from "./user.js";

function run(user: User, ...args: string[]): Promise<Exit> {
  return idgraph([...args, "--dir", user.nodes.directory, "--tenant", user.tenant]);
}

async function output(exit: Promise<Exit>, expectedCode = 0): Promise<string> {
  const { code, stdout, stderr } = await exit;
  assert.equal(code, expectedCode, stdout + stderr);
  return stdout;
}

async function file(user: User, name: string, content: string | Buffer): Promise<string> {
  const path = join(user.nodes.directory, name);
  await writeFile(path, content);
  return path;
}

export const commands: Statements = {
  async "the basic commands"(user) {
    await output(run(user, "link", "login:ada", "email:ada@example.com", "cookie:c1"));
    assert.equal(JSON.parse(await output(run(user, "resolve", "cookie:c1", "--members"))).identifiers.length, 3);
    assert.match(await output(run(user, "unlink", "login:ada", "cookie:c1")), /"still_connected" ?: ?true/);
    const { path } = JSON.parse(await output(run(user, "explain", "login:ada", "cookie:c1")));
    assert.deepEqual(path, ["login:ada", "email:ada@example.com", "cookie:c1"]);
    await output(run(user, "link", "login:null"), 3);
    await output(run(user, "resolve", "--no-such-option"), 2);
  },

  async "importing a CSV again never undoes a retraction"(user) {
    const csv = await file(user, "a.csv", '\ufeffLogin,email\r\n007,Ada@example.com\r\n"a,""b""",NULL\r\n\r\n');
    await output(run(user, "import", csv));
    assert.equal((await user.resolve("login:007")).size, 2);
    assert.equal((await user.resolve('login:a,"b"')).size, 1);
    await user.event("unlink", ["login:007", "email:ada@example.com"], { ts: 0 });
    await output(run(user, "import", csv));
    assert.equal((await user.resolve("login:007")).size, 1);
  },

  async "an import takes times from a ts column, and reports refused rows"(user) {
    const rows = "login;ts\na;2026-01-01T00:00:00Z\nb;01/02/2026\nc;1767225600001\n";
    await output(run(user, "import", await file(user, "b.csv.gz", gzipSync(rows))), 3);
    const { events } = await user.ok<{ events: { ts: number }[] }>("/log?after=1");
    assert.deepEqual(
      events.map(({ ts }) => ts),
      [1767225600000, 1767225600001],
    );
  },

  async "an import of JSON Lines finds its cluster by options or variables"(user) {
    const lines = await file(user, "c.jsonl", '{"ts": 1, "identifiers": ["login:a", "cookie:b"]}\n');
    const [url, { key }] = [user.nodes.url(2), await user.newKey("write")];
    const command = ["import", lines, "--tenant", user.tenant];
    await output(idgraph([...command, "--url", url, "--key", "wrong"]), 1);
    await output(idgraph(command, { IDGRAPH_URL: url, IDGRAPH_KEY: key }));
    assert.equal((await user.resolve("login:a")).size, 2);
  },

  async "the demo checks its answers and stops"() {
    assert.match(await output(idgraph(["demo"])), /merge.*h[eo]ld.*split/is);
  },

  async "up starts only what is not running, and down keeps the data"(user) {
    const { nodes } = user;
    await user.link(["login:kept"]);
    const pids = nodes.all().map((node) => nodes.pid(node));
    assert.match(await readFile(`/proc/${pids[0]}/comm`, "utf8"), /^java/);
    await nodes.kill(1);
    await nodes.up();
    assert.deepEqual(
      nodes.all().map((node) => nodes.pid(node) === pids[node]),
      [true, false, true],
    );
    await nodes.down();
    assert.equal((await send(`${nodes.url(0)}/healthz`, null)).status, 0);
    await nodes.up();
    await user.resolve("login:kept");
  },

  async "a node that is told to stop fails its readiness, and answers its long polls and the write under way"(user) {
    const { nodes } = user;
    const { position } = await user.info();
    const poll = send(`${nodes.url(0)}/v1/tenants/${user.tenant}/changes?after=${position}&wait=20`, nodes.key);
    const body = JSON.stringify([{ ts: 1, identifiers: ["login:last"] }]);
    const socket = connect(nodes.ports.http(0), "127.0.0.1");
    const answer = text(socket);
    socket.write(
      `POST /v1/tenants/${user.tenant}/events HTTP/1.1\r\nHost: localhost\r\n` +
        `Authorization: Bearer ${nodes.key}\r\nContent-Length: ${body.length}\r\n\r\n${body.slice(0, 5)}`,
    );
    await sleep(500);
    const ended = nodes.end("SIGTERM", [0]);
    await eventually("readiness to fail", async () => (await send(`${nodes.url(0)}/readyz`, null)).status !== 200);
    const polled = await poll;
    socket.write(body.slice(5));
    const written = await answer;
    await ended;
    await nodes.up();
    assert.deepEqual([polled.status, JSON.parse(polled.text).changes], [200, []]);
    assert.match(written, /^HTTP\/1.1 200.*"applied"/s);
    await user.resolve("login:last");
  },

  async "a timeout also ends the wait for a key that the node cannot check"(user) {
    const { nodes } = user;
    const key = (await user.newKey("read")).key.replace(/.$/, (last) => (last === "0" ? "1" : "0"));
    const url = `${nodes.url(0)}/v1/tenants/${user.tenant}/resolve?identifier=login:a&timeout=10`;
    await nodes.whilePaused(1, () =>
      nodes.whilePaused(2, async () => {
        const { status, began, ended } = await send(url, key);
        assert.equal(status, 503);
        assert.ok(ended - began < 500, `it took ${ended - began} ms`);
      }),
    );
    await nodes.awaitHealth();
  },

  async "a node without a majority answers 503 with Retry-After"(user) {
    await user.link(["login:a"]);
    await user.nodes.kill(1, 2);
    const url = `${user.nodes.url(0)}/v1/tenants/${user.tenant}`;
    const replies = await Promise.all([
      send(`${url}/resolve?identifier=login:a`, user.nodes.key),
      send(`${url}/events`, user.nodes.key, { body: [{ ts: 1, identifiers: ["login:b"] }] }),
    ]);
    assert.deepEqual(
      replies.map(({ status, headers }) => [status, "retry-after" in headers]),
      [
        [503, true],
        [503, true],
      ],
    );
  },
};
