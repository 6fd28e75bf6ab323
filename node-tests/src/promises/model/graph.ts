import { kindOf, type Pair } from "./identifiers.js";

const NEVER_PREFERRED_OWNERS = ["phone", "device", "cookie"];

export interface Edge {
  ends: Pair;
  state: "unknown" | "linked" | "held" | "retracted";
  mark: number;
  reason: string;
  /** The mark as of the last retraction, unless it has been linked since. */
  retractedAt?: number;
  /** While it is held. */
  isConfirmed?: boolean;
  wasLinked?: boolean;
  /** Whether that cut took a person's login or email from her. */
  partedAPerson?: boolean;
  /** Whether only a block has kept it from linking, so that its ends are reserved for each other. */
  reserves?: boolean;
  /** What a release must outrank, until the pair is linked or held unconfirmed. */
  retractionDate?: number;
  /** While it is held, and after a retraction. */
  isDoubted?: boolean;
}

export interface Component {
  id: number;
  bornAt: number;
  version: number;
  members: string[];
  types: Map<string, number>;
}

/** Identifiers, pairs and profiles with their IDs. A profile is rebuilt whole whenever its members change. */
export class Graph {
  readonly profiles = new Map<number, Component>();
  private readonly profileByMember = new Map<string, Component>();
  private readonly ages = new Map<string, number>();
  private readonly edges = new Map<string, Map<string, Edge>>();
  private readonly lastOwners = new Map<number, string>();
  private nextId = 1;

  get identifierCount(): number {
    return this.ages.size;
  }

  find(identifier: string): Component | undefined {
    return this.profileByMember.get(identifier);
  }

  profileOf(identifier: string): Component {
    const profile = this.find(identifier);
    if (!profile) {
      throw new Error(`the model has no ${identifier}`);
    }
    return profile;
  }

  follow(id: number): Component {
    return this.profiles.get(id) ?? this.profileOf(this.lastOwners.get(id) ?? "");
  }

  edge([a, b]: Pair): Edge {
    const edge = this.edges.get(a)?.get(b) ?? { ends: [a, b], state: "unknown", mark: -Infinity, reason: "" };
    this.edges.set(a, (this.edges.get(a) ?? new Map()).set(b, edge));
    this.edges.set(b, (this.edges.get(b) ?? new Map()).set(a, edge));
    return edge;
  }

  edgeIfKnown(a: string, b: string): Edge | undefined {
    return this.edges.get(a)?.get(b);
  }

  edgesAt(identifiers: readonly string[], state: Edge["state"]): Edge[] {
    const found = new Set<Edge>();
    for (const identifier of identifiers) {
      for (const edge of this.edges.get(identifier)?.values() ?? []) {
        if (edge.state === state) {
          found.add(edge);
        }
      }
    }
    return [...found];
  }

  neighbours(identifier: string): string[] {
    return this.edgesAt([identifier], "linked").map(({ ends: [a, b] }) => (a === identifier ? b : a));
  }

  /** The number of links to everything that the identifier is connected to. */
  distancesFrom(start: string): Map<string, number> {
    const distances = new Map([[start, 0]]);
    for (const [identifier, distance] of distances) {
      for (const next of this.neighbours(identifier)) {
        distances.set(next, distances.get(next) ?? distance + 1);
      }
    }
    return distances;
  }

  create(identifier: string, position: number): void {
    if (!this.ages.has(identifier)) {
      this.ages.set(identifier, this.ages.size);
      this.put({ id: this.nextId++, bornAt: position, version: position, members: [identifier] });
    }
  }

  /** Gives an email that was known by its hash, if at all, its address. */
  rename(hash: string, address: string, position: number): void {
    const renamed = (identifier: string) => (identifier === hash ? address : identifier);
    const edges = this.edges.get(hash) ?? new Map<string, Edge>();
    this.edges.delete(hash);
    this.edges.set(address, edges);
    for (const [other, edge] of edges) {
      edge.ends = [renamed(edge.ends[0]), renamed(edge.ends[1])];
      this.edges.get(other)?.set(address, edge).delete(hash);
    }
    const profile = this.find(hash);
    if (profile) {
      this.ages.set(address, this.ages.get(hash) ?? 0).delete(hash);
      this.profileByMember.delete(hash);
      this.put({ ...profile, version: position, members: profile.members.map(renamed) });
      for (const [id, owner] of this.lastOwners) {
        this.lastOwners.set(id, renamed(owner));
      }
    }
  }

  merge(a: Component, b: Component, position: number): void {
    const isNew = (profile: Component) => Number(profile.bornAt === position);
    const order = isNew(a) - isNew(b) || this.compareOwners(this.owner(a), this.owner(b));
    const [survivor, other] = order < 0 ? [a, b] : [b, a];
    this.lastOwners.set(other.id, this.owner(other));
    this.profiles.delete(other.id);
    this.put({ ...survivor, version: position, members: [...a.members, ...b.members] });
  }

  /** Splits a profile that has lost links, if it has come apart. */
  regroup(profile: Component, position: number): void {
    const kept = this.distancesFrom(this.owner(profile));
    if (kept.size < profile.members.length) {
      this.put({ ...profile, version: position, members: [...kept.keys()] });
      for (const member of profile.members) {
        if (this.find(member) === profile) {
          const members = [...this.distancesFrom(member).keys()];
          this.put({ id: this.nextId++, bornAt: position, version: position, members });
        }
      }
    }
  }

  private owner(profile: Component): string {
    return profile.members.reduce((best, member) => (this.compareOwners(member, best) < 0 ? member : best));
  }

  private compareOwners(a: string, b: string): number {
    const weakness = (identifier: string) => Number(NEVER_PREFERRED_OWNERS.includes(kindOf(identifier)));
    return weakness(a) - weakness(b) || (this.ages.get(a) ?? 0) - (this.ages.get(b) ?? 0);
  }

  private put(fields: Omit<Component, "types">): void {
    const profile = { ...fields, types: new Map<string, number>() };
    this.profiles.set(profile.id, profile);
    for (const member of profile.members) {
      this.profileByMember.set(member, profile);
      profile.types.set(kindOf(member), (profile.types.get(kindOf(member)) ?? 0) + 1);
    }
  }
}
