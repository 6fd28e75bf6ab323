import { mayRetry } from "../http.js";
import { type History, pageOf } from "../record/history.js";
import { describeCall } from "./manners.js";
import type { Verdict } from "./verdict.js";

/** A tenant's history when the surviving copy was made, and when the newer ones were destroyed. */
export interface Loss {
  kept: History;
  lost: History;
}

/** No position or profile ID of the lost part may be given out again, and a mirror that read from there must get 410. */
export function judgeLoss({ kept, lost }: Loss, later: History[], verdict: Verdict): void {
  verdict.tenant = lost.tenant;
  const [keptEnd, lostEnd] = [kept.log.at(-1)?.position ?? 0, lost.log.at(-1)?.position ?? 0];
  const keptIds = new Set(idsOf(kept));
  const lostIds = new Set(idsOf(lost).filter((id) => !keptIds.has(id)));
  const lostPositions = new Set(lost.log.map(({ position }) => position).filter((position) => position > keptEnd));
  for (const history of later.filter(({ tenant }) => tenant === lost.tenant)) {
    const positions = history.log.map(({ position }) => position);
    const reused = positions.filter((position) => position > keptEnd && position <= lostEnd);
    verdict.same("stable", "lost positions that are in use", reused, []);
    verdict.same(
      "stable",
      "lost IDs that are in use",
      idsOf(history).filter((id) => lostIds.has(id)),
      [],
    );
    verdict.require("stable", positions.every(Number.isSafeInteger), () => "a position has passed 2^53");
    for (const exchange of history.exchanges) {
      const { question, reply } = exchange;
      if ("after" in question && lostPositions.has(question.after) && !mayRetry(reply)) {
        verdict.same("explicit", `${describeCall(exchange)}, after the lost ${question.after}`, reply.status, 410);
        verdict.count("reads after a lost position");
      }
    }
  }
  for (const _ of lostIds) {
    verdict.count("lost IDs");
  }
}

/**
 * Only what was lost may be gone: from the end of what a loss kept to the position at which the log went on, or all before a
 * restored or newly made tenant's first position but the one that it carries on from.
 */
export function judgeGone({ exchanges, log, predecessor }: History, losses: Loss[], verdict: Verdict): void {
  const keptEnds = [...losses.map(({ kept }) => kept.log.at(-1)?.position ?? 0), ...(predecessor ? [-1] : [])];
  const gaps = keptEnds.map((end) => ({ end, next: log.find(({ position }) => position > end)?.position ?? end }));
  const resumable = new Set([predecessor?.position, ...exchanges.map((exchange) => pageOf(exchange)?.asOf)]);
  const oldEnd = predecessor?.tenant.log.at(-1)?.position ?? -1;
  for (const exchange of exchanges) {
    const { question, reply } = exchange;
    const call = () => `${describeCall(exchange)}, ${JSON.stringify(question)}, gave ${reply.status}: ${reply.text}`;
    const after = "after" in question ? question.after : undefined;
    const isLost = after !== undefined && gaps.some(({ end, next }) => after > end && after < next);
    const mayBeGone = question.kind === "profile" ? reply.text.includes('"as_of"') : isLost && !resumable.has(after);
    verdict.require("saved", reply.status !== 410 || mayBeGone, call);
    if (after !== undefined && after <= oldEnd && after !== predecessor?.position && !mayRetry(reply)) {
      verdict.require("history", reply.status === 410, call);
      verdict.count("reads after a predecessor's position");
    }
  }
}

/** A restored or newly made tenant gives out no position or ID that its predecessor has, or another restore of that. */
export function judgeSuccession(history: History, all: History[], verdict: Verdict): void {
  const { tenant: origin, position = 0 } = history.predecessor ?? {};
  if (origin) {
    const inherited = new Set(
      idsOf({ ...origin, changes: origin.changes.filter((each) => each.position <= position) }),
    );
    const given = (tenant: History) => [...idsOf(tenant), ...tenant.log.map((entry) => entry.position)];
    const relatives = all.filter(
      (other) => other === origin || (other !== history && other.predecessor?.tenant === origin),
    );
    const taken = new Set(relatives.flatMap(given));
    const repeated = given(history).filter((each) => taken.has(each) && !inherited.has(String(each)));
    verdict.same("stable", "positions and IDs that were given out elsewhere", repeated, []);
    const isAbove = (history.log[0]?.position ?? 0) > (origin.log.at(-1)?.position ?? 0);
    verdict.require("stable", isAbove, () => "the log does not begin above its predecessor's");
  }
}

export function idsOf({ changes }: History): string[] {
  return changes.flatMap(({ to }) => to);
}
