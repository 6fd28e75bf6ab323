import type { EventEntry, LogEntry } from "../api.js";
import { keyOf } from "../model/identifiers.js";
import type { Outcome } from "../model/model.js";
import type { History, Revert } from "../record/history.js";
import type { Verdict } from "./verdict.js";

const ALWAYS_EFFECTIVE = ["unlink", "block", "unblock", "erase"];

/** What the log says that each entry did, the list of effective entries, and what `revert` made of them. */
export class EntryJudge {
  private readonly effective: Set<number>;
  private readonly reverts: (Revert & { due: Set<string>; sent: Set<string> })[];

  constructor(
    history: History,
    private readonly verdict: Verdict,
  ) {
    this.effective = new Set(history.effective.map(({ position }) => position));
    this.reverts = history.reverts.map((revert) => ({ ...revert, due: new Set(), sent: new Set() }));
    const inLog = history.log.filter((entry: LogEntry) => this.effective.has(entry.position) || entry.op === "policy");
    verdict.same("history", "the count of effective entries", history.effective.length, inLog.length);
    history.effective.forEach((entry, index) => {
      verdict.same("history", `the effective entry at ${entry.position}`, entry, inLog[index]);
    });
  }

  after({ op, position, key_id, identifiers, linked = [], held = [] }: EventEntry, outcome: Outcome): void {
    const turned = (state: string) => outcome.turned.filter((edge) => edge.state === state).map(({ ends }) => ends);
    const [actual, expected] = [[linked, held], ["linked", "held"].map(turned)].map((lists) =>
      lists.map((pairs) => pairs.map(describe).sort()),
    );
    this.verdict.same("history", `the pairs that ${position} linked and held`, actual, expected);
    const didNothing = outcome.status === "duplicate" || outcome.status === "expired";
    const didSomething = outcome.turned.length + outcome.changes.length > 0;
    const isEffective = didSomething || (!didNothing && ALWAYS_EFFECTIVE.includes(op));
    if (isEffective || didNothing || op === "link") {
      this.verdict.same("history", `whether ${position} is effective`, this.effective.has(position), isEffective);
    }
    for (const { from, to, ofKey, byKey, due, sent } of this.reverts) {
      for (const { ends } of key_id === ofKey && position >= from && position <= to ? outcome.turned : []) {
        due.add(`unlink ${describe(ends)}`);
      }
      if (key_id === byKey) {
        sent.add(`${op} ${describe(identifiers)}`);
        this.verdict.count("reverted pairs");
      }
    }
  }

  finish(): void {
    for (const { from, to, due, sent } of this.reverts) {
      const wrong = [[...sent].filter((each) => !due.has(each)), [...due].filter((each) => !sent.has(each))];
      this.verdict.same("history", `what the revert of ${from} to ${to} added and left out`, wrong, [[], []]);
    }
  }
}

function describe(pair: string[]): string {
  return pair.map(keyOf).sort().join(" ");
}
