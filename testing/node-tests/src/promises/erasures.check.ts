import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Lives, MARK } from "./erasures/lives.js";
import { eventually } from "./http.js";
import { cutOffLeader, loseDisk, pause, restart, snapshot } from "./nodes/faults.js";
import { idgraph, LOOPS, Nodes } from "./nodes/nodes.js";
import { times } from "./random.js";

const TENANTS = times(36, (index) => `shop-${index}`);
const FAST_PATHS = ["write_parts_together", "parts_joined", "lookups_questions", "lookups_windows_borrowed"];

/** Each file that has a marked value. A value has its number twice, since the pieces of two can meet where a block ends. */
function search(folders: string[]): Promise<{ file: string; person: number }[]> {
  const options = { maxBuffer: 1 << 29, env: { ...process.env, LC_ALL: "C" } };
  return new Promise((resolve, reject) => {
    execFile("grep", ["-rsoaE", `${MARK}[0-9]+x[0-9]+x`, ...folders], options, (error, output) => {
      // An exit code only means no match, or a file that vanished. Without one, the search was cut short.
      if (error && typeof error.code !== "number") {
        return reject(error);
      }
      const lines = [...new Set(output.split("\n"))].filter(Boolean).map((line) => line.split(`:${MARK}`));
      resolve(
        lines.flatMap(([file = "", rest = ""]) => {
          const [person, again] = rest.split("x");
          return person === again ? [{ file, person: Number(person) }] : [];
        }),
      );
    });
  });
}

/** Joins and splits two profiles of long values, until the shard's older changes must go to files of their own. */
async function fillHistory(nodes: Nodes, tenant: string): Promise<void> {
  const path = `/v1/tenants/${tenant}/events`;
  const halves = times(2, (half) => times(16, (index) => `cookie:${half}-${index}${"\u00e9".repeat(240)}`));
  await nodes.ask(path, { body: halves.map((identifiers) => ({ ts: 1, identifiers })) });
  const identifiers = halves.map(([first]) => first);
  for (let ts = 0; ts < 8000; ) {
    const body = times(500, () => ({ op: ts++ % 2 ? "unlink" : "release", id: `${ts}`, ts, identifiers }));
    await nodes.ask(path, { body });
  }
}

test("erased people leave every answer and file while nodes fail", async (context) => {
  const nodes = await Nodes.start(7, 3);
  context.after(() => nodes.down());
  context.diagnostic(`The nodes' files are in ${nodes.directory}.`);
  const [archive, disks] = [join(nodes.directory, "archive"), nodes.all().map((node) => nodes.data(node))];
  await mkdir(archive);
  assert.equal((await idgraph(["backup", "set", archive, "--keep", "5s", "--dir", nodes.directory])).code, 0);
  const put = (tenant: string, body: object) => nodes.ask(`/v1/tenants/${tenant}`, { method: "PUT", body });
  await Promise.all(TENANTS.map((name, index) => put(name, { auto_repair: false, partitions: index < 2 ? 3 : 1 })));
  const lives = new Lives(nodes, TENANTS);
  const positions = async (field: "purged_to" | "archive_purged_to") =>
    new Map(await Promise.all(TENANTS.map(async (name) => [name, (await nodes.tenant(name))[field]] as const)));

  let stepsLeft = 0;
  const step = (name: string, action: () => Promise<unknown>) =>
    context.test(name, async (inner) => {
      stepsLeft++;
      await action();
      await nodes.awaitHealth();
      for (const field of ["purged_to", "archive_purged_to"] as const) {
        const purgedTo = await positions(field);
        const due = new Map([...lives.erased].filter(([, at]) => at.position <= (purgedTo.get(at.tenant) ?? 0)));
        const found = await search(field === "purged_to" ? disks : [archive]);
        const left = found.filter(({ person }) => due.has(person)).map((hit) => ({ ...hit, ...due.get(hit.person) }));
        inner.diagnostic(`${field} covers ${due.size} people`);
        assert.deepEqual(
          left.slice(0, 8),
          [],
          `${left.length} values are left behind ${field}: ${JSON.stringify(left.slice(0, 8))}`,
        );
      }
      assert.deepEqual(lives.wrong.splice(0).slice(0, 8), []);
      for (const node of nodes.all()) {
        assert.equal(await nodes.metric(node, "idgraph_internal_errors_total"), 0);
      }
      stepsLeft--;
    });
  const awaitPurge = async (field: "purged_to" | "archive_purged_to") => {
    const erasure = { op: "erase", id: `${Date.now()}`, identifiers: ["login:last"] };
    const ends = await Promise.all(TENANTS.map((name) => lives.collector.save(name, erasure)));
    await sleep(field === "purged_to" ? 0 : 90_000);
    await eventually(field, async () =>
      [...(await positions(field)).values()].every((to, index) => to >= (ends[index]?.position ?? Infinity)),
    );
  };

  await step("the values are in every kind of file, and the fast paths are in use", async () => {
    await sleep(10_000);
    await Promise.all(["shop-0", "shop-2"].map((tenant) => fillHistory(nodes, tenant)));
    await eventually("each kind of file to have values", async () => {
      const found = await search([...disks, archive]);
      return ["/cold-", "/log-", "/scratch-", "/archive/"].every((kind) =>
        found.some(({ file }) => file.includes(kind)),
      );
    });
    for (const path of FAST_PATHS.slice(0, LOOPS > 1 ? 4 : 3)) {
      assert.ok((await nodes.metric(0, `idgraph_${path}_total`)) > 0, path);
    }
  });
  const putBack = await snapshot(nodes, 2);
  await step("purges start while a node is down", async () => {
    await nodes.kill(1);
    await Promise.all(TENANTS.map((name) => put(name, { purge_after_hours: 0 })));
    await sleep(15_000);
    await nodes.up();
    await awaitPurge("purged_to");
  });
  await step("a disk from before the purges comes back", async () => {
    await nodes.kill(2).then(putBack);
    await nodes.up();
    await awaitPurge("purged_to");
  });
  await step("pause the leader of a spread tenant", async () => pause(nodes, await nodes.leaderOf("shop-0")));
  await step("kill a leader while its tenant spreads", async () => {
    const leader = await nodes.leaderOf("shop-2");
    await put("shop-2", { partitions: 4 });
    await restart(nodes, [leader]);
  });
  await step("pause the leader of a whole tenant", async () => pause(nodes, await nodes.leaderOf("shop-3")));
  await step("wipe a leader", async () => loseDisk(nodes, await nodes.leaderOf("shop-1"), "empty"));
  await step("cut a leader off", () => cutOffLeader(nodes, "shop-0"));
  await step("nothing is left in the end", async () => {
    await lives.stop();
    await awaitPurge("archive_purged_to");
    assert.deepEqual((await search([nodes.directory])).slice(0, 8), []);
    assert.ok(lives.counts["erase several_people"], "no release won its race with an erasure");
  });
  context.diagnostic(JSON.stringify(lives.counts));
  if (stepsLeft === 0) {
    await nodes.remove();
  }
});
