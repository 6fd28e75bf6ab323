import type { Change, EventEntry, ExpiryEntry, HeldPair, Policy } from "../api.js";
import { type Component, type Edge, Graph } from "./graph.js";
import { DAY, keyOf, kindOf, pairsOf, strongestFirst } from "./identifiers.js";
import { lift, Oblivion } from "./oblivion.js";
import { DEFAULT_POLICY } from "./policy.js";

export interface Outcome {
  status: string;
  held: HeldPair[];
  stillConnected: boolean;
  changes: Change<number>[];
  tried: Edge[];
  /** Those of `tried` whose state changed. */
  turned: Edge[];
  /** Pairs that were forgotten, or lost an end. */
  dropped: Edge[];
  /** What a link or release named in vain. */
  leftOut: string[];
}

const NO_EFFECT = { held: [], stillConnected: false, changes: [], tried: [], turned: [], dropped: [], leftOut: [] };

/** A tenant's state as a function of its log, written from the published rules with no thought for speed. */
export class Model {
  policy: Policy = DEFAULT_POLICY;
  readonly graph = new Graph();
  readonly oblivion = new Oblivion();
  /** By {@link keyOf}. */
  readonly blocked = new Set<string>();
  readonly held = new Set<Edge>();
  /** How many pairs were forgotten while they were held. */
  lapsedHolds = 0;
  private readonly addresses = new Map<string, string>();
  private readonly linkCounts = new WeakMap<Component, number>();
  private tried: Edge[] = [];
  private turned: Edge[] = [];

  apply(entry: EventEntry): Outcome {
    const spelt = strongestFirst(entry.identifiers);
    const status = entry.op === "link" ? undefined : this.oblivion.remember(entry, spelt);
    if (status) {
      return { ...NO_EFFECT, status };
    }
    const outcome = this.decide(entry, spelt);
    if (!this.oblivion.isInUse) {
      return outcome;
    }
    const named = spelt.map((identifier) => this.shown(identifier));
    const unlinked = [...this.graph.edgesAt(named, "held"), ...this.graph.edgesAt(named, "retracted")];
    return { ...outcome, dropped: [...outcome.dropped, ...this.forget(unlinked)] };
  }

  expire({ type, ts, identifiers, position }: ExpiryEntry): Outcome {
    const { horizons, seen } = this.oblivion;
    const isFurther = ts > (horizons.get(type) ?? -Infinity);
    lift(horizons, type, ts);
    const due = identifiers.filter((identifier) => (seen.get(identifier) ?? Infinity) < ts);
    const outcome = this.remove(due, position);
    return { ...outcome, dropped: [...outcome.dropped, ...this.forget(isFurther ? this.graph.allEdges() : [])] };
  }

  private decide(entry: EventEntry, spelt: string[]): Outcome {
    const { op, ts } = entry;
    if (op === "erase") {
      const named = spelt.map((identifier) => this.shown(identifier));
      const others = entry.scope === "identifier" ? [] : named.flatMap((each) => this.graph.find(each)?.members ?? []);
      const targets = [...new Set([...named, ...others])];
      this.oblivion.erase(entry, named, targets);
      return this.remove(targets, entry.position);
    }
    if (op === "unsuppress") {
      for (const identifier of spelt) {
        this.oblivion.unsuppress(identifier);
      }
      return { ...NO_EFFECT, status: "applied" };
    }
    const counted = op === "link" || op === "release" ? this.oblivion.admit(spelt, ts) : spelt;
    const leftOut = spelt.filter((identifier) => !counted.includes(identifier));
    if (counted.length === 0) {
      const hasExpired = spelt.every((identifier) => ts < this.oblivion.horizonOf(identifier));
      return { ...NO_EFFECT, status: hasExpired ? "expired" : "erased", leftOut };
    }
    return { ...this.connect(entry, counted), leftOut };
  }

  private remove(targets: string[], position: number): Outcome {
    const leaving = targets.filter((target) => this.graph.find(target));
    const before = this.withIds([...new Set(leaving.map((target) => this.graph.profileOf(target)))]);
    const dropped = (["linked", "held", "retracted"] as const).flatMap((state) => this.graph.edgesAt(targets, state));
    for (const edge of dropped) {
      this.set(edge, "retracted");
    }
    for (const { profile } of before) {
      this.graph.remove(profile, new Set(leaving), position);
    }
    const changes = this.splits(before, position);
    for (const identifier of leaving) {
      this.oblivion.seen.delete(keyOf(identifier));
      if (this.addresses.delete(keyOf(identifier))) {
        this.graph.rename(identifier, keyOf(identifier), position);
      }
    }
    this.forget(dropped);
    return { ...NO_EFFECT, status: "applied", changes, dropped };
  }

