import type { Change, EventEntry, HeldPair, Policy } from "../api.js";
import { type Component, type Edge, Graph } from "./graph.js";
import { keyOf, kindOf, pairsOf, strongestFirst } from "./identifiers.js";
import { DEFAULT_POLICY } from "./policy.js";
import { Waits } from "./waits.js";

const DAY = 86_400_000;
const FIRST_DATE = 1e11;
const EMAILS_PER_CROWD = 20;

export interface Outcome {
  status: string;
  held: HeldPair[];
  stillConnected: boolean;
  changes: Change<number>[];
  tried: Edge[];
}

/** A tenant's state as a function of its log, written from the published rules with no thought for speed. */
export class Model {
  policy: Policy = DEFAULT_POLICY;
  readonly graph = new Graph();
  /** By {@link keyOf}, each with the highest time of its blocks, or 0. */
  readonly blocked = new Map<string, number>();
  readonly held = new Set<Edge>();
  private readonly waits = new Waits(this.graph, (identifier) => this.isWeak(identifier));
  private readonly addresses = new Map<string, string>();
  private readonly remembered = new Set<string>();
  private readonly linkCounts = new WeakMap<Component, number>();
  private tried: Edge[] = [];

  apply(entry: EventEntry): Outcome {
    const { op, id, position } = entry;
    const spelt = strongestFirst(entry.identifiers);
    if (op !== "link") {
      const key = JSON.stringify([op, id, spelt.map(keyOf).sort()]);
      if (this.remembered.has(key)) {
        return { status: "duplicate", held: [], stillConnected: false, changes: [], tried: [] };
      }
      this.remembered.add(key);
    }
    this.tried = [];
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
    const staysBlocked = op === "unblock" && identifiers.some((identifier) => this.blocked.has(keyOf(identifier)));
    const isStale = staysBlocked || (op !== "unlink" && edges.some((edge) => edge.state !== "linked"));
    const together = ({ ends: [a, b] }: Edge) => this.graph.find(a)?.members.includes(b) ?? false;
    return {
      status: held.length > 0 ? "held" : isStale ? "stale" : "applied",
      held,
      stillConnected: op === "unlink" && edges.some(together),
      changes: isSplit ? this.splits(before, position) : this.joins(before, identifiers, position),
      tried: this.tried,
    };
  }

  /** An email is shown as its hash until a link or release has brought the address. */
  shown(identifier: string): string {
    return this.addresses.get(keyOf(identifier)) ?? keyOf(identifier);
  }

  /** The block or the limit that stands between a pair's profiles, whatever the pair's past. */
  limit({ ends }: Edge, op = "retry"): string | undefined {
    const [a, b] = [this.graph.profileOf(ends[0]), this.graph.profileOf(ends[1])];
    const { max_profile_size, limits } = this.policy;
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
    if (op === "release") {
      return undefined;
    }
    if (Object.entries(limits).some(([type, most]) => bothHave(type) && count(a, type) + count(b, type) > most)) {
      return "type_limit";
    }
    return ends.some((end) => this.isWeak(end)) && (bothHave("login") || bothHave("email")) ? "shared" : undefined;
  }

  /** Why the pair would be held if it were tried now. */
  obstacle(edge: Edge, op = "retry", logins: string[] = []): string | undefined {
    const { ends } = edge;
    const [a, b] = [this.graph.profileOf(ends[0]), this.graph.profileOf(ends[1])];
    const limit = this.limit(edge, op);
    if (limit || op === "release") {
      return limit;
    }
    if (a !== b && ends.some((end) => this.isWeak(end)) && this.waits.hold(edge, op)) {
      return "shared";
    }
    const isRetry = op === "retry";
    const joinsABuyer = logins.some((login) => this.joinsBlockedBuyer(edge, login));
    const isGift = kindOf(ends[0]) !== "login" && (this.isSecondEmailOfAny(edge, logins) || joinsABuyer);
    const doubtStands = isGift || (isRetry && edge.isDoubted && this.policy.confirm_emails);
    const isInDoubt = this.isSecondEmail(ends[0], ends[1]) || this.isSecondEmail(ends[1], ends[0]) || doubtStands;
    return a !== b && isInDoubt && !edge.isConfirmed && !(isRetry && edge.wasLinked) ? "unconfirmed" : undefined;
  }

  private isWeak(identifier: string): boolean {
    return this.policy.weak_types.includes(kindOf(identifier));
  }

  private isSecondEmailOfAny({ ends }: Edge, others: string[]): boolean {
    return ends.some((end) => others.some((other) => this.isSecondEmail(end, other)));
  }

