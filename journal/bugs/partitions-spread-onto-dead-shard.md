# `partitions` spread a healthy tenant onto a dead shard

- **Found by** a model testing the control plane.
- **How it showed.** With two of six nodes down, one `PUT` made all of a tenant's reads and writes fail.
- **Cause.** The planner picked shards without leaders, and counted them as supply. The home committed a move without asking its
  target.
- **Fix.** Only shards with leaders are picked, and new ones are made in place of dead ones. The home asks the target before it moves
  data or itself (`MoveConsent`), and the planner calls off a wish whose target has died. A shard that dies within a second of its
  answer can still get a part, as one that dies just after the move would have.
- **Cost.** A round trip before each move between two shards, beside the writes.
- **Test.** `PlannerTest.partitionsGetNewShardsInPlaceOfDeadOnes`, `aTenantsMoveIsCalledOffIfItsTargetDiesFirst` and `MoveConsentTest`.