  private forget(edges: Edge[]): Edge[] {
    const lapsed = edges.filter((edge) => ["held", "retracted"].includes(edge.state) && this.oblivion.forgets(edge));
    for (const edge of lapsed) {
      this.lapsedHolds += edge.state === "held" ? 1 : 0;
      this.set(edge, "unknown");
      edge.mark = -Infinity;
    }
    return lapsed;
  }

  private withIds(profiles: Component[]): { profile: Component; ids: number[] }[] {
    return profiles.map((profile) => ({ profile, ids: [profile.id, ...this.graph.formerIds(profile)] }));
  }

  private connect(entry: EventEntry, spelt: string[]): Outcome {
    const { op, position } = entry;
    [this.tried, this.turned] = [[], []];
    const before = [...new Set(spelt.flatMap((identifier) => this.graph.find(this.shown(identifier)) ?? []))];
    for (const identifier of op === "link" || op === "release" ? spelt : []) {
      this.learn(identifier, position);
    }
    const identifiers = spelt.map((identifier) => this.shown(identifier));
    const edges = op === "block" || op === "unblock" ? [] : pairsOf(identifiers).map((pair) => this.graph.edge(pair));
    this.run({ ...entry, identifiers }, edges);
    const isSplit = op === "unlink" || op === "block";
    for (const profile of isSplit ? before : []) {
      this.graph.regroup(profile, position);
    }
    const held = edges.filter((edge) => edge.state === "held").map(({ ends, reason }) => ({ pair: ends, reason }));
    const isStale = op !== "unlink" && edges.some((edge) => edge.state !== "linked");
    const together = ({ ends: [a, b] }: Edge) => this.graph.find(a)?.members.includes(b) ?? false;
    return {
      ...NO_EFFECT,
      status: held.length > 0 ? "held" : isStale ? "stale" : "applied",
      held,
      stillConnected: op === "unlink" && edges.some(together),
      changes: isSplit ? this.splits(this.withIds(before), position) : this.joins(before, identifiers, position),
      tried: this.tried,
      turned: this.turned,
    };
  }

  /** An email is shown as its hash until a link or release has brought the address. */
  shown(identifier: string): string {
    return this.addresses.get(keyOf(identifier)) ?? keyOf(identifier);
  }

  /** Why the pair would be held if it were tried now. */
  obstacle({ ends }: Edge, isRelease = false, isConfirmed = false): string | undefined {
    const [a, b] = [this.graph.profileOf(ends[0]), this.graph.profileOf(ends[1])];
    const { max_profile_size, limits, weak_types, confirm_emails } = this.policy;
    const count = (profile: Component, type: string) => profile.types.get(type) ?? 0;
    const bothHave = (type: string) => a !== b && count(a, type) > 0 && count(b, type) > 0;
    if (ends.some((end) => this.blocked.has(keyOf(end)))) {
      return "blocked";
    }
    if (a !== b && a.members.length + b.members.length > max_profile_size) {
      return "profile_size";
    }
    if (this.linksOf(a) + (a === b ? 0 : this.linksOf(b)) + 1 > 8 * max_profile_size) {
      return "edge_limit";
    }
    if (isRelease) {
      return undefined;
    }
    if (Object.entries(limits).some(([type, most]) => bothHave(type) && count(a, type) + count(b, type) > most)) {
      return "type_limit";
    }
    const isWeak = ends.some((end) => weak_types.includes(kindOf(end)));
    if (isWeak && (bothHave("login") || bothHave("email"))) {
      return "shared";
    }
    const isSecondEmail = (end: string, other: Component) =>
      kindOf(end) === "email" && count(other, "login") > 0 && count(other, "email") > 0;
    const isInDoubt = a !== b && (isSecondEmail(ends[0], b) || isSecondEmail(ends[1], a));
    return isInDoubt && confirm_emails && !isConfirmed ? "unconfirmed" : undefined;
  }

