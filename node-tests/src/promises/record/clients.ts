import { setTimeout as sleep } from "node:timers/promises";
import type { Change, Event, HeldPair, LogEntry } from "../api.js";
import { type Call, eventually, mayRetry, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, chance, pick, times } from "../random.js";
import { type Exchange, type History, positionOf, type Question } from "./history.js";
import type { Traffic } from "./traffic.js";

const FLOOD_WRITERS = 12;
const FLOOD_READERS = 4;

/** One tenant's clients: a writer and a reader on every node, so that a sick node is asked all the while. */
export class Clients {
  private exchanges: Exchange[] = [];
  private readonly unacknowledged: Event[][] = [];
  private readonly acknowledged: Event[][] = [];
  private readonly profileIds = ["nobody"];
  private readonly loops = new Map<number, Promise<unknown>>();
  private newestSeen = 0;
  private isRunning = true;

  constructor(
    private readonly nodes: Nodes,
    readonly tenant: string,
    private readonly traffic: Traffic,
    private readonly gapMs: number,
  ) {}

  /** Also takes in nodes that were added since the last call. */
  start(): void {
    this.isRunning = true;
    for (const node of this.nodes.all().filter((each) => !this.loops.has(each))) {
      const writer = this.repeat(3 * this.gapMs, () => this.write(node));
      const reader = this.repeat(this.gapMs, () => this.read(node));
      this.loops.set(node, Promise.all([writer, reader]));
    }
  }

  async stop(): Promise<void> {
    this.isRunning = false;
    await Promise.all(this.loops.values());
    this.loops.clear();
  }

  get isStopped(): boolean {
    return !this.isRunning;
  }

  /** Forgets what was sent and told since that history was read, for when the cluster has been made to forget it. */
  rewind({ exchanges, log }: History): void {
    this.exchanges = [...exchanges];
    this.newestSeen = log.at(-1)?.position ?? 0;
  }

  /** Sends many requests at once, beside eager readers. The fault begins when half of them have been taken. */
  async flood(requests: number, batchesEach: number, fault: () => Promise<unknown>): Promise<void> {
    let [sent, taken] = [0, 0];
    const write = async () => {
      while (sent++ < requests) {
        await this.insist({ kind: "events", events: times(batchesEach, () => this.traffic.events()).flat() });
        if (++taken === Math.ceil(requests / 2)) {
          await fault();
        }
      }
    };
    let isOver = false;
    const read = async () => {
      while (!isOver) {
        await this.read(below(this.nodes.size));
        await sleep(this.gapMs / 10);
      }
    };
    const readers = times(FLOOD_READERS, read);
    await Promise.all(times(FLOOD_WRITERS, write)).finally(() => {
      isOver = true;
    });
    await Promise.all(readers);
  }

  /** Asks until some node gives a final answer. */
  insist(question: Question): Promise<Exchange> {
    return eventually(`${this.tenant} to answer`, async () => {
      const exchange = await this.ask(below(this.nodes.size), question);
      return !mayRetry(exchange.reply) && exchange;
    });
  }

  async awaitWrite(): Promise<void> {
    const before = this.acknowledged.length;
    await eventually(
      `${this.tenant} to take a write`,
      async () => !this.isRunning || this.acknowledged.length > before,
    );
  }

  /** Waits for automatic repair to end, and reads everything back. */
  async history(): Promise<History> {
    await eventually(`${this.tenant} to be quiet`, async () => {
      const before = positionOf(await this.insist({ kind: "tenant" }));
      await sleep(4000);
      return before === positionOf(await this.insist({ kind: "tenant" }));
    });
    await this.insist({ kind: "export" });
    const log = await this.readAll<LogEntry>("log", "events");
    const changes = await this.readAll<Change>("changes", "changes");
    return { tenant: this.tenant, exchanges: [...this.exchanges], log, changes, held: await this.readHeld() };
  }

  private async repeat(gapMs: number, step: () => Promise<unknown>): Promise<void> {
    while (this.isRunning) {
      await step();
      await sleep(below(2 * gapMs));
    }
  }

