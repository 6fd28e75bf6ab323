import assert from "node:assert/strict";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { LogEntry, PolicyChange } from "./api.js";
import { judge, linesOf, type Service, TOPICS } from "./judge.js";
import type { Nodes } from "./nodes/nodes.js";
import { chance } from "./random.js";
import { Access } from "./record/access.js";
import { Clients } from "./record/clients.js";
import type { History } from "./record/history.js";
import { Loops } from "./record/loops.js";
import { readMixed, type Sender, writeMixed } from "./record/mixed.js";
import { Tally } from "./record/tally.js";
import type { Traffic } from "./record/traffic.js";

/** A run in which any of these never happened has not tested it. */
const MUST_OCCUR = [
  ...["applied", "held", "stale", "duplicate", "redeliveries", "redirects", "created", "grown", "merged", "split"],
  ...["export reads", "empty pages", "answers with status 0", "mixed writes", "retry as unavailable"],
  ...["invalid events", "saved for a write key", "held for a write key", "resolve-across reads", "positions ahead"],
  ...[
    "tenants that failed in a lookup of many",
    "at_least answers with status 200",
    "at_least answers with status 404",
  ],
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
    "automatic part",
    "automatic retry",
  ],
];

/** A tenant's history when the surviving copy was made, and when the newer ones were destroyed. */
interface Loss {
  kept: History;
  lost: History;
}

/** Tenants under recorded load, a series of faults, and a verdict on each promise. */
export class Trial {
  private readonly tenants: Clients[] = [];
  private readonly losses: Loss[] = [];
  private readonly tallies: Tally[] = [];
  private readonly services: Service[] = [];
  private readonly mixedCalls = new Loops();
  private readonly nodes: Nodes;
  private internalErrors = 0;
  private hasFailed = false;

  private constructor(
    private readonly test: TestContext,
    readonly access: Access,
    private readonly gapMs: number,
  ) {
    this.nodes = access.nodes;
    test.after(async () => {
      await this.stop();
      await (this.hasFailed ? this.nodes.down() : this.nodes.remove());
    });
  }

  static async begin(test: TestContext, nodes: Nodes, gapMs: number): Promise<Trial> {
    return new Trial(test, await Access.create(nodes), gapMs);
  }

  async addTenant(name: string, change: PolicyChange, traffic: Traffic, gapMs = this.gapMs): Promise<Clients> {
    const clients = new Clients(this.access, name, traffic, gapMs);
    // Without introductions, repair would have nothing to part.
    await clients.insist({ kind: "policy", change: { weak_joins: "first", ...change } });
    this.tenants.push(clients);
    clients.start();
    this.startMixedCalls();
    return clients;
  }

  async addTally(name: string, change: PolicyChange): Promise<Sender> {
    await this.nodes.ask(`/v1/tenants/${name}`, { method: "PUT", body: change });
    const tally = new Tally(name);
    this.tallies.push(tally);
    return tally;
  }

  /** No call that begins meanwhile may fail, if it is for one of these tenants and goes through a node that is spared. */
  async whileServing(harmed: number[], action: () => Promise<unknown>, served = this.tenants): Promise<void> {
    const began = performance.now();
    await action();
    const nodes = this.nodes.all().filter((node) => !harmed.includes(node));
    this.services.push({ began, ended: performance.now(), nodes, tenants: served.map(({ tenant }) => tenant) });
  }

  /** A rolling restart, as the manual has it. */
  async restartInTurn(victims: number[]): Promise<void> {
    for (const node of victims) {
      await this.whileServing([node], async () => {
        await this.nodes.end("SIGTERM", [node]);
        await this.nodes.up();
        await this.nodes.awaitHealth();
      });
    }
  }

