import { kindOf, type Pair } from "./identifiers.js";

/** Whether it can own a profile only for want of anything else. */
function isMinor(identifier: string): boolean {
  return ["phone", "device", "cookie"].includes(kindOf(identifier));
}

export interface Edge {
  ends: Pair;
  state: "unknown" | "linked" | "held" | "retracted";
  mark: number;
  reason: string;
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
  private readonly formerIdsByOwner = new Map<string, number[]>();
  private nextId = 1;
  private births = 0;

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

  /** Nothing, if the ID is gone. */
  follow(id: number): Component | undefined {
    return this.profiles.get(id) ?? this.find(this.lastOwners.get(id) ?? "");
  }

  formerIds({ members }: Component): number[] {
    return members.flatMap((member) => this.formerIdsByOwner.get(member) ?? []);
  }

  allEdges(): Edge[] {
    return [...this.edges.values()].flatMap((edges) => [...edges.values()]);
  }

  edge([a, b]: Pair): Edge {
    const edge = this.edges.get(a)?.get(b) ?? { ends: [a, b], state: "unknown", mark: -Infinity, reason: "" };
    this.edges.set(a, (this.edges.get(a) ?? new Map()).set(b, edge));
    this.edges.set(b, (this.edges.get(b) ?? new Map()).set(a, edge));
    return edge;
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
      this.ages.set(identifier, this.births++);
      this.put({ id: this.nextId++, bornAt: position, version: position, members: [identifier] });
    }
  }

  /** Gives an email that was known by its hash, if at all, its address; or one that was removed its hash. */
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
      for (const id of this.takeFormerIds(hash)) {
        this.retire(id, address);
      }
    }
  }

  merge(a: Component, b: Component, position: number): void {
    const isNew = (profile: Component) => Number(profile.bornAt === position);
    const order = isNew(a) - isNew(b) || this.compareOwners(this.owner(a), this.owner(b));
    const [survivor, other] = order < 0 ? [a, b] : [b, a];
    if (!isNew(other)) {
      this.retire(other.id, this.owner(other));
    }
    this.profiles.delete(other.id);
    this.put({ ...survivor, version: position, members: [...a.members, ...b.members] });
  }

  /** Splits a profile that has lost links, if it has come apart. */
  regroup(profile: Component, position: number): void {
    const kept = this.distancesFrom(this.owner(profile));
    if (kept.size < profile.members.length) {
      this.put({ ...profile, version: position, members: [...kept.keys()] });
      this.foundPieces(profile, position);
    }
  }

  /** The pairs of those that leave must have been retracted. */
  remove(profile: Component, leaving: ReadonlySet<string>, position: number): void {
    const owner = this.owner(profile);
    const members = profile.members.filter((member) => !leaving.has(member));
    const heir = members.length > 0 ? this.owner({ ...profile, members }) : undefined;
    for (const member of profile.members.filter((each) => leaving.has(each))) {
      this.ages.delete(member);
      this.profileByMember.delete(member);
      this.takeFormerIds(member);
    }
    this.profiles.delete(profile.id);
    if (heir !== undefined && (isMinor(owner) || !isMinor(heir))) {
      this.put({ ...profile, version: position, members: [...this.distancesFrom(heir).keys()] });
    }
    this.foundPieces(profile, position);
  }

  private foundPieces(old: Component, position: number): void {
    for (const member of old.members) {
      if (this.find(member) === old) {
        const members = [...this.distancesFrom(member).keys()];
        this.put({ id: this.nextId++, bornAt: position, version: position, members });
      }
    }
  }

  private retire(id: number, owner: string): void {
    this.lastOwners.set(id, owner);
    this.formerIdsByOwner.set(owner, [...(this.formerIdsByOwner.get(owner) ?? []), id]);
  }

  private takeFormerIds(owner: string): number[] {
    const ids = this.formerIdsByOwner.get(owner) ?? [];
    this.formerIdsByOwner.delete(owner);
    for (const id of ids) {
      this.lastOwners.delete(id);
    }
    return ids;
  }

  private owner(profile: Component): string {
    return profile.members.reduce((best, member) => (this.compareOwners(member, best) < 0 ? member : best));
  }

  private compareOwners(a: string, b: string): number {
    return Number(isMinor(a)) - Number(isMinor(b)) || (this.ages.get(a) ?? 0) - (this.ages.get(b) ?? 0);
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