  private isSecondEmail(end: string, other: string): boolean {
    const profile = this.graph.profileOf(other);
    const has = (type: string) => (profile.types.get(type) ?? 0) > 0;
    const isNew = kindOf(end) === "email" && this.graph.profileOf(end) !== profile;
    return this.policy.confirm_emails && isNew && has("login") && (has("email") || this.followsACutEmail(end, other));
  }

  private followsACutEmail(email: string, login: string): boolean {
    if (kindOf(login) !== "login" || this.blocked.has(keyOf(login))) {
      return false;
    }
    const cut = this.graph.edgesAt([login], "held").flatMap(({ ends, wasLinked }) => (wasLinked ? ends : []));
    return !cut.includes(email) && cut.some((end) => kindOf(end) === "email");
  }

  /** The held pair of a login that is blocked. */
  private heldByBlock(login: string, partner: string): Edge | undefined {
    const isBlockedLogin = kindOf(login) === "login" && this.blocked.has(keyOf(login));
    const edge = this.policy.confirm_emails && isBlockedLogin ? this.graph.edgeIfKnown(login, partner) : undefined;
    return edge?.state === "held" ? edge : undefined;
  }

  private isGiftOfBlocked(email: string, login: string): boolean {
    const edge = this.heldByBlock(login, email);
    return kindOf(email) === "email" && edge?.isDoubted === true && !edge.wasLinked;
  }

  private joinsBlockedBuyer({ ends: [a, b] }: Edge, login: string): boolean {
    const isOwn = (end: string) => {
      const edge = this.heldByBlock(login, end);
      return edge !== undefined && (edge.wasLinked === true || (kindOf(end) === "email" && !edge.isDoubted));
    };
    return (this.isGiftOfBlocked(a, login) && isOwn(b)) || (this.isGiftOfBlocked(b, login) && isOwn(a));
  }

  private comesWithAGift({ ends: [login, other], wasLinked }: Edge, named: string[]): boolean {
    const isPerson = ["login", "email"].includes(kindOf(other));
    return !isPerson && !wasLinked && named.some((email) => this.isGiftOfBlocked(email, login));
  }

  /** Whether it has emails in doubt, and with its profile's own a hub's worth. */
  private hasACrowd(identifier: string): boolean {
    const unlinked = [...this.graph.edgesAt([identifier], "held"), ...this.graph.edgesAt([identifier], "retracted")];
    const inDoubt = unlinked.filter(
      ({ ends, isDoubted }) => isDoubted && ends.some((end) => end !== identifier && kindOf(end) === "email"),
    ).length;
    return inDoubt > 0 && inDoubt + (this.graph.profileOf(identifier).types.get("email") ?? 0) >= EMAILS_PER_CROWD;
  }