  private async write(node: number): Promise<void> {
    if (this.traffic.policyChange && chance(0.02)) {
      await this.ask(node, { kind: "policy", change: this.traffic.policyChange() });
      return;
    }
    const isRedelivery = this.acknowledged.length > 0 && chance(0.1);
    const events = this.unacknowledged.shift() ?? (isRedelivery ? pick(this.acknowledged) : this.traffic.events());
    const { reply } = await this.ask(node, { kind: "events", events });
    (mayRetry(reply) ? this.unacknowledged : this.acknowledged).push(events);
  }

  private async read(node: number): Promise<void> {
    if (!this.traffic.hasLulls || performance.now() % 4000 < 1000) {
      await this.ask(node, this.nextRead());
    }
  }

  private nextRead(): Question {
    const identifier = () => this.traffic.identifier();
    const atLeast = chance(0.5) ? undefined : pick([this.newestSeen, below(this.newestSeen)]);
    if (chance(0.0015)) {
      return { kind: "export" };
    }
    return pick<Question>([
      { kind: "resolve", identifier: identifier(), atLeast },
      { kind: "resolve-many", identifiers: times(1 + below(8), identifier), atLeast },
      { kind: "profile", id: pick(chance(0.5) ? this.profileIds : this.profileIds.slice(-30)), atLeast },
      { kind: "explain", from: identifier(), to: identifier() },
      { kind: pick(["log", "changes"]), after: below(this.newestSeen), limit: 1 + below(10) },
      { kind: pick(["log", "changes"]), after: Math.max(0, this.newestSeen - below(5)), limit: 10 },
      { kind: "tenant" },
    ]);
  }

  private async ask(node: number, question: Question): Promise<Exchange> {
    const [path, call] = requestFor(question);
    const reply = await send(`${this.nodes.url(node)}/v1/tenants/${this.tenant}${path}`, this.nodes.key, call);
    const exchange = { node, question, reply };
    this.exchanges.push(exchange);
    this.newestSeen = Math.max(this.newestSeen, positionOf(exchange) ?? 0);
    if (question.kind === "resolve" && reply.status === 200) {
      this.profileIds.push(JSON.parse(reply.text).profile_id);
    }
    return exchange;
  }

  private async readAll<Item extends { position: number }>(path: string, field: string): Promise<Item[]> {
    const items: Item[] = [];
    for (;;) {
      const query = `after=${items.at(-1)?.position ?? 0}&limit=5000`;
      const page = (await this.nodes.ask<Record<string, Item[]>>(`/v1/tenants/${this.tenant}/${path}?${query}`))[field];
      if (!page?.length) {
        return items;
      }
      items.push(...page);
    }
  }

  private async readHeld(cursor?: string): Promise<HeldPair[]> {
    const path = `/v1/tenants/${this.tenant}/held${query({ limit: 700, cursor })}`;
    const page = await this.nodes.ask<{ held: HeldPair[]; cursor: string | null }>(path);
    return page.cursor === null ? page.held : [...page.held, ...(await this.readHeld(page.cursor))];
  }
}

function requestFor(question: Question): [path: string, call?: Call] {
  switch (question.kind) {
    case "events":
      return ["/events", { body: question.events.map((event) => JSON.stringify(event)).join("\n") }];
    case "policy":
      return ["", { method: "PUT", body: question.change }];
    case "tenant":
      return [""];
    case "resolve":
      return [`/resolve${query({ identifier: question.identifier, members: true, at_least: question.atLeast })}`];
    case "resolve-many":
      return ["/resolve", { body: { identifiers: question.identifiers, members: true, at_least: question.atLeast } }];
    case "profile":
      return [`/profiles/${question.id}${query({ members: true, at_least: question.atLeast })}`];
    case "explain":
      return [`/explain${query({ from: question.from, to: question.to })}`];
    case "export":
      return ["/export"];
    default:
      return [`/${question.kind}${query({ after: question.after, limit: question.limit })}`];
  }
}

function query(parameters: Record<string, string | number | boolean | undefined>): string {
  const given = Object.entries(parameters).filter(([, value]) => value !== undefined);
  return `?${given.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`).join("&")}`;
}
