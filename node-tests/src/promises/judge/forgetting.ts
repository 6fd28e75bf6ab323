import { type EventEntry, type ExpiryEntry, isEvent, type LogEntry, type PolicyEntry, type Result } from "../api.js";
import { DAY, keyOf, kindOf, normalise, strongestFirst } from "../model/identifiers.js";
import type { Model, Outcome } from "../model/model.js";
import type { History } from "../record/history.js";
import { PLACEHOLDER } from "../record/traffic.js";
import type { Verdict } from "./verdict.js";

const VEIL = "#erased:";
const CLOCK_SLACK_MS = 1000;

/** An entry with the identifiers that were sent, and those of them that the log shows only by a keyed hash. */
export type Unveiled = LogEntry & { veiled?: string[] };

export function isForgotten({ reason }: { reason: string }): boolean {
  return reason === "erased" || reason === "expired";
}

function isVeiled(identifier: string): boolean {
  return identifier.startsWith(VEIL);
}

/** Puts back what the log hides, from the event of that ID. An entry that does not fit its event is left as it is. */
export function unveil({ log, exchanges }: History): Unveiled[] {
  const events = exchanges.flatMap(({ question }) => (question.kind === "events" ? question.events : []));
  const sent = new Map(events.map(({ id, identifiers }) => [id, identifiers]));
  const meanings = new Map<string, string>();
  return log.map((entry) => {
    if (entry.op === "policy" || !entry.identifiers.some(isVeiled)) {
      return entry;
    }
    const [veils, plain] = [entry.identifiers.filter(isVeiled), entry.identifiers.filter((each) => !isVeiled(each))];
    const named = isEvent(entry) ? sent.get(entry.id)?.filter((each) => each !== PLACEHOLDER) : undefined;
    const veiled = named
      ? strongestFirst(named.map(normalise)).filter((each) => !plain.includes(each))
      : veils.flatMap((veil) => meanings.get(veil) ?? []);
    if (veiled.length !== veils.length) {
      return entry;
    }
    for (const veil of veils) {
      const [only, other] = veiled.filter((each) => kindOf(each) === kindOf(veil.slice(VEIL.length)));
      if (only && !other) {
        meanings.set(veil, only);
      }
    }
    return { ...entry, identifiers: [...plain, ...veiled], veiled };
  });
}

/** No erased value may be shown again, and sweeps must remove what the policy says and nothing else. */
export class ForgettingJudge {
  private readonly fewestDays = new Map<string, number>();
  private readonly lastSweeps = new Map<string, number>();

  constructor(
    private readonly model: Model,
    private readonly verdict: Verdict,
  ) {}

  policy({ expire_after_days }: PolicyEntry): void {
    for (const [type, days] of Object.entries(expire_after_days)) {
      this.fewestDays.set(type, Math.min(days, this.fewestDays.get(type) ?? days));
    }
  }

  expiry({ type, ts, received_at, position, identifiers }: ExpiryEntry, { changes }: Outcome): void {
    const latest = received_at - (this.fewestDays.get(type) ?? Infinity) * DAY + CLOCK_SLACK_MS;
    const isOfType = identifiers.every((each) => kindOf(each.replace(VEIL, "")) === type);
    this.verdict.require("forgetting", ts <= latest && isOfType, () => `the expiry at ${position} takes too much`);
    this.lastSweeps.set(type, ts);
    for (const _ of changes) {
      this.verdict.count("profiles that lost members to expiry");
    }
  }

  /** The model has applied the entry. */
  event(entry: EventEntry & Unveiled, outcome: Outcome, results: (Result & { scope?: string })[]): void {
    const { op, identifiers, veiled = [], position } = entry;
    const isOwnEntry = op === "erase" && outcome.status === "applied";
    const shown = identifiers.filter((each) => !veiled.includes(each) && !isOwnEntry && this.isErased(each));
    this.verdict.same("forgetting", `erased values in the log at ${position}`, shown, []);
    const neverErased = veiled.filter((each) => !this.model.oblivion.wasErased(each));
    this.verdict.same("history", `values that the log hides at ${position}, though never erased`, neverErased, []);
    for (const _ of veiled) {
      this.verdict.count("values logged by their hash");
    }
    for (const { ignored = [], scope } of results) {
      const left = ignored.filter(isForgotten);
      const what = () => `ignored at ${position} is ${JSON.stringify(left)}, and ${outcome.leftOut} were left out`;
      const tells = ({ identifier, reason }: (typeof left)[number]) =>
        this.isErased(identifier) || (scope === "write" && (reason === "erased" || isVeiled(identifier)));
      this.verdict.require("forgetting", !left.some(tells), what);
      const isNamed = left.every(({ identifier }) => isVeiled(identifier) || outcome.leftOut.includes(identifier));
      // An event that does nothing at all need not name the identifiers that were not to blame.
      const mustNameAll = scope !== "write" && outcome.status !== "erased";
      const isWhole = mustNameAll ? left.length === outcome.leftOut.length : left.length <= outcome.leftOut.length;
      this.verdict.require("explicit", isNamed && isWhole, what);
    }
  }

  /** The tenant is quiet, so its last sweeps are over. */
  finish(): void {
    const isDue = ([identifier, seen]: [string, number]) =>
      kindOf(identifier) in this.model.policy.expire_after_days &&
      seen < (this.lastSweeps.get(kindOf(identifier)) ?? -Infinity);
    this.verdict.same("forgetting", "identifiers that a sweep missed", [...this.model.oblivion.seen].filter(isDue), []);
  }

  private isErased(identifier: string): boolean {
    const { oblivion } = this.model;
    return oblivion.isInUse && oblivion.floorOf(identifier) > -Infinity && !oblivion.seen.has(keyOf(identifier));
  }
}
