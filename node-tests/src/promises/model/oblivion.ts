import type { EventEntry } from "../api.js";
import type { Edge } from "./graph.js";
import { isPersonal, keyOf, kindOf, pairsOf } from "./identifiers.js";

/** What a tenant keeps so that nothing it has forgotten comes back. Identifiers are kept by {@link keyOf}. */
export class Oblivion {
  readonly horizons = new Map<string, number>();
  readonly seen = new Map<string, number>();
  private readonly floors = new Map<string, number>();
  private readonly suppressed = new Set<string>();
  private readonly eventTimes = new Map<string, number>();

  get isInUse(): boolean {
    return this.floors.size + this.horizons.size > 0;
  }

  horizonOf(...identifiers: string[]): number {
    return Math.max(...identifiers.map((identifier) => this.horizons.get(kindOf(identifier)) ?? -Infinity));
  }

  floorOf(identifier: string): number {
    const floor = this.floors.get(keyOf(identifier)) ?? -Infinity;
    return floor >= this.horizonOf(identifier) || this.suppressed.has(keyOf(identifier)) ? floor : -Infinity;
  }

  wasErased(identifier: string): boolean {
    return this.floors.has(keyOf(identifier));
  }

  /** Notes an event that is not a link, and gives its status if it is to do nothing. */
  remember({ op, id, ts, received }: EventEntry, identifiers: string[]): string | undefined {
    const key = JSON.stringify([op, id, identifiers.map(keyOf).sort()]);
    const time = ["unlink", "release", "retry"].includes(op) && !received ? ts : Infinity;
    const hasLapsed = (at: number) =>
      at < Infinity && pairsOf(identifiers).every((pair) => at < this.horizonOf(...pair));
    const earlier = this.eventTimes.get(key);
    const isKnown = earlier !== undefined && !hasLapsed(earlier);
    if (!isKnown && hasLapsed(time)) {
      return "expired";
    }
    lift(this.eventTimes, key, time);
    return isKnown ? "duplicate" : undefined;
  }

  /** The identifiers that count in a link or release. */
  admit(identifiers: string[], ts: number): string[] {
    const buried = identifiers.filter((identifier) => ts <= this.floorOf(identifier));
    if (buried.some(isPersonal)) {
      return [];
    }
    const fresh = identifiers.filter((identifier) => !buried.includes(identifier) && ts >= this.horizonOf(identifier));
    const suppressed = fresh.filter((identifier) => this.suppressed.has(keyOf(identifier)));
    const people = suppressed.filter(isPersonal);
    for (const identifier of people.length > 0 ? people : suppressed) {
      lift(this.floors, keyOf(identifier), ts);
    }
    const counted = people.length > 0 ? [] : fresh.filter((identifier) => !suppressed.includes(identifier));
    for (const identifier of counted) {
      lift(this.seen, keyOf(identifier), ts);
    }
    return counted;
  }

  erase({ ts, suppress }: EventEntry, named: string[], targets: string[]): void {
    for (const key of targets.map(keyOf)) {
      lift(this.floors, key, Math.max(ts, this.seen.get(key) ?? ts));
    }
    for (const identifier of suppress ? [...named, ...targets.filter(isPersonal)] : []) {
      this.suppressed.add(keyOf(identifier));
    }
  }

  unsuppress(identifier: string): void {
    this.suppressed.delete(keyOf(identifier));
  }

  /** For a pair that is not linked. */
  forgets({ ends, mark }: Edge): boolean {
    return mark < this.horizonOf(...ends) || ends.some((end) => mark <= this.floorOf(end));
  }
}

export function lift(table: Map<string, number>, key: string, value: number): void {
  table.set(key, Math.max(table.get(key) ?? value, value));
}
