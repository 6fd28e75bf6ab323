import type { Event, LogEntry } from "../api.js";
import { mayRetry, type Reply } from "../http.js";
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
  readonly oddAnswers: string[] = [];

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

  /** Its part of the record. */
  *lines(log: LogEntry[]): Iterable<object> {
    yield { tenant: this.tenant };
    for (const [number, fate] of this.fates.entries()) {
      yield { sent: linkNumbered(number), fate };
    }
    yield* log.map((entry) => ({ log: entry }));
    yield { end: true };
  }
}

function linkNumbered(ts: number): Event {
  const visit = Math.floor(ts / EVENTS_PER_VISIT);
  return { op: "link", id: `n${ts}`, ts, identifiers: [`login:p${visit >> 2}`, `cookie:v${visit}`] };
}
