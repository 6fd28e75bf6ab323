import { mayRetry } from "../http.js";
import type { History } from "../record/history.js";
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

function idsOf({ changes }: History): string[] {
  return changes.flatMap(({ to }) => to);
}
