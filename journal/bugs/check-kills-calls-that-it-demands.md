# The promise check killed calls whose success it demanded

- **Found by** a model running `upgrades.check.ts` on a busy machine.
- **Showed as** five `SERVING` findings, all `socket hang up`, on three nodes within 70 ms.
- **Cause.** The check's own. Every call that begins during a rollout must succeed. The next step killed all nodes about
  100 ms after the rollout's end, while the last of those calls were under way.
- **Fix.** A rollout ends by waiting for those calls. The same calls must succeed as before, and nothing waits between
  its nodes.
- **Wrong guess.** That a node had closed the connections after a failed write. They all ended at the kill.
