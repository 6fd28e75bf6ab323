import type { EventEntry, ExpiryEntry } from "../api.js";
import type { Edge } from "../model/graph.js";
import { keyOf, kindOf } from "../model/identifiers.js";
import type { Model, Outcome } from "../model/model.js";
import type { Verdict } from "./verdict.js";

const HUB_PARTNERS = 20;

export function isAutomatic(entry: EventEntry): boolean {
  return entry.id.startsWith("auto-");
}

/**
 * Automatic repair must block every hub and nothing else, and retry what a split has freed. Whether a person's many
 * partners came fast is left to the statements. Identifiers are kept by {@link keyOf}.
 */
export class RepairJudge {
  private readonly partners = new Map<string, Set<string>>();
  /** Without those that were removed or forgotten, which may count but need not. */
  private readonly lastingPartners = new Map<string, Set<string>>();
  private readonly hubs = new Set<string>();
  private readonly awaitingBlock = new Set<string>();
  private readonly awaitingRetry = new Set<Edge>();
  private readonly pardoned = new Set<string>();

  constructor(
    private readonly model: Model,
    private readonly verdict: Verdict,
  ) {}

  after(entry: EventEntry | ExpiryEntry, outcome: Outcome): void {
    if (entry.op !== "expire" && isAutomatic(entry)) {
      this.judgeAutomatic(entry);
    }
    for (const identifier of entry.op === "unblock" ? entry.identifiers : []) {
      this.pardoned.add(keyOf(identifier));
    }
    for (const { ends } of outcome.tried) {
      this.meet(keyOf(ends[0]), keyOf(ends[1]));
      this.meet(keyOf(ends[1]), keyOf(ends[0]));
    }
    for (const { ends } of outcome.dropped) {
      this.lastingPartners.get(keyOf(ends[0]))?.delete(keyOf(ends[1]));
      this.lastingPartners.get(keyOf(ends[1]))?.delete(keyOf(ends[0]));
    }
    const pieces = outcome.changes.flatMap(({ kind, to }) => (kind === "split" ? to : []));
    const members = pieces.flatMap((id) => this.model.graph.follow(id)?.members ?? []);
    for (const edge of this.model.graph.edgesAt(members, "held")) {
      this.awaitingRetry.add(edge);
    }
    this.dropWhatIsNoLongerDue();
  }

  dropWhatIsNoLongerDue(): void {
    for (const edge of this.awaitingRetry) {
      if (edge.state !== "held" || edge.reason === "unconfirmed" || this.model.obstacle(edge)) {
        this.awaitingRetry.delete(edge);
      }
    }
    for (const hub of this.awaitingBlock) {
      if (this.model.blocked.has(hub) || this.pardoned.has(hub) || !this.isHub(this.lastingPartners.get(hub))) {
        this.awaitingBlock.delete(hub);
      }
    }
  }

  finish(): void {
    const pairs = [...this.awaitingRetry].map(({ ends }) => ends);
    this.verdict.same("repair", "hubs that were never blocked", [...this.awaitingBlock], []);
    this.verdict.same("repair", "pairs that a split freed and nothing retried", pairs, []);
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
    const lasting = (this.lastingPartners.get(identifier) ?? new Set<string>()).add(partner);
    this.partners.set(identifier, partners.add(partner));
    this.lastingPartners.set(identifier, lasting);
    if (this.isHub(partners)) {
      this.hubs.add(identifier);
      const isPersonal =
        kindOf(identifier) === "email" || this.model.graph.profileOf(this.model.shown(identifier)).types.has("login");
      if (isNew && (!isPersonal || this.knowsManyPeople(lasting))) {
        this.awaitingBlock.add(identifier);
      }
    }
  }

  private isHub(partners = new Set<string>()): boolean {
    return this.knowsManyPeople(partners) || partners.size > this.model.policy.max_profile_size;
  }

  private knowsManyPeople(partners: Set<string>): boolean {
    const types = [...partners].map(kindOf);
    const hasMany = (type: string) => types.filter((each) => each === type).length >= HUB_PARTNERS;
    return hasMany("login") || hasMany("email");
  }
}
