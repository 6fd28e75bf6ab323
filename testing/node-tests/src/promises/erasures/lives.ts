import { setTimeout as sleep } from "node:timers/promises";
import { mayRetry, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, chance, pick, times } from "../random.js";
import { Collector, type Saved } from "./collector.js";

/** Every value that is to be erased starts with this and its person's number. The tilde keeps it from being packed. */
export const MARK = "zz~gone";

const AT_ONCE = 150;
const STALE_MS = 10_000;

/** A person's size from a position on. It holds at least until their next event is sent. */
interface Stage {
  from: number;
  size: number;
  endedAt: number;
}

/** People who are linked, looked up and erased. Each has one writer, so the right answers need no model. */
export class Lives {
  readonly wrong: string[] = [];
  readonly counts: Record<string, number> = {};
  /** By number, those whom no event can name after their erasure. */
  readonly erased = new Map<number, { tenant: string; position: number }>();
  readonly collector: Collector;
  /** For each tenant, every rise of the highest position in any answer. */
  private readonly seen = new Map<string, { time: number; position: number }[]>();
  private readonly lookups = new Set<Promise<unknown>>();
  private readonly workers: Promise<void>[];
  private born = 0;
  private isOver = false;

  constructor(
    private readonly nodes: Nodes,
    tenants: string[],
  ) {
    this.collector = new Collector(nodes, tenants);
    this.workers = times(AT_ONCE, async () => {
      while (!this.isOver) {
        await this.live(pick(chance(0.6) ? tenants.slice(0, 4) : tenants), this.born++);
      }
    });
  }

  async stop(): Promise<void> {
    this.isOver = true;
    await Promise.all(this.workers);
    await Promise.all(this.lookups);
  }

  private async live(tenant: string, number: number): Promise<void> {
    const name = `${MARK}${number}x${number}x`;
    const [login, email, stranger] = [`login:${name}`, `email:${name}@example.com`, `login:stranger${number}`];
    const ts = Date.now();
    let stage: Stage | undefined;
    let mayReturn = false;
    const save = async (op: string, identifiers: string[], more = {}): Promise<Saved> => {
      const saved = await this.collector.save(tenant, { op, id: `e${number}`, ts, identifiers, ...more });
      this.note(tenant, saved.position);
      this.count(`${op} ${saved.reason ?? saved.status}`);
      mayReturn ||= saved.wasResent;
      return saved;
    };
    const step = async (size: number, action: () => Promise<Saved>): Promise<number> => {
      if (stage) {
        stage.endedAt = performance.now();
      }
      stage = { from: (await action()).position, size, endedAt: Infinity };
      await this.lookUpAround(tenant, login, stage);
      return stage.from;
    };
    await step(2, () => save("link", [login, email]));
    await step(4, () => save("link", [login, `cookie:${name}`, `device:${name}`]));
    await step(5, () => save("link", [login, `cookie:left${number}`]));
    await step(4, () => save("unlink", [login, `cookie:left${number}`]));
    await step(4, () => save("link", [login, stranger]));
    const isRaced = chance(0.3);
    const position = await step(0, async () => {
      const [erasure] = await Promise.all([
        sleep(below(30)).then(() => save("erase", [email], { if_one_person: true })),
        isRaced && sleep(below(30)).then(() => save("release", [login, stranger])),
      ]);
      const all = [login, email, `cookie:${name}`, `device:${name}`];
      return erasure.status === "refused" ? save("erase", all, { scope: "identifier" }) : erasure;
    });
    await this.lookUpAround(tenant, stranger, { from: position, size: 1, endedAt: Infinity });
    if (!mayReturn && !isRaced) {
      this.erased.set(number, { tenant, position });
    }
  }

  /** Slow ones go on in the background. */
  private async lookUpAround(tenant: string, identifier: string, stage: Stage): Promise<void> {
    const all: Promise<unknown> = Promise.all(
      [undefined, undefined, stage.from, 1].map((atLeast) => this.lookUp(tenant, identifier, stage, atLeast)),
    ).finally(() => this.lookups.delete(all));
    this.lookups.add(all);
    await Promise.race([all, sleep(100)]);
  }

  private async lookUp(tenant: string, identifier: string, stage: Stage, atLeast?: number): Promise<void> {
    const path = `/v1/tenants/${tenant}/resolve?identifier=${identifier}${atLeast ? `&at_least=${atLeast}` : ""}`;
    const url = this.nodes.url(below(this.nodes.size)) + path;
    const since = performance.now() - (atLeast ? STALE_MS : 0);
    const floor = Math.max(atLeast ?? 0, this.seen.get(tenant)?.findLast(({ time }) => time <= since)?.position ?? 0);
    const reply = await send(url, this.nodes.key);
    this.count(`${atLeast ? "at_least" : "default"} lookups with status ${reply.status}`);
    if (mayRetry(reply)) {
      return;
    }
    const { as_of: asOf = -1, size = 0 } = JSON.parse(reply.text);
    if (asOf < floor || (asOf >= stage.from && reply.ended < stage.endedAt && size !== stage.size)) {
      this.wrong.push(`${url} at ${reply.began} gave ${reply.text}, below ${floor} or not ${JSON.stringify(stage)}`);
    }
    this.note(tenant, asOf);
  }

  private note(tenant: string, position: number): void {
    const rises = this.seen.get(tenant) ?? [];
    if (position > (rises.at(-1)?.position ?? 0)) {
      rises.push({ time: performance.now(), position });
      this.seen.set(tenant, rises);
    }
  }

  private count(what: string): void {
    this.counts[what] = (this.counts[what] ?? 0) + 1;
  }
}
