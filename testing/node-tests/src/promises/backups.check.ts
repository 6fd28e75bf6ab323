import assert from "node:assert/strict";
import { mkdir, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Collector } from "./erasures/collector.js";
import { eventually, send } from "./http.js";
import { loseDisk, pause, restart } from "./nodes/faults.js";
import { idgraph, Nodes, succeeded } from "./nodes/nodes.js";
import { below, pick, times } from "./random.js";
import { Loops } from "./record/loops.js";
import { type Export, exportOf, Mirror } from "./record/mirror.js";

const TENANTS = times(8, (index) => `shop-${index}`);
/** The even ones are spread. Only these erase, so a copy of any other must equal its past. */
const ERASING = TENANTS.slice(4);
const LOSS_MS = 15_000;

interface Receipt {
  tenant: string;
  op: string;
  identifiers: string[];
  position: number;
  time: number;
}

/** An erasure can reach the archive before the log does, and a restore then applies it too. It must do so in full. */
function applyLaterErasures(copy: Export["ids"], restored: Export["ids"], receipts: Receipt[], keptTo: number): void {
  const later = receipts.filter(({ op, position }) => op === "erase" && (position === 0 || position > keptTo));
  for (const login of later
    .flatMap(({ identifiers }) => identifiers)
    .filter((each) => !restored.has(each.replace("login", "cookie")))) {
    const device = login.replace("login", "device");
    for (const type of ["login", "card", "cookie"]) {
      copy.delete(login.replace("login", type));
    }
    // The device was unlinked before the erasure, so it stays. If it had not left the cookie yet, it may have a new ID.
    const hadLeft = receipts.some(
      (each) => each.op === "unlink" && each.identifiers.includes(device) && each.position <= keptTo,
    );
    if (copy.has(device) && !hadLeft) {
      copy.set(device, restored.get(device) ?? "any");
    }
  }
}

