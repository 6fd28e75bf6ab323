import type { Event } from "../api.js";
import { hashed, normalise, typeOf } from "../identifiers.js";
import { type History, resultsOf } from "../record/history.js";
import { PLACEHOLDER } from "../record/traffic.js";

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

  positions(key: string): number[] {
    return (this.lines.get(key) ?? []).map(([position]) => position);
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

function nameOf({ id, identifiers }: Event): string {
  const valid = identifiers.filter((identifier) => identifier !== PLACEHOLDER);
  return JSON.stringify([id, [...new Set(valid.map(keyOf))].sort()]);
}

/** A tenant's profiles at every position, from its change feed. The model has checked that feed against the log. */
export class Past {
  /** The position of the policy entry that brought this release's rules, or 0 if the tenant began with them. */
  readonly upgradedAt: number;
  private readonly losses = new Timelines<true>();
  private readonly deliveries = new Map<string, { position: number; ts: number }[]>();
  private readonly latest = new Timelines<number>();
  private readonly owners = new Timelines<{ id: string; spelling: string } | undefined>();
  private readonly everIn = new Map<string, Set<string>>();
  private readonly versions = new Timelines<number>();
  private readonly surelySeen = new Timelines<number>();
  private readonly perhapsSeen = new Timelines<number>();
  private readonly received = new Timelines<number>();

  constructor(
    { changes, log, exchanges }: History,
    readonly isUpgraded: boolean,
  ) {
    this.upgradedAt = isUpgraded ? (log.findLast(({ op }) => op === "policy")?.position ?? 0) : 0;
    for (const { position, kind, from, to, moved, removed = [] } of changes) {
      for (const id of kind === "split" ? from : []) {
        this.losses.set(id, position, true);
      }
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
      this.latest.set("", entry.position, Math.max(entry.ts, this.latestTime(entry.position)));
      if (entry.op === "link" && entry.id) {
        this.deliveries.set(nameOf(entry), [...(this.deliveries.get(nameOf(entry)) ?? []), entry]);
      }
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

  /** The identifier's profile just before each event, up to that position, that changed its ID or split the profile. */
  formerProfiles(identifier: string, position: number): { end: number; members(): string[] }[] {
    const moves = this.owners.positions(keyOf(identifier));
    const ids = new Set(moves.map((move) => this.profileOf(identifier, move) ?? ""));
    const splits = [...ids].flatMap((id) =>
      this.losses.positions(id).filter((split) => this.profileOf(identifier, split - 1) === id),
    );
    return [...new Set([...moves.slice(1), ...splits])]
      .filter((end) => end <= position)
      .map((end) => ({ end, members: () => this.membersOf(this.profileOf(identifier, end - 1) ?? "", end - 1) }));
  }

  /** The highest time of any event up to that position. */
  latestTime(position: number): number {
    return this.latest.at("", position) ?? 0;
  }

  /** Whether a link with its ID and identifiers, but another time, lies before that position. */
  hasNewTime(link: Event, position: number): boolean {
    return (this.deliveries.get(nameOf(link)) ?? []).some((each) => each.position < position && each.ts !== link.ts);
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
