import type { Change, HeldPair, LogEntry, Result } from "../api.js";
import { keyOf } from "../model/identifiers.js";
import { Model, type Outcome } from "../model/model.js";
import { policyOf } from "../model/policy.js";
import { type History, positionOf, resultsOf } from "../record/history.js";
import { judgeDelivery, judgePages } from "./delivery.js";
import { EntryJudge } from "./entries.js";
import { ForgettingJudge, unveil } from "./forgetting.js";
import { idsOf, judgeGone, type Loss } from "./loss.js";
import { judgeManners, type Pauses } from "./manners.js";
import { judgeOrder } from "./order.js";
import { ReadJudge } from "./reads.js";
import { isAutomatic, RepairJudge } from "./repair.js";
import type { Verdict } from "./verdict.js";

const GIANT_MEMBERS = 1024;

/** The losses are those that the tenant went through before this history ended. */
export function judge(history: History, pauses: Pauses, verdict: Verdict, losses: Loss[] = []): void {
  verdict.tenant = history.tenant;
  judgeManners(history, pauses, verdict);
  judgeDelivery({ ...history, log: unveil(history) }, verdict);
  judgePages(history, verdict);
  judgeOrder(history, verdict);
  judgeGone(history, losses, verdict);
  replay(history, losses, verdict);
}

/** With those of the tenants that it was restored from, up to their backups. */
function wholeFeeds(history: History, upTo = Infinity): { log: LogEntry[]; changes: Change[] } {
  const { predecessor } = history;
  const earlier = predecessor ? wholeFeeds(predecessor.tenant, predecessor.position) : { log: [], changes: [] };
  const isKept = ({ position }: { position: number }) => position <= upTo;
  return {
    log: [...earlier.log, ...unveil(history)].filter(isKept),
    changes: [...earlier.changes, ...history.changes].filter(isKept),
  };
}

/** Runs the log through the model, and stops at each position to compare all that was said about it. */
function replay(history: History, losses: Loss[], verdict: Verdict): void {
  const { exchanges, held, predecessor } = history;
  const { log, changes } = wholeFeeds(history);
  const model = new Model();
  const branches = [...losses.map(({ lost }) => lost), ...(predecessor?.position ? [predecessor.tenant] : [])];
  const reads = new ReadJudge(model, verdict, new Set(branches.flatMap(idsOf)));
  const repair = new RepairJudge(model, verdict);
  const forgetting = new ForgettingJudge(model, verdict);
  const entries = new EntryJudge(history, verdict);
  const resultsAt = byPosition(
    exchanges.flatMap((exchange) =>
      resultsOf(exchange).map((result) => ({ ...result, scope: exchange.question.scope })),
    ),
  );
  const changesAt = byPosition(changes);
  const readsAt = byPosition(
    exchanges
      .filter(({ question }) => question.kind !== "events")
      .map((exchange) => ({ exchange, position: positionOf(exchange) })),
  );
  const entriesAt = byPosition(log);
  const delivered = new Set<string>();
  const positions = new Set([...entriesAt.keys(), ...readsAt.keys(), ...changesAt.keys()]);
  for (const position of [...positions].sort((a, b) => a - b)) {
    const [entry] = entriesAt.get(position) ?? [];
    let effect: Outcome["changes"] = [];
    if (entry?.op === "policy") {
      if (predecessor && position === history.log[0]?.position) {
        const expected = { ...policyOf(model.policy), partitions: entry.partitions };
        verdict.same("saved", "the first policy", policyOf(entry), expected);
      }
      model.policy = entry;
      forgetting.policy(entry);
      repair.dropWhatIsNoLongerDue();
    } else if (entry?.op === "expire") {
      const outcome = model.expire(entry);
      effect = outcome.changes;
      repair.after(entry, outcome);
      forgetting.expiry(entry, outcome);
    } else if (entry) {
      const outcome = model.apply(entry);
      effect = outcome.changes;
      repair.after(entry, outcome);
      forgetting.event(entry, outcome, resultsAt.get(position) ?? []);
      if (position > (predecessor?.position ?? 0)) {
        entries.after(entry, outcome);
      }
      countGiants(effect, verdict);
      judgeResults(position, resultsAt.get(position) ?? [], outcome, verdict);
      const name = `${entry.id} ${entry.identifiers.map(keyOf).sort()}`;
      if (!isAutomatic(entry) && delivered.has(name)) {
        verdict.count("redeliveries");
        verdict.same(
          "once",
          `the redelivery at ${position}`,
          [changesAt.get(position), outcome.tried],
          [undefined, []],
        );
      }
      delivered.add(name);
    }
    reads.changes(position, changesAt.get(position) ?? [], effect);
    for (const { exchange } of readsAt.get(position) ?? []) {
      reads.read(exchange, position);
    }
  }
  const expected = [...model.held].map(({ ends, reason }) => ({ pair: ends, reason }));
  verdict.same("explicit", "the list of held pairs", describe(held), describe(expected));
  repair.finish();
  forgetting.finish();
  entries.finish();
}

function judgeResults(
  position: number,
  results: (Result & { scope?: string })[],
  outcome: Outcome,
  verdict: Verdict,
): void {
  verdict.require("saved", results.length <= 1, () => `two events were acknowledged at ${position}`);
  for (const { status, held = [], still_connected = false, scope } of results) {
    const forWriteKey = [outcome.status === "held" ? "held" : "saved", [], false];
    verdict.same(
      status === "duplicate" || outcome.status === "duplicate" ? "once" : "explicit",
      `the result at ${position}`,
      [status, describe(held), still_connected],
      scope === "write" ? forWriteKey : [outcome.status, describe(outcome.held), outcome.stillConnected],
    );
    if (scope === "write") {
      verdict.count(`${status} for a write key`);
    }
    for (const seen of [status, ...held.map(({ reason }) => reason), ...outcome.changes.map(({ kind }) => kind)]) {
      verdict.count(seen);
    }
  }
}

function countGiants(changes: Outcome["changes"], verdict: Verdict): void {
  for (const { kind } of changes.filter(({ moved }) => Object.keys(moved).length > GIANT_MEMBERS)) {
    verdict.count(`giants ${kind}`);
  }
}

function describe(held: HeldPair[]): string[] {
  return held.map(({ pair, reason }) => `${pair.toSorted().join(" ")} ${reason}`).sort();
}

function byPosition<Item extends { position?: number }>(items: Item[]): Map<number, Item[]> {
  const groups = new Map<number, Item[]>();
  for (const item of items) {
    if (item.position !== undefined) {
      const group = groups.get(item.position) ?? [];
      groups.set(item.position, group);
      group.push(item);
    }
  }
  return groups;
}