test("the feed and the archive keep exact copies while nodes fail, and when all are destroyed", async (context) => {
  const nodes = await Nodes.start(11, 4);
  const [writers, readers] = [new Loops(), new Loops()];
  context.after(() => readers.stop().then(() => nodes.down()));
  context.diagnostic(`The nodes' files are in ${nodes.directory}.`);
  const archive = join(nodes.directory, "archive");
  await mkdir(archive);
  await succeeded(nodes.operate(0, "backup", "set", archive));
  const mirrors: Mirror[] = [];
  for (const [index, tenant] of TENANTS.entries()) {
    await nodes.ask(`/v1/tenants/${tenant}`, { method: "PUT", body: { partitions: index % 2 ? 1 : 3 } });
    mirrors.push(new Mirror(nodes, tenant, await exportOf(nodes, tenant)));
  }
  const newKey = () =>
    nodes.ask<{ key: string; key_id: string }>("/v1/tenants/shop-0/keys", { body: { scope: "read" } });
  const [kept, revoked] = [await newKey(), await newKey()];

  const receipts: Receipt[] = [];
  let collector = new Collector(nodes, TENANTS);
  let born = 0;
  const visit = async () => {
    const [tenant, person, through] = [pick(TENANTS), born++, collector];
    const save = async (op: string, ...types: string[]) => {
      const identifiers = types.map((type) => `${type}:person${person}`);
      const { position } = await through.save(tenant, { op, id: `e${person}`, ts: Date.now(), identifiers });
      receipts.push({ tenant, op, identifiers, position, time: performance.now() });
      return position > 0;
    };
    await save("link", "cookie", "device");
    await save("link", "login", "card");
    await save("link", "login", "cookie");
    const isSaved = await save("unlink", "cookie", "device");
    if (isSaved && ERASING.includes(tenant) && person % 2) {
      await save("erase", "login");
    }
  };
  const startWriters = () => times(100, (index) => writers.start(`${index}`, 50, visit));
  const assertErased = (tenant: string, through: number, ids: Map<string, string>) => {
    const erasures = receipts.filter((each) => each.tenant === tenant && each.op === "erase" && each.position > 0);
    const due = erasures.filter(({ position }) => position <= through).flatMap(({ identifiers }) => identifiers);
    assert.deepEqual(due.filter((identifier) => ids.has(identifier)).slice(0, 8), []);
  };
  let stepsLeft = 0;
  const step = (name: string, action: () => Promise<unknown>) =>
    context.test(name, { skip: stepsLeft > 0 }, async () => {
      stepsLeft++;
      await action();
      await nodes.awaitHealth();
      for (const mirror of mirrors) {
        await mirror.assertEquals(await exportOf(nodes, mirror.tenant));
      }
      for (const node of nodes.all()) {
        assert.equal(await nodes.metric(node, "idgraph_internal_errors_total"), 0);
      }
      stepsLeft--;
    });
  const follow = () => mirrors.map((mirror) => readers.start(mirror.tenant, 50, () => mirror.poll()));
  const everyNode = () => [
    "--url",
    nodes
      .all()
      .map((node) => nodes.url(node))
      .join(),
  ];
  const operate = (...command: string[]) => idgraph([...command, ...everyNode()], { IDGRAPH_KEY: nodes.key });
  /** A second run must finish the first, or refuse to replace what that has made. */
  const restoreBeside = async (fault: () => Promise<unknown>, ...options: string[]) => {
    const [first] = await Promise.all([operate("restore", archive, ...options), sleep(below(2500)).then(fault)]);
    context.diagnostic(`restore ${options.join(" ")} first exited with ${first.code}`);
    const { code, stderr } = await operate("restore", archive, ...options);
    assert.ok(code === 0 ? first.code !== 0 : stderr.includes("exists, and is never replaced"), stderr);
  };

  startWriters();
  follow();
  await step("kill a leader during snapshots", async () => {
    await sleep(5000);
    const leader = await nodes.leaderOf("shop-0");
    await Promise.all([operate("backup", "now"), sleep(below(2000)).then(() => restart(nodes, [leader]))]);
  });
  await step("pause a leader", async () => pause(nodes, await nodes.leaderOf("shop-4")));
  await step("wipe a leader", async () => loseDisk(nodes, await nodes.leaderOf("shop-1"), "empty"));
  await step("kill all", () => restart(nodes, nodes.all()));
  for (const mirror of mirrors.slice(0, 2)) {
    await step(`a copy of ${mirror.tenant} at an earlier position is exact, though a node dies`, async () => {
      const { position } = pick(
        receipts.filter(({ tenant, time }) => tenant === mirror.tenant && time < performance.now() - LOSS_MS),
      );
      const name = `${mirror.tenant}-before`;
      await restoreBeside(() => restart(nodes, [below(4)]), "-t", mirror.tenant, "--to", `${position}`, "--as", name);
      await mirror.assertEquals(await exportOf(nodes, name), position);
    });
  }
  await step("a copy from just before an erasure lacks that person", async () => {
    const { position, time } = pick(receipts.filter(({ tenant, op }) => tenant === "shop-4" && op === "erase"));
    // A snapshot ships no log, which is promised only this much later.
    await sleep(Math.max(0, time + LOSS_MS - performance.now()));
    await succeeded(operate("backup", "now"));
    await succeeded(operate("restore", archive, "-t", "shop-4", "--to", `${position - 1}`, "--as", "erased"));
    const { ids } = await exportOf(nodes, "erased");
    assert.ok(ids.size > 0);
    assertErased("shop-4", position, ids);
    await succeeded(operate("backup", "verify"));
  });
  await step("all are destroyed under load, and a new cluster lacks at most 15 seconds", async () => {
    await nodes.ask(`/v1/tenants/shop-0/keys/${revoked.key_id}`, { method: "DELETE" });
    await sleep(LOSS_MS + below(5000));
    const destroyedAt = performance.now();
    await nodes.crashMachines(...nodes.all());
    collector.giveUp();
    await Promise.all([writers.stop(), readers.stop()]);
    await Promise.all(nodes.all().map((node) => rm(nodes.data(node), { recursive: true })));
    await Promise.all(times(3, (node) => succeeded(idgraph(["init", "--data", nodes.data(node)]))));
    await nodes.up();
    const report = await succeeded(operate("restore", archive, "--all"));
    await succeeded(operate("backup", "set", archive));
    const statusOf = async (key: string) => (await send(`${nodes.url(0)}/v1/tenants/shop-0`, key)).status;
    assert.deepEqual([await statusOf(kept.key), await statusOf(revoked.key)], [200, 401]);

    const old = mirrors.splice(0);
    for (const mirror of old) {
      const { tenant } = mirror;
      const keptTo = Number(new RegExp(`${tenant}\\b.*?position\\D+(\\d+)`).exec(report)?.[1]);
      assert.ok(keptTo > 0, report);
      const restored = await exportOf(nodes, tenant);
      const own = receipts.filter((receipt) => receipt.tenant === tenant);
      const lostMs = destroyedAt - (own.find(({ position }) => position > keptTo)?.time ?? destroyedAt);
      context.diagnostic(`${tenant} kept ${keptTo} positions, and lost ${Math.round(lostMs)} ms`);
      assert.ok(lostMs <= LOSS_MS);
      assertErased(tenant, keptTo, restored.ids);
      if (mirror.asOf > keptTo) {
        await mirror.assertEquals(restored, keptTo, (copy) => applyLaterErasures(copy, restored.ids, own, keptTo));
        assert.equal(await eventually("the feed to end", () => mirror.poll().then(() => mirror.refusal)), "gone");
      }
      mirrors.push(new Mirror(nodes, tenant, restored));
    }

    const before = receipts.splice(0);
    collector = new Collector(nodes, TENANTS);
    startWriters();
    follow();
    await sleep(5000);
    for (const [index, { tenant, changes }] of old.entries()) {
      const used = new Set(changes.flatMap(({ to }) => to));
      const created = mirrors[index]?.changes.filter(({ kind }) => kind === "created").flatMap(({ to }) => to) ?? [];
      assert.ok(created.length > 0 && !created.some((id) => used.has(id)), `${tenant} reuses IDs, or makes none`);
      const last = before.reduce((most, each) => (each.tenant === tenant ? Math.max(most, each.position) : most), 0);
      assert.ok(receipts.every((each) => each.tenant !== tenant || each.position > last));
    }
    context.diagnostic(`${before.length} events, and ${old.flatMap(({ changes }) => changes).length} changes`);
  });
  collector.giveUp();
  await Promise.all([writers.stop(), readers.stop()]);
  if (stepsLeft === 0) {
    await nodes.remove();
  }
});