  /** Whether the pair newly gives an email to a blocked login that has a held pair with one already. */
  private followsAHeldEmail({ ends: [login, other], state }: Edge): boolean {
    const isBlockedLogin = kindOf(login) === "login" && this.blocked.has(keyOf(login));
    const isNewEmail = this.policy.confirm_emails && state !== "held" && kindOf(other) === "email";
    const hasEmail = ({ ends }: Edge) => ends.some((end) => kindOf(end) === "email");
    return isBlockedLogin && isNewEmail && this.graph.edgesAt([login], "held").some(hasEmail);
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

  private run(entry: EventEntry, edges: Edge[]): void {
    const { op, ts, position, identifiers } = entry;
    for (const identifier of identifiers) {
      if (op === "link" || op === "release") {
        this.graph.create(identifier, position);
      } else if (op === "unblock" && (this.blocked.get(keyOf(identifier)) ?? 0) <= Math.max(ts, 0)) {
        this.blocked.delete(keyOf(identifier));
      } else if (op === "block") {
        if (!this.blocked.has(keyOf(identifier))) {
          this.waits.beginBlock(identifier, position);
        }
        this.blocked.set(keyOf(identifier), Math.max(ts, this.blocked.get(keyOf(identifier)) ?? 0));
        const ties = this.waits.personalTies(identifier);
        for (const edge of this.graph.edgesAt([identifier], "linked")) {
          this.set(edge, "held", "blocked");
          edge.wasLinked = true;
          edge.partedAPerson = edge.ends.some((end) => ties.has(end));
        }
      }
    }
    for (const edge of edges) {
      const isTried = edge.state !== "linked" && this.isDue(entry, edge);
      const isLaterDay = edge.state === "held" && edge.mark >= FIRST_DATE && edge.mark < Math.floor(ts / DAY) * DAY;
      const isClaimedAgain = op === "link" && isLaterDay && !identifiers.some((end) => this.hasACrowd(end));
      if (op === "link" || op === "unlink" || op === "release") {
        edge.mark = Math.max(edge.mark, ts);
      }
      if (op === "unlink") {
        const date = Math.max(ts, edge.retractionDate ?? edge.retractedAt ?? -Infinity);
        this.set(edge, "retracted");
        edge.retractionDate = ts >= FIRST_DATE ? date : edge.mark;
      } else if (isTried) {
        edge.isConfirmed ||= op === "release" || (op === "link" && (entry.confirmed === true || isClaimedAgain));
        this.attempt(edge, entry);
      }
    }
  }

  private isDue({ op, ts, confirmed }: EventEntry, edge: Edge): boolean {
    const retractedAt = edge.retractedAt ?? -Infinity;
    const awaitsConfirmation = edge.state === "held" && !edge.isConfirmed && !edge.wasLinked;
    if (op === "link") {
      return ts > edge.mark || (confirmed === true && awaitsConfirmation && ts > retractedAt);
    }
    return op === "release" ? ts >= (edge.retractionDate ?? retractedAt) : op === "retry" && edge.state === "held";
  }

  private attempt(edge: Edge, { op, position, identifiers }: EventEntry): void {
    const named = op === "link" ? identifiers : [];
    const logins = named.filter((identifier) => kindOf(identifier) === "login");
    const obstacle = this.obstacle(edge, op, logins);
    const [a, b] = [this.graph.profileOf(edge.ends[0]), this.graph.profileOf(edge.ends[1])];
    const reason = obstacle === "shared" && op === "retry" && this.waits.bringsBackAPiece(edge) ? undefined : obstacle;
    const strong = named.filter((identifier) => !this.isWeak(identifier));
    const mayBeAGift =
      this.isSecondEmailOfAny(edge, strong) || this.followsAHeldEmail(edge) || this.comesWithAGift(edge, named);
    const wasDoubted = edge.state === "held" && edge.isDoubted === true;
    edge.isDoubted = !edge.isConfirmed && (wasDoubted || mayBeAGift || reason === "unconfirmed");
    edge.reserves = this.reserves(edge, reason);
    this.tried.push(edge);
    this.set(edge, reason ? "held" : "linked", reason);
    if (!edge.isConfirmed) {
      delete edge.retractionDate;
    }
    if (!reason && a !== b) {
      this.graph.merge(a, b, position);
    }
  }

  /** Only a first try can reserve, and the reservation lasts while nothing but a block or a wait holds the pair. */
  private reserves(edge: Edge, reason: string | undefined): boolean {
    if (reason !== "blocked" && (reason !== "shared" || this.limit(edge))) {
      return false;
    }
    if (edge.state === "held" || edge.isDoubted) {
      return edge.reserves === true;
    }
    const [a, b] = edge.ends;
    const isGiven = (by: string, given: string) =>
      !this.blocked.has(keyOf(given)) && this.waits.isGivenByACustomer(by, given);
    return reason === "blocked" ? isGiven(a, b) || isGiven(b, a) : this.waits.isFirstClaim(edge);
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
      const isRetracted = state === "retracted";
      edge.partedAPerson = false;
      edge.reserves = false;
      Object.assign(edge, { isConfirmed: false, wasLinked: false, isDoubted: isRetracted && edge.isDoubted });
      edge.retractedAt = isRetracted ? edge.mark : -Infinity;
      this.held.delete(edge);
    }
  }

  private splits(before: Component[], position: number): Change<number>[] {
    return before.flatMap(({ id, members }) => {
      const now = members.map((member) => [member, this.graph.profileOf(member).id] as const);
      const to = [...new Set(now.map(([, piece]) => piece))];
      const moved = Object.fromEntries(now.filter(([, piece]) => piece !== id));
      return to.length > 1 ? { position, kind: "split", from: [id], to, moved } : [];
    });
  }

  private joins(before: Component[], identifiers: string[], position: number): Change<number>[] {
    const after = [...new Set(identifiers.flatMap((identifier) => this.graph.find(identifier) ?? []))];
    return after
      .filter(({ version }) => version === position)
      .map(({ id, members }) => {
        const parts = before.filter((part) => this.graph.follow(part.id).id === id);
        const stayed = new Set(parts.find((part) => part.id === id)?.members);
        const moved = Object.fromEntries(members.filter((member) => !stayed.has(member)).map((m) => [m, id]));
        const kind = ["created", "grown"][parts.length] ?? "merged";
        const removed = parts.flatMap((part) => part.members.filter((member) => this.shown(member) !== member));
        return { position, kind, from: parts.map((part) => part.id), to: [id], moved, removed };
      });
  }
}
