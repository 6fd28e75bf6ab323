import { setTimeout as sleep } from "node:timers/promises";
import type { Change, Event, HeldPair, LogEntry, Lookup } from "../api.js";
import { eventually, mayRetry, type Reply, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, chance, pick, times } from "../random.js";
import { type Access, someTimeout } from "./access.js";
import { type Exchange, type History, isValid, positionOf, type Question, resultsOf, type Write } from "./history.js";
import { Loops } from "./loops.js";
import { type Sender, type Share, writeMixed } from "./mixed.js";
import { query, requestFor } from "./requests.js";
import { PLACEHOLDER, type Traffic } from "./traffic.js";

const FLOOD_WRITERS = 12;
const FLOOD_READERS = 4;
const INVALID: Event = { op: "link", id: "invalid", ts: 1, identifiers: [] };

/**
 * One tenant's clients: a writer and a reader on every node, so that a sick node is asked all the while, and a reader that
 * follows the routes.
 */
export class Clients implements Sender {
  /** The history from before a move stays on a former home. */
  readonly homesSeen = new Set<number>();
  private readonly nodes: Nodes;
  private exchanges: Exchange[] = [];
  private readonly unacknowledged: Event[][] = [];
  private readonly acknowledged: Event[][] = [];
  private readonly profileIds = ["nobody"];
  /** Also those that the cluster has since been made to forget. */
  private readonly positionsSeen = [0];
  private readonly loops = new Loops();
  private newestSeen = 0;

  constructor(
    private readonly access: Access,
    readonly tenant: string,
    private readonly traffic: Traffic,
    readonly gapMs: number,
  ) {
    this.nodes = access.nodes;
  }

  /** Also takes in nodes that were added since the last call. */
  start(): void {
    for (const node of this.nodes.all()) {
      this.loops.start(`writer ${node}`, 3 * this.gapMs, () => this.write(node));
      this.loops.start(`reader ${node}`, this.gapMs, () => this.read(node));
    }
    this.loops.start("routed reader", this.gapMs, () => this.lookUp(this.traffic.identifier(), this.somePosition()));
  }

  stop(): Promise<void> {
    return this.loops.stop();
  }

  get isStopped(): boolean {
    return !this.loops.isRunning;
  }

  get isRead(): boolean {
    return !this.traffic.hasLulls || performance.now() % 4000 < 1000;
  }

  nextBatch(): Event[] {
    const isRedelivery = this.acknowledged.length > 0 && chance(0.1);
    const events = this.unacknowledged.shift() ?? (isRedelivery ? pick(this.acknowledged) : this.traffic.events());
    return chance(0.05) ? events.toSpliced(below(events.length), 0, INVALID) : events;
  }

  /** All with `at_least`, all without, or some with. */
  nextLookups(): Lookup[] {
    const share = pick([0, 0.5, 1, 1]);
    return times(1 + below(4), () => ({
      identifier: this.traffic.identifier(),
      at_least: chance(share) ? this.somePosition() : undefined,
    }));
  }

  delivered(node: number, question: Write, reply: Reply, share?: Share): void {
    const exchange = { node, question, reply: share ? { ...reply, text: JSON.stringify(share) } : reply };
    this.afterWrite(question.events, this.record(exchange));
  }

  record(exchange: Exchange): Exchange {
    this.exchanges.push(exchange);
    const position = positionOf(exchange) ?? 0;
    if (position > this.newestSeen) {
      this.newestSeen = position;
      this.positionsSeen.push(position);
    }
    if (exchange.question.kind === "resolve" && exchange.reply.status === 200) {
      this.profileIds.push(JSON.parse(exchange.reply.text).profile_id);
    }
    if (exchange.question.kind === "tenant" && exchange.reply.status === 200) {
      this.homesSeen.add(JSON.parse(exchange.reply.text).home);
    }
    return exchange;
  }

  /** Forgets what was sent and told since that history was read, for when the cluster has been made to forget it. */
  rewind({ exchanges, log }: History): void {
    this.exchanges = [...exchanges];
    this.newestSeen = log.at(-1)?.position ?? 0;
  }

