import { type Event, isEvent, type LogEntry } from "../api.js";
import { mayRetry, type Reply } from "../http.js";
import type { Verdict } from "../judge/verdict.js";
import type { Write } from "./history.js";
import type { Sender, Share } from "./mixed.js";

const EVENTS_PER_VISIT = 10;
const [PERHAPS_SAVED, NOT_SAVED] = [0, -1];

/**
 * A tenant of a crowd, whose millions of events are too many for the model. Each is a link with its number as `ts`, and is
 * sent once, so one number records its fate.
 */
export class Tally implements Sender {
  /** For each event, its position if it was acknowledged. */
  private readonly fates: number[] = [];
  private readonly oddAnswers: string[] = [];

  constructor(readonly tenant: string) {}

  nextBatch(): Event[] {
    return [linkNumbered(this.fates.push(PERHAPS_SAVED) - 1)];
  }

  delivered(_: number, { events: [event], scope }: Write, reply: Reply, share?: Share): void {
    const { status, reason, position } = share?.results[0] ?? {};
    const isRetry = status === "retry" && (reason === "overloaded" || reason === "unavailable");
    const isSaved = status === (scope === "write" ? "saved" : "applied") && position !== undefined;
    this.fates[event?.ts ?? 0] =
      position ?? (reply.status === 429 || reason === "overloaded" ? NOT_SAVED : PERHAPS_SAVED);
    if (!isSaved && !isRetry && !mayRetry(reply)) {
      this.oddAnswers.push(JSON.stringify(share) ?? reply.text);
    }
  }

  judge(log: LogEntry[], verdict: Verdict): void {
    verdict.tenant = this.tenant;
    verdict.same("explicit", "odd answers", this.oddAnswers, []);
    const positions = new Map<number, number>();
    for (const { ts, position, identifiers } of log.filter(isEvent)) {
      const wasSent = ts < this.fates.length && identifiers.join() === linkNumbered(ts).identifiers.join();
      verdict.require("explicit", wasSent, () => `nobody sent the entry at ${position}`);
      verdict.require("once", !positions.has(ts), () => `event ${ts} is in the log twice`);
      positions.set(ts, position);
      verdict.count("tallied log entries");
    }
    this.fates.forEach((fate, number) => {
      const found = positions.get(number);
      verdict.require("saved", fate <= 0 || fate === found, () => `event ${number} is at ${found}, not ${fate}`);
      verdict.require("explicit", fate !== NOT_SAVED || !found, () => `event ${number} was turned away, and saved`);
    });
  }
}

function linkNumbered(ts: number): Event {
  const visit = Math.floor(ts / EVENTS_PER_VISIT);
  return { op: "link", id: `n${ts}`, ts, identifiers: [`login:p${visit >> 2}`, `cookie:v${visit}`] };
}