  /** Asks as a mirror would that had read to the end of what was lost last, and as one that had read its first event. */
  async readLostPositions(): Promise<void> {
    for (const clients of this.tenants) {
      const { kept, lost } = this.losses.findLast((loss) => loss.lost.tenant === clients.tenant) as Loss;
      for (const entry of [lost.log[kept.log.length], lost.log.at(-1)]) {
        await clients.insist({ kind: "log", after: entry?.position ?? 0, limit: 1 });
        await clients.insist({ kind: "changes", after: entry?.position ?? 0, limit: 1 });
      }
    }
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
      this.startMixedCalls();
      await Promise.all([sleep(1000), ...this.tenants.map((clients) => clients.awaitWrite())]);
      for (const node of this.nodes.all()) {
        this.internalErrors += await this.nodes.metric(node, "idgraph_internal_errors_total");
      }
    });
  }

  /** Stops the clients, and reads everything back. */
  async settle(): Promise<History[]> {
    await this.stop();
    return Promise.all(this.tenants.map((clients) => clients.history()));
  }

  /** Lets the settled clients write on, and settles them again. The caller must then make the cluster lose those writes. */
  async writeInVain(kept: History[]): Promise<void> {
    this.resume();
    await Promise.all([sleep(3000), ...this.tenants.map((clients) => clients.awaitWrite())]);
    const lost = await this.settle();
    this.nodes.setbacks.push(performance.now());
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
    this.startMixedCalls();
  }

  async conclude(alsoMustOccur: string[]): Promise<History[]> {
    const hadFailed = this.hasFailed;
    this.hasFailed = true;
    const histories = await this.settle();
    const parts = [
      ...this.losses.map(({ kept, lost }) => linesOf(lost, kept.log.at(-1)?.position ?? 0)),
      ...histories.map((history) => linesOf(history)),
    ];
    for (const tally of this.tallies) {
      parts.push(tally.lines(await this.nodes.readAll<LogEntry>(tally.tenant, "log")));
    }
    await this.nodes.down();
    const run = { pauses: this.nodes.pauses, setbacks: this.nodes.setbacks, services: this.services };
    const verdict = await judge(join(this.nodes.directory, "record.jsonl"), run, parts);
    this.hasFailed = hadFailed;
    this.test.diagnostic(JSON.stringify(verdict.counts));
    for (const topic of TOPICS) {
      const found = verdict.findings(topic);
      await this.check(topic, {}, () => assert.ok(!found.length, found.slice(0, 8).join("\n")));
    }
    const oddAnswers = this.tallies.flatMap((tally) => tally.oddAnswers);
    await this.check("no tally got an odd answer", {}, () => assert.deepEqual(oddAnswers, []));
    await this.check("no node counted an internal error", {}, () => assert.equal(this.internalErrors, 0));
    const missing = [...MUST_OCCUR, ...alsoMustOccur].filter((what) => !(what in verdict.counts));
    await this.check("everything occurred", {}, () => assert.deepEqual(missing, []));
    if (this.hasFailed) {
      const origin = new Date(performance.timeOrigin).toISOString();
      this.test.diagnostic(`The record and node logs are in ${this.nodes.directory}. Times count from ${origin}.`);
    }
    return histories;
  }

  private async stop(): Promise<void> {
    await this.mixedCalls.stop();
    await Promise.all(this.tenants.map((clients) => clients.stop()));
  }

  /** On every node, a writer and a reader whose calls are for several tenants at once. */
  private startMixedCalls(): void {
    const some = () => this.tenants.filter(({ isStopped, gapMs }) => !isStopped && chance((0.7 * this.gapMs) / gapMs));
    for (const node of this.nodes.all()) {
      this.mixedCalls.start(`writer ${node}`, 6 * this.gapMs, () => writeMixed(this.access, node, some()));
      this.mixedCalls.start(`reader ${node}`, 2 * this.gapMs, () =>
        readMixed(
          this.access,
          node,
          some().filter(({ isRead }) => isRead),
        ),
      );
    }
  }

  /** A failure keeps the record and the logs. */
  check(name: string, options: { skip?: boolean }, body: () => unknown): Promise<void> {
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