  private learn(identifier: string, position: number): void {
    if (this.shown(identifier) !== identifier && keyOf(identifier) !== identifier) {
      this.addresses.set(keyOf(identifier), identifier);
      this.graph.rename(keyOf(identifier), identifier, position);
    }
  }

  private linksOf(profile: Component): number {
    const count = this.linkCounts.get(profile) ?? this.graph.edgesAt(profile.members, "linked").length;
    this.linkCounts.set(profile, count);
    return count;
  }

  private run({ op, ts, position, identifiers, confirmed }: EventEntry, edges: Edge[]): void {
    for (const identifier of identifiers) {
      if (op === "link" || op === "release") {
        this.graph.create(identifier, position);
      } else if (op === "unblock") {
        this.blocked.delete(keyOf(identifier));
      } else if (op === "block") {
        this.blocked.add(keyOf(identifier));
        for (const edge of this.graph.edgesAt([identifier], "linked")) {
          this.set(edge, "held", "blocked");
        }
      }
    }
    for (const edge of edges) {
      const isNewer = op === "link" && ts > edge.mark;
      const isClaimedAgain = edge.state === "held" && edge.mark < Math.floor(ts / DAY) * DAY;
      if (op === "link" || op === "unlink" || op === "release") {
        edge.mark = Math.max(edge.mark, ts);
      }
      if (op === "unlink") {
        this.set(edge, "retracted");
      } else if (op === "retry" ? edge.state === "held" : edge.state !== "linked" && (isNewer || op === "release")) {
        this.attempt(edge, op === "release", op === "link" && (confirmed === true || isClaimedAgain), position);
      }
    }
  }

  private attempt(edge: Edge, isRelease: boolean, isConfirmed: boolean, position: number): void {
    const reason = this.obstacle(edge, isRelease, isConfirmed);
    const [a, b] = [this.graph.profileOf(edge.ends[0]), this.graph.profileOf(edge.ends[1])];
    this.tried.push(edge);
    if (!reason || edge.state !== "held") {
      this.turned.push(edge);
    }
    this.set(edge, reason ? "held" : "linked", reason);
    if (!reason && a !== b) {
      this.graph.merge(a, b, position);
    }
  }

  private set(edge: Edge, state: Edge["state"], reason = ""): void {
    if (state === "linked" || edge.state === "linked") {
      for (const end of edge.ends) {
        this.linkCounts.delete(this.graph.profileOf(end));
      }
    }
    Object.assign(edge, { state, reason });
    if (state === "held") {
      this.held.add(edge);
    } else {
      this.held.delete(edge);
    }
  }

  private splits(before: { profile: Component; ids: number[] }[], position: number): Change<number>[] {
    return before.flatMap(({ profile: { id, members }, ids }) => {
      const removed = members.filter((member) => !this.graph.find(member));
      const left = members.filter((member) => this.graph.find(member));
      const now = left.map((member) => [member, this.graph.profileOf(member).id] as const);
      const to = [...new Set(now.map(([, piece]) => piece))];
      const moved = Object.fromEntries(now.filter(([, piece]) => piece !== id));
      const leads = ids.map((old) => [old, this.graph.follow(old)?.id ?? null] as const);
      const redirects = Object.fromEntries(leads.filter(([, piece]) => piece !== id));
      const kind = to.length === 0 ? "ended" : to.every((piece) => piece === id) ? "shrunk" : "split";
      return kind === "shrunk" && removed.length === 0
        ? []
        : { position, kind, from: [id], to, moved, removed, redirects };
    });
  }

  private joins(before: Component[], identifiers: string[], position: number): Change<number>[] {
    const after = [...new Set(identifiers.flatMap((identifier) => this.graph.find(identifier) ?? []))];
    return after
      .filter(({ version }) => version === position)
      .map(({ id, members }) => {
        const parts = before.filter((part) => this.graph.follow(part.id)?.id === id);
        const stayed = new Set(parts.find((part) => part.id === id)?.members);
        const moved = Object.fromEntries(members.filter((member) => !stayed.has(member)).map((m) => [m, id]));
        const kind = ["created", "grown"][parts.length] ?? "merged";
        const removed = parts.flatMap((part) => part.members.filter((member) => this.shown(member) !== member));
        return { position, kind, from: parts.map((part) => part.id), to: [id], moved, removed };
      });
  }
}
