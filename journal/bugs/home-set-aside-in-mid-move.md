# A home that was set aside in the middle of its move could not be recovered (partly open)

- **Found by** a model fixing late calls, whose change moved a seeded test by a millisecond. It has not been shown on real nodes: the moment lasts a few milliseconds.
- **It showed** when a tenant was set aside after its home had stopped for a move, and before the old shard had let go of it. `tenant recover` gave 409 and advised a salvage, though nothing was lost.
- **Cause.** A recovery looked only for a home in office, and nothing sent on the home of a tenant that is set aside. By reading, a handover that overtook the recovery's own stop also made the log seem to end at position 0.
- **Fix.** The recovery finishes the move (`HomeTrail`), and goes on at the successor if the home is in office there. If the home has left during the stop, the call begins again.
- **Cost.** Such a recovery, or a discard, waits for the successor's shard.
- **Open:** a home that moves to a shard on which the tenant is already set aside is refused there, and then only a salvage or a discard works.
- **Rejected:** following the home after any refusal, which can go in a circle and would stop a discard too. Letting a shard adopt a home that is set aside there: behind a failed entry the repeats would pile up until the node stopped.
- **Tests.** In `SpreadRecoveryTest`, `aHomeThatStoppedOnItsWayToAnotherShardIsRecoveredThere`, and `itMayStopInTheMiddleOfAMove` from 701 ms. `aHomeThatMovesToASliceThatIsSetAsideIsRecovered` is expected to fail.

**Settled in 0.5.0.** A recovery no longer finishes the move. It stops the tenant on both shards, and reads the home that has got furthest where it lies. The last test passes.
