import { setTimeout as sleep } from "node:timers/promises";
import type { Result } from "../api.js";
import { mayRetry, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below } from "../random.js";

const GATHER_MS = 15;

export interface Saved extends Result {
  position: number;
  /** If so, an earlier attempt may be in the log too, before or after this one. */
  wasResent: boolean;
}

interface Waiting {
  line: object;
  answer: (result: Result | undefined) => void;
}

/** Gathers single events into requests that name every tenant, without waiting for earlier answers. */
export class Collector {
  private waiting: Waiting[] = [];
  private hasGivenUp = false;

  constructor(
    private readonly nodes: Nodes,
    private readonly tenants: string[],
  ) {}

  /** Sends the event until it has a result. One that is refused without a position gets 0. */
  async save(tenant: string, event: object): Promise<Saved> {
    for (let wasResent = false; !this.hasGivenUp; wasResent = true) {
      const result = await new Promise<Result | undefined>((answer) => {
        if (this.waiting.push({ line: { tenant, ...event }, answer }) === 1) {
          setTimeout(() => this.post(), GATHER_MS);
        }
      });
      if (result && result.status !== "retry") {
        return { position: 0, ...result, wasResent };
      }
      await sleep(50);
    }
    return { status: "retry", position: 0, wasResent: true };
  }

  /** Events that have no result yet get the position 0, and so do all later ones. */
  giveUp(): void {
    this.hasGivenUp = true;
  }

  private async post(): Promise<void> {
    const batch = this.waiting.splice(0);
    const padding = this.tenants.map((tenant) => ({ tenant, ts: 1, identifiers: ["login:pad", "cookie:pad"] }));
    const body = [...batch.map(({ line }) => line), ...padding].map((line) => JSON.stringify(line)).join("\n");
    const url = `${this.nodes.url(below(this.nodes.size))}/v1/events?timeout=1000`;
    // A paused node must not stop the load.
    const reply = await Promise.race([send(url, this.nodes.key, { body }), sleep(1500)]);
    if (reply && reply.status !== 200 && !mayRetry(reply)) {
      throw new Error(`a collector's request got ${reply.text}`);
    }
    const results: Result[] = reply?.status === 200 ? JSON.parse(reply.text).results : [];
    batch.forEach(({ answer }, index) => {
      answer(results[index]);
    });
  }
}