  /**
   * Sends many requests at once, beside eager readers. Some go first in a request for many tenants, beside those given. The
   * fault begins when half of them have been taken.
   */
  async flood(requests: number, batchesEach: number, beside: Sender[], fault: () => Promise<unknown>): Promise<void> {
    let [sent, taken] = [0, 0];
    const write = async () => {
      while (sent++ < requests) {
        const events = times(batchesEach, () => this.traffic.events()).flat();
        if (chance(0.3)) {
          const sender = { tenant: this.tenant, nextBatch: () => events, delivered: this.delivered.bind(this) };
          await writeMixed(this.access, below(this.nodes.size), [sender, ...beside]);
        }
        await this.insist({ kind: "events", events });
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

  /** Sends all these requests at the same moment, each only once, and counts those that are refused with 429. */
  async overload(requests: number, batchesEach: number): Promise<number> {
    const bodies = times(requests, () => times(batchesEach, () => this.traffic.events()).flat());
    const sent = bodies.map((events) => this.ask(below(this.nodes.size), { kind: "events", events }));
    return (await Promise.all(sent)).filter(({ reply }) => reply.status === 429).length;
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
    await eventually(`${this.tenant} to take a write`, async () => this.isStopped || this.acknowledged.length > before);
  }

  /** Waits for automatic repair to end, and reads everything back. */
  async history(): Promise<History> {
    await eventually(`${this.tenant} to be quiet`, async () => {
      const before = positionOf(await this.insist({ kind: "tenant" }));
      await sleep(4000);
      return before === positionOf(await this.insist({ kind: "tenant" }));
    });
    await this.insist({ kind: "export" });
    const log = await this.nodes.readAll<LogEntry>(this.tenant, "log");
    const changes = await this.nodes.readAll<Change>(this.tenant, "changes");
    return { tenant: this.tenant, exchanges: [...this.exchanges], log, changes, held: await this.readHeld() };
  }

  private async write(node: number): Promise<void> {
    if (this.traffic.policyChange && chance(0.02)) {
      const scope = pick([undefined, "admin"] as const);
      await this.ask(node, { kind: "policy", change: this.traffic.policyChange(), scope });
      return;
    }
    const events = this.nextBatch();
    const scope = pick([undefined, events.every(({ op }) => op === "link") ? "write" : "admin"] as const);
    this.afterWrite(events, await this.ask(node, { kind: "events", events, scope }));
  }

  /** Keeps what must be sent again, and at once looks up what was saved last. */
  private afterWrite(events: Event[], exchange: Exchange): void {
    const results = resultsOf(exchange);
    const unsaved = events.filter((event, index) => isValid(event) && results[index]?.position === undefined);
    if (unsaved.length > 0) {
      this.unacknowledged.push(unsaved);
      return;
    }
    this.acknowledged.push(events.filter(isValid));
    const identifier = events.at(-1)?.identifiers.findLast((each) => each !== PLACEHOLDER);
    if (identifier && chance(0.5)) {
      // A call that waits for a paused node must not hold back the writer of another.
      const lookup = this.lookUp(identifier, chance(0.7) ? positionOf(exchange) : undefined, chance(0.6));
      this.loops.include(lookup);
    }
  }

  private async lookUp(identifier: string, atLeast: number | undefined, isRouted = true): Promise<void> {
    if (this.isRead) {
      const node = isRouted ? this.access.route(this.tenant, identifier) : below(this.nodes.size);
      await this.ask(node, { kind: "resolve", identifier, members: false, atLeast, scope: "resolve" });
    }
  }

  private async read(node: number): Promise<void> {
    if (this.isRead) {
      await this.ask(node, this.nextRead());
    }
  }

  /** Mostly one that was seen, and sometimes one that the log may not have reached. */
  private somePosition(): number {
    return chance(0.04) ? this.newestSeen + pick([1, 5, 1e9]) : pick([this.newestSeen, below(this.newestSeen)]);
  }

  private nextRead(): Question {
    const identifier = () => this.traffic.identifier();
    const members = chance(0.6);
    const options = {
      members,
      atLeast: chance(0.5) ? undefined : this.somePosition(),
      timeout: someTimeout(),
      scope: pick([undefined, members ? "read" : "resolve"] as const),
    };
    if (chance(0.0015)) {
      return { kind: "export" };
    }
    const after = chance(0.5) ? below(this.newestSeen) : pick(this.positionsSeen);
    return pick<Question>([
      { kind: "resolve", identifier: identifier(), ...options },
      { kind: "resolve-many", identifiers: times(1 + below(8), identifier), ...options },
      { kind: "profile", id: pick(chance(0.5) ? this.profileIds : this.profileIds.slice(-30)), ...options },
      { kind: "explain", from: identifier(), to: identifier() },
      { kind: pick(["log", "changes"]), after, limit: 1 + below(10) },
      { kind: pick(["log", "changes"]), after: Math.max(0, this.newestSeen - below(5)), limit: 10 },
      { kind: "tenant" },
    ]);
  }

  private async ask(node: number, question: Question): Promise<Exchange> {
    const [path, call] = requestFor(question);
    const url = `${this.nodes.url(node)}/v1/tenants/${this.tenant}${path}`;
    return this.record({ node, question, reply: await send(url, this.access.key(question.scope), call) });
  }

  private async readHeld(cursor?: string): Promise<HeldPair[]> {
    const path = `/v1/tenants/${this.tenant}/held${query({ limit: 700, cursor })}`;
    const page = await this.nodes.ask<{ held: HeldPair[]; cursor: string | null }>(path);
    return page.cursor === null ? page.held : [...page.held, ...(await this.readHeld(page.cursor))];
  }
}
