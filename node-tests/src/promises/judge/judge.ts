import type { HeldPair, Result } from "../api.js";
import { Model, type Outcome } from "../model/model.js";
import { type History, positionOf, resultsOf } from "../record/history.js";
import { judgeDelivery } from "./delivery.js";
import { judgeManners, type Pauses } from "./manners.js";
import { judgeOrder } from "./order.js";
import { ReadJudge } from "./reads.js";
import { isAutomatic, RepairJudge } from "./repair.js";
import type { Verdict } from "./verdict.js";

const GIANT_MEMBERS = 1024;

/** `setbacks` are the times of reboots and losses. Only the leap that follows one has positions that may get 410. */
export function judge(history: History, pauses: Pauses, setbacks: number[], verdict: Verdict): void {
  verdict.tenant = history.tenant;
  judgeManners(history, pauses, verdict);
  judgeDelivery(history, verdict);
  judgeOrder(history, setbacks, verdict);
  replay(history, verdict);
}

/** Runs the log through the model, and stops at each position to compare all that was said about it. */
function replay({ exchanges, log, changes, held }: History, verdict: Verdict): void {
  const model = new Model();
  const reads = new ReadJudge(model, verdict);
  const repair = new RepairJudge(model, verdict, log);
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
    if (entry) {
      repair.before(entry);
    }
    if (entry?.op === "policy") {
      model.policy = entry;
      repair.dropWhatIsNoLongerDue();
    } else if (entry) {
      const outcome = model.apply(entry);
      effect = outcome.changes;
      repair.after(entry, outcome);
      countGiants(effect, verdict);
      judgeResults(position, resultsAt.get(position) ?? [], outcome, verdict);
      if (!isAutomatic(entry) && delivered.has(entry.id)) {
        verdict.count("redeliveries");
        verdict.same(
          "once",
          `the redelivery at ${position}`,
          [changesAt.get(position), outcome.tried],
          [undefined, []],
        );
      }
      delivered.add(entry.id);
    }
    reads.changes(position, changesAt.get(position) ?? [], effect);
    for (const { exchange } of readsAt.get(position) ?? []) {
      reads.read(exchange, position);
    }
  }
  const expected = [...model.held].map(({ ends, reason }) => ({ pair: ends, reason }));
  verdict.same("explicit", "the list of held pairs", describe(held), describe(expected));
  repair.finish();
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
