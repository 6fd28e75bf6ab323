import type { History } from "../record/history.js";
import type { Verdict } from "./verdict.js";

/** A tenant's history when the surviving copy was made, and when the newer ones were destroyed. */
export interface Loss {
  kept: History;
  lost: History;
}

/** No position or profile ID that was given out in the lost part may be given out again. */
export function judgeLoss({ kept, lost }: Loss, later: History[], verdict: Verdict): void {
  verdict.tenant = lost.tenant;
  const [keptEnd, lostEnd] = [kept.log.at(-1)?.position ?? 0, lost.log.at(-1)?.position ?? 0];
  const keptIds = new Set(idsOf(kept));
  const lostIds = new Set(idsOf(lost).filter((id) => !keptIds.has(id)));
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
  }
  for (const _ of lostIds) {
    verdict.count("lost IDs");
  }
}

function idsOf({ changes }: History): string[] {
  return changes.flatMap(({ to }) => to);
}
