import type { EventEntry, LogEntry } from "../api.js";
import type { Edge } from "../model/graph.js";
import { keyOf, kindOf } from "../model/identifiers.js";
import type { Model, Outcome } from "../model/model.js";
import type { Verdict } from "./verdict.js";

const HUB_PARTNERS = 20;
/** With more, an identifier's held partners may outgrow the list by which repair finds its cut pairs. */
const PARTNERS_LISTED_MIN = 100;
/** Nor can it ask for its pairs with more identifiers than this whose blocks were lifted. */
const LIFTED_LISTED_MAX = 256;
const RETRY_ID_PREFIX = "auto-retry-";

/** The position at which the search for an automatic retry read the tenant. */
const searchedAt = ({ id }: EventEntry) => Number(id.slice(RETRY_ID_PREFIX.length));

export function isAutomatic(entry: EventEntry): boolean {
  return entry.id.startsWith("auto-");
}

/**
 * Automatic repair must block every hub and nothing else, and retry what a split has freed, but nothing that a rejoin
 * could claim. Whether a person's many partners came fast is left to the statements. Identifiers are kept by
 * {@link keyOf}.
 */
export class RepairJudge {
  private readonly partners = new Map<string, Set<string>>();
  private readonly hubs = new Set<string>();
  private readonly awaitingBlock = new Set<string>();
  private readonly awaitingRetry = new Set<Edge>();
  private readonly pardoned = new Set<string>();
  private readonly everBlocked = new Set<string>();
  /** The last is the next whose search begins. */
  private readonly comingRetries: EventEntry[];

  constructor(
    private readonly model: Model,
    private readonly verdict: Verdict,
    log: LogEntry[],
  ) {
    this.comingRetries = log
      .filter((entry): entry is EventEntry => entry.op === "retry" && entry.id.startsWith(RETRY_ID_PREFIX))
      .sort((a, b) => searchedAt(b) - searchedAt(a));
  }

  /** A tenant is still during a search, so its retries are judged by the state at that position. */
  before({ position }: LogEntry): void {
    const searchIsAhead = (retry: EventEntry) => searchedAt(retry) >= position;
    for (let retry = this.comingRetries.at(-1); retry && !searchIsAhead(retry); retry = this.comingRetries.at(-1)) {
      this.comingRetries.pop();
      const kept = retry.identifiers.filter((end) => this.isKeptForRejoin(this.model.shown(end)));
      this.verdict.same("repair", `ends that the retry at ${retry.position} took from a rejoin`, kept, []);
    }
  }

  after(entry: EventEntry, outcome: Outcome): void {
    if (isAutomatic(entry)) {
      this.judgeAutomatic(entry);
    }
    const isLifted = (identifier: string) => !this.model.blocked.has(keyOf(identifier));
    for (const identifier of entry.op === "unblock" ? entry.identifiers.filter(isLifted) : []) {
      this.pardoned.add(keyOf(identifier));
    }
    for (const identifier of entry.op === "block" ? entry.identifiers : []) {
      this.everBlocked.add(keyOf(identifier));
    }
    for (const { ends } of outcome.tried) {
      this.meet(keyOf(ends[0]), keyOf(ends[1]));
      this.meet(keyOf(ends[1]), keyOf(ends[0]));
    }
    const pieces = outcome.changes.flatMap(({ kind, to }) => (kind === "split" ? to : []));
    const members = pieces.flatMap((id) => this.model.graph.follow(id).members);
    for (const edge of this.model.graph.edgesAt(members, "held")) {
      this.awaitingRetry.add(edge);
    }
    this.dropWhatIsNoLongerDue();
  }

  dropWhatIsNoLongerDue(): void {
    for (const edge of this.awaitingRetry) {
      if (
        edge.state !== "held" ||
        edge.reason === "blocked" ||
        this.awaitsConfirmation(edge) ||
        edge.ends.some((end) => this.isKeptForRejoin(end) || this.mayHideACutPair(keyOf(end))) ||
        this.model.obstacle(edge)
      ) {
        this.awaitingRetry.delete(edge);
      }
    }
    for (const hub of this.awaitingBlock) {
      if (this.model.blocked.has(hub) || this.pardoned.has(hub) || !this.isHub(hub)) {
        this.awaitingBlock.delete(hub);
      }
    }
  }

  finish(): void {
    const pairs = [...this.awaitingRetry].map(({ ends }) => ends);
    this.verdict.same("repair", "hubs that were never blocked", [...this.awaitingBlock], []);
    this.verdict.same("repair", "pairs that a split freed and nothing retried", pairs, []);
  }

  private awaitsConfirmation({ reason, isDoubted }: Edge): boolean {
    return reason === "unconfirmed" || (isDoubted === true && this.model.policy.confirm_emails);
  }

  /** Whether a pair that a lifted block had cut from it is within the limits, unless it is that pair's person. */
  private isKeptForRejoin(end: string): boolean {
    const isPerson = kindOf(end) === "login" || kindOf(end) === "email";
    return this.model.graph
      .edgesAt([end], "held")
      .filter((cut) => cut.wasLinked && cut.reason === "blocked" && !this.model.limit(cut))
      .some(({ ends: [, weaker] }) => !isPerson || kindOf(weaker) === kindOf(end));
  }

  private mayHideACutPair(end: string): boolean {
    if ((this.partners.get(end)?.size ?? 0) <= PARTNERS_LISTED_MIN) {
      return false;
    }
    const lifted = [...this.everBlocked].filter((identifier) => !this.model.blocked.has(identifier));
    return lifted.includes(end) || lifted.length > LIFTED_LISTED_MAX;
  }

  private judgeAutomatic({ op, identifiers, position }: EventEntry): void {
    this.verdict.count(`automatic ${op}`);
    this.verdict.require("repair", op === "block" || op === "retry", () => `an automatic ${op} at ${position}`);
    for (const identifier of op === "block" ? identifiers.map(keyOf) : []) {
      const blocked = `${identifier} was blocked at ${position}`;
      this.verdict.require("repair", this.hubs.has(identifier), () => `${blocked}, but is no hub`);
      this.verdict.require("repair", !this.pardoned.has(identifier), () => `${blocked}, after an unblock`);
    }
  }

  private meet(identifier: string, partner: string): void {
    const partners = this.partners.get(identifier) ?? new Set();
    const isNew = !partners.has(partner);
    this.partners.set(identifier, partners.add(partner));
    if (this.isHub(identifier)) {
      this.hubs.add(identifier);
      const isPersonal =
        kindOf(identifier) === "email" || this.model.graph.profileOf(this.model.shown(identifier)).types.has("login");
      const hasManyPartners = partners.size > this.model.policy.max_profile_size;
      if (isNew && ((hasManyPartners && !isPersonal) || this.knowsManyPeople([...partners], kindOf(partner)))) {
        this.awaitingBlock.add(identifier);
      }
    }
  }

  private isHub(identifier: string): boolean {
    const partners = [...(this.partners.get(identifier) ?? [])];
    const knowsMany = ["login", "email"].some((kind) => this.knowsManyPeople(partners, kind));
    return knowsMany || partners.length > this.model.policy.max_profile_size;
  }

  private knowsManyPeople(partners: string[], kind: string): boolean {
    const isPerson = kind === "login" || kind === "email";
    return isPerson && partners.filter((each) => kindOf(each) === kind).length >= HUB_PARTNERS;
  }
}
