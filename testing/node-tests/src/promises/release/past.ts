import type { Change, Event, Op } from "../api.js";
import { hashed, normalise, typeOf } from "../identifiers.js";
import { times } from "../random.js";
import { type History, resultsOf } from "../record/history.js";
import { ALIAS } from "./regulars.js";

/** Values that each hold from a position on. */
class Timelines<Value> {
  private readonly lines = new Map<string, [number, Value][]>();

  set(key: string, position: number, value: Value): void {
    const line = this.lines.get(key) ?? [];
    this.lines.set(key, line);
    line.push([position, value]);
  }

  at(key: string, position: number): Value | undefined {
    const line = this.lines.get(key) ?? [];
    let [low, high] = [0, line.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      [low, high] = (line[middle]?.[0] ?? 0) <= position ? [middle + 1, high] : [low, middle];
    }
    return line[low - 1]?.[1];
  }

  keys(): string[] {
    return [...this.lines.keys()];
  }
}

/** An address and its hash are one identifier. */
export function keyOf(identifier: string): string {
  const stored = normalise(identifier);
  return typeOf(stored) === "email" ? hashed(stored) : stored;
}

/** A tenant's profiles at every position, from its change feed. The model has checked that feed against the log. */
export class Past {
  private readonly splits: Change[];
  private readonly events: { position: number; op: Op; ts: number; keys: string[] }[];
  private readonly owners = new Timelines<{ id: string; spelling: string } | undefined>();
  private readonly everIn = new Map<string, Set<string>>();
  private readonly versions = new Timelines<number>();
  private readonly surelySeen = new Timelines<number>();
  private readonly perhapsSeen = new Timelines<number>();
  private readonly received = new Timelines<number>();

  constructor({ changes, log, exchanges }: History) {
    for (const { position, to, moved, removed = [] } of changes) {
      for (const identifier of removed) {
        this.owners.set(keyOf(identifier), position, undefined);
      }
      for (const [spelling, id] of Object.entries(moved)) {
        this.owners.set(keyOf(spelling), position, { id, spelling });
        this.everIn.set(id, (this.everIn.get(id) ?? new Set<string>()).add(keyOf(spelling)));
      }
      for (const id of to) {
        this.versions.set(id, position, position);
      }
    }
    this.splits = changes.filter(({ kind }) => kind === "split");
    this.events = log.flatMap((entry) =>
      entry.op === "policy"
        ? []
        : [{ position: entry.position, op: entry.op, ts: entry.ts, keys: entry.identifiers.map(keyOf) }],
    );
    // A repair has no time of receipt, and comes after the entry before it.
    let last = 0;
    const receipts = log.map(({ position, received_at: time }) => {
      last = time ?? last;
      return { position, time: last - performance.timeOrigin };
    });
    let highest = 0;
    for (const { position, time } of receipts.sort((a, b) => a.time - b.time)) {
      highest = Math.max(highest, position);
      this.received.set("", time, highest);
    }
    const results = exchanges.flatMap(resultsOf);
    const applied = new Set(results.filter(({ status }) => status === "applied").map(({ position }) => position));
    for (const entry of log.filter((each) => each.op !== "policy")) {
      const isSighting = entry.op === "link" && applied.has(entry.position);
      for (const key of entry.identifiers.map(keyOf)) {
        for (const seen of isSighting ? [this.surelySeen, this.perhapsSeen] : [this.perhapsSeen]) {
          seen.set(key, entry.position, Math.max(entry.ts, seen.at(key, entry.position) ?? 0));
        }
      }
    }
  }

  profileOf(identifier: string, position: number): string | undefined {
    return this.owners.at(keyOf(identifier), position)?.id;
  }

  versionOf(id: string, position: number): number | undefined {
    return this.versions.at(id, position);
  }

  membersOf(id: string, position: number): string[] {
    return this.owned([...(this.everIn.get(id) ?? [])], position).flatMap((owner) =>
      owner.id === id ? [owner.spelling] : [],
    );
  }

  everybody(position: number): { id: string; spelling: string }[] {
    return this.owned(this.owners.keys(), position);
  }

  /** Whether in that stretch of the log its ID changed, and a profile that it was in split. */
  mayHavePassedOn(identifier: string, after: number, until: number): boolean {
    const ids = new Set(times(until - after + 1, (step) => this.profileOf(identifier, after + step)));
    const isItsOwn = ({ position, from }: Change) =>
      position > after && position <= until && from.some((id) => ids.has(id));
    return ids.size > 1 && this.splits.some(isItsOwn);
  }

  /**
   * Whether a pair of the link can be stale. That takes an unlink, or an alias's second pair, which keeps only its mark. Either
   * mark is the time of an earlier event, and stops no newer link.
   */
  mayBeStale(link: Event, before: number): boolean {
    const named = new Set(link.identifiers.map(keyOf));
    const earlier = this.events.flatMap(({ position, op, ts, keys }) => {
      const shared = position < before ? keys.filter((key) => named.has(key)) : [];
      const [hasPair, hasAlias] = [shared.length > 1, shared.some((key) => typeOf(key) === ALIAS)];
      return hasPair || hasAlias ? [{ op, isAliasPair: hasPair && hasAlias, isAsNew: ts >= (link.ts ?? 0) }] : [];
    });
    return earlier.some(({ op }) => op === "unlink")
      ? earlier.some(({ isAsNew }) => isAsNew)
      : earlier.some(({ op, isAliasPair, isAsNew }) => op === "link" && isAliasPair && isAsNew);
  }

  /** The highest position whose event had been received by that time. */
  receivedBy(time: number): number {
    return this.received.at("", time) ?? 0;
  }

  /** The manual does not say whether a held or stale link is a sighting, so these are bounds. */
  lastSeen(identifier: string, position: number): { least: number; most: number } {
    const key = keyOf(identifier);
    return { least: this.surelySeen.at(key, position) ?? 0, most: this.perhapsSeen.at(key, position) ?? 0 };
  }

  private owned(keys: string[], position: number): { id: string; spelling: string }[] {
    return keys.flatMap((key) => this.owners.at(key, position) ?? []);
  }
}
