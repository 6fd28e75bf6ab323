import { setTimeout as sleep } from "node:timers/promises";
import type { LogEntry, Result } from "../api.js";
import { send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, pick, times } from "../random.js";

export interface Pace {
  senders: number;
  events: number;
  /** Between the starts of one sender's requests, at least. */
  gapMs: number;
  /** By default each request goes to any. */
  tenant?: string;
  /** The senders stop once this many events have been acknowledged, which bounds the disks. */
  budget?: number;
}

/** One request, which is sent once. Its links have the numbers from `first` on as `ts`. */
export interface Gush {
  tenant: string;
  node: number;
  first: number;
  events: number;
  status: number;
  hasRetryAfter: boolean;
  began: number;
  ended: number;
  positions: (number | undefined)[];
}

export interface FirehoseRecord {
  gushes: Gush[];
  /** For each link in the tenants' logs, its number and position. */
  logged: [number, number][];
  pauses: Nodes["pauses"];
}

/** Sends more links than the model could replay. Nine in ten repeat an earlier one. */
export class Firehose {
  private readonly gushes: Gush[] = [];
  private made = 0;

  constructor(
    private readonly nodes: Nodes,
    private readonly tenants: string[],
    private readonly shape: { cookies: number; padding: number },
  ) {}

  /** Its senders ignore `Retry-After`. Gives the requests that ended meanwhile, or soon after. */
  async during(pace: Pace, action: (soFar: () => Gush[]) => Promise<unknown>): Promise<Gush[]> {
    const { senders, events, gapMs, tenant, budget = Infinity } = pace;
    const before = this.gushes.length;
    const saved = () => this.gushes.slice(before).filter(({ status }) => status === 200).length * events;
    let isOver = false;
    const running = times(senders, async () => {
      await sleep(below(gapMs));
      while (!isOver && saved() < budget) {
        await Promise.all([this.gush(tenant ?? pick(this.tenants), events), sleep(gapMs)]);
      }
    });
    try {
      await action(() => this.gushes.slice(before));
    } finally {
      isOver = true;
      await Promise.all(running);
    }
    return this.gushes.slice(before);
  }

  async record(): Promise<FirehoseRecord> {
    const logged: [number, number][] = [];
    const read = async (tenant: string) => {
      for (let after: number | undefined = 0; after !== undefined; ) {
        const page: { events: LogEntry[] } = await this.nodes.ask(
          `/v1/tenants/${tenant}/log?after=${after}&limit=5000`,
        );
        for (const entry of page.events.filter((each) => each.op === "link")) {
          logged.push([(entry as { ts: number }).ts, entry.position]);
        }
        after = page.events.at(-1)?.position;
      }
    };
    await Promise.all(this.tenants.map(read));
    return { gushes: this.gushes, logged, pauses: this.nodes.pauses };
  }

  private async gush(tenant: string, events: number): Promise<void> {
    const [node, first] = [below(this.nodes.size), this.made + 1];
    this.made += events;
    const padding = "\u00e9".repeat(this.shape.padding / 2);
    const identifiersOf = (visit: number) =>
      JSON.stringify([
        `login:p${visit >> 2}${padding}`,
        ...times(this.shape.cookies, (index) => `cookie:v${visit}-${index}${padding}`),
      ]);
    const visits = times(Math.ceil(events / 10), (index) => identifiersOf(first + index));
    const lines = times(events, (index) => `{"ts":${first + index},"identifiers":${visits[Math.floor(index / 10)]}}`);
    const url = `${this.nodes.url(node)}/v1/tenants/${tenant}/events`;
    const { status, text, headers, began, ended } = await send(url, this.nodes.key, { body: lines.join("\n") });
    const results: Result[] = status === 200 ? JSON.parse(text).results : [];
    const positions = results.map((result) => (result.status === "applied" ? result.position : undefined));
    const hasRetryAfter = "retry-after" in headers;
    this.gushes.push({ tenant, node, first, events, status, hasRetryAfter, began, ended, positions });
  }
}
