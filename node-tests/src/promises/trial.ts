import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { PolicyChange } from "./api.js";
import { judge } from "./judge/judge.js";
import { judgeLoss, type Loss } from "./judge/loss.js";
import { TOPICS, Verdict } from "./judge/verdict.js";
import type { Nodes } from "./nodes/nodes.js";
import { Clients } from "./record/clients.js";
import type { History } from "./record/history.js";
import type { Traffic } from "./record/traffic.js";

/** A run in which any of these never happened has not tested it. */
const MUST_OCCUR = [
  ...["applied", "held", "stale", "duplicate", "redeliveries", "redirects", "created", "grown", "merged", "split"],
  ...["export reads", "empty pages", "answers with status 0"],
];
export const EVERY_HOLD_AND_REPAIR = [
  ...[
    "blocked",
    "profile_size",
    "edge_limit",
    "type_limit",
    "shared",
    "unconfirmed",
    "automatic block",
    "automatic retry",
  ],
];

/** Tenants under recorded load, a series of faults, and a verdict on each promise. */
export class Trial {
  private readonly tenants: Clients[] = [];
  private readonly losses: Loss[] = [];
  private hasFailed = false;

  constructor(
    private readonly test: TestContext,
    private readonly nodes: Nodes,
    private readonly gapMs: number,
  ) {
    test.after(async () => {
      await Promise.all(this.tenants.map((clients) => clients.stop()));
      await (this.hasFailed ? nodes.down() : nodes.remove());
    });
  }

  async addTenant(name: string, change: PolicyChange, traffic: Traffic, gapMs = this.gapMs): Promise<Clients> {
    const clients = new Clients(this.nodes, name, traffic, gapMs);
    await clients.insist({ kind: "policy", change });
    this.tenants.push(clients);
    clients.start();
    return clients;
  }

  /** Afterwards every node must be up, and every tenant must take writes. A step that fails ends the faults. */
  async step(name: string, action: () => Promise<unknown>): Promise<void> {
    const began = Math.round(performance.now());
    await this.check(`${name}, from ${began} ms`, { skip: this.hasFailed }, async () => {
      await action();
      await this.nodes.awaitHealth();
      for (const clients of this.tenants.filter(({ isStopped }) => !isStopped)) {
        clients.start();
      }
      await Promise.all([sleep(1000), ...this.tenants.map((clients) => clients.awaitWrite())]);
    });
  }

  /** Stops the clients, and reads everything back. */
  async settle(): Promise<History[]> {
    await Promise.all(this.tenants.map((clients) => clients.stop()));
    return Promise.all(this.tenants.map((clients) => clients.history()));
  }

  /** Lets the settled clients write on, and settles them again. The caller must then make the cluster lose those writes. */
  async writeInVain(kept: History[]): Promise<void> {
    this.resume();
    await Promise.all([sleep(3000), ...this.tenants.map((clients) => clients.awaitWrite())]);
    const lost = await this.settle();
    this.tenants.forEach((clients, index) => {
      const loss = { kept: kept[index], lost: lost[index] } as Loss;
      this.losses.push(loss);
      clients.rewind(loss.kept);
    });
  }

  resume(): void {
    for (const clients of this.tenants) {
      clients.start();
    }
  }

  async conclude(alsoMustOccur: string[]): Promise<History[]> {
    const hadFailed = this.hasFailed;
    this.hasFailed = true;
    const histories = await this.settle();
    await this.nodes.down();
    const verdict = new Verdict();
    const branches = [...this.losses.map(({ lost }) => lost), ...histories];
    for (const history of branches) {
      judge(history, this.nodes.pauses, verdict);
    }
    this.losses.forEach((loss, index) => {
      judgeLoss(loss, branches.slice(index + 1), verdict);
    });
    this.hasFailed = hadFailed;
    this.test.diagnostic([...verdict.counts].map(([what, count]) => `${what}: ${count}`).join(", "));
    for (const topic of TOPICS) {
      const found = verdict.findings.filter((finding) => finding.topic === topic).map(({ text }) => text);
      await this.check(topic, {}, () => assert.ok(!found.length, `${found.length}:\n${found.slice(0, 8).join("\n")}`));
    }
    const missing = [...MUST_OCCUR, ...alsoMustOccur].filter((what) => !verdict.counts.has(what));
    await this.check("everything occurred", {}, () => assert.deepEqual(missing, []));
    if (this.hasFailed) {
      await this.keep(histories, verdict);
    }
    return histories;
  }

  private async keep(histories: History[], verdict: Verdict): Promise<void> {
    const findings = verdict.findings.map(({ topic, text }) => `${topic} ${text}\n`);
    await writeFile(join(this.nodes.directory, "findings.txt"), findings);
    for (const { tenant, log, exchanges } of histories) {
      const lines = [...log, ...exchanges].map((line) => `${JSON.stringify(line)}\n`);
      await writeFile(join(this.nodes.directory, `${tenant}.jsonl`), lines);
    }
    const origin = new Date(performance.timeOrigin).toISOString();
    this.test.diagnostic(`Records and node logs are in ${this.nodes.directory}. Times count from ${origin}.`);
  }

  private check(name: string, options: { skip?: boolean }, body: () => unknown): Promise<void> {
    return this.test.test(name, options, async () => {
      try {
        await body();
      } catch (error) {
        this.hasFailed = true;
        throw error;
      }
    });
  }
}
