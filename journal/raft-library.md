# The Raft library, and how little of it to use

## Choosing

Three libraries were run side by side, as three JVMs on one core each, with random payloads and a state machine that only
counts. Each figure is one short run on a shared machine.

| | Ratis 3.3.0 (gRPC) | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| 12 groups, 64 KiB entries | 35 MB/s | 76 MB/s | 294 MB/s |
| Leader's memory, 24 idle groups | 288 MiB | 1,079 MiB | 144 MiB |
| Runs under a simulated clock | no | no | yes |
| Linearizable read on a cut-off leader | stale in 8 of 8 trials | no fault seen | no fault seen |

MicroRaft won, although its figure came from a minimal log with no recovery. The price is that the log, the transport and
checkpoints are ours. The same trials showed that it can lose writes with four voters, and can elect two leaders when a
leader removes itself. We run it unmodified. A leader never removes itself, and four voters are shown to it as five
([forgetful disks](forgetful-disks.md#a-machine-lost-during-a-move)).

## What it does for us

Elections, log matching, the commit rule, flow control and the switch of members. The first plan was to use its snapshots,
reads and apply path as well, each with a workaround. Reading its source showed that most of those workarounds disappear
if the library is never given the job:

| Job | Left to MicroRaft | What we do |
|---|---|---|
| Snapshots | Taken by entry count, at moments we cannot refuse, and the log is cut before they are durable | Its snapshots are empty and only trim a window of 1,024 handles. Checkpoints are separate |
| Installing one | Blocks its thread; a follower ignores one older than its commit index | Fetch the file, stop the library's node and build a new one |
| Appends | Bounded by count; cannot reach behind its window | It says who is due, and `AppendSender` makes the message from our log |
| Reads | The proof travels with appends, so a read waits for a follower's fsync | `ProbeRounds`: the same read-index proof in a message of its own, which also bounds staleness |
| Applying | Inline, and a restart replays everything at once | `Applier` follows the commit index in steps |
| Handing over | Retries on a timer that outlives the term; one of the first 100 fault seeds logged an error from it | The leader holds proposals and sends the one message itself |

The cost is that `replication.raft` uses public classes of the library's `impl` package, so the version is pinned and an
upgrade means reading it again.

## Workarounds

Each one marked * was taken out once, to see its test fail.

| Problem | Test |
|---|---|
| `flush()` is taken as durable at once, on followers and on the leader * | `nothingIsAcknowledgedUntilTwoDisksHaveSynced` |
| Two snapshots close together move the window's head backwards * | `aRestartJustBeforeTheWindowTurnsLeavesNoHoleInIt` |
| A refused pre-vote never teaches its term * | `aVoterWithTheLongerLogLearnsTheHigherTermOfOneWithTheShorter` |
| A replica without a vote counts its own * | `aReplicaThatHasLostItsVoteDoesNotStand` |
| A laggard is found one entry per round trip * | `aNewLeaderFindsALaggardInOneStepAndFeedsItFromBeyondTheWindow` |
| Learners keep a cut-off leader in office * | `aLeaderCutOffWithOnlyALearnerStepsDown` |
| A full window has no room for a new leader's entry | `aBurstFarBeyondTheLibrarysLimitCommitsInOrder` |
| Heartbeats are whole seconds | `writesResumeSoonAfterTheLeaderIsKilledOrPaused` |
| A founder that left cannot return as a learner | `aFounderCanLeaveAndComeBack` |
| Election timeouts ignore how long votes take to sync | `aLeaderIsElectedEvenOnVerySlowDisks` |

The last took three tries. With syncs of 1 to 1.5 s, stretching the timeout by the sync's length elected nobody in 30 s.
Nor did also sending pre-votes without waiting for the disk. It worked once a candidate stopped granting pre-votes while
its own request was still waiting to be synced.

## Measured

Three JVMs on loopback, one core each, with the real log and transport and a state machine that only counts. The machine
was busy with other work, and each row is one run of under half a minute, so the JIT's time is included.

| Load | Throughput | CPU, leader and follower | Commit p99 |
|---|---|---|---|
| 1 group, 4 KiB entries, 64 outstanding | 17,000 to 21,000 a second | 62 to 87%, 37% | 13 ms |
| 12 groups, 64 KiB entries, checkpointing 20 MiB each | 147 to 176 MB/s | 94%, 62% | 23 to 35 ms |
| 12 idle groups | | 2.7%, 2.7% | |

That is about half the bare library's rate. Neither load caused an election. Under load, writes resumed 0.40 and 0.44 s
after two kills of the leader, and 1.1 to 1.3 s after a pause.
