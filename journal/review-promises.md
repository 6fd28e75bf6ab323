# Review of the promise check and of late and pipelined writes (model-labelled)

## The repair verdict

The reason for loosening it was sound: an unblock's retries are the pairs that are held when repair searches. But the verdict was weaker than the promise in five ways.

| It passed | Now |
|---|---|
| A retry of any pair with an end that was ever unblocked | The unblock is at most 10 seconds old at the search |
| A retry of any pair that could link, with no split, as after a change of policy or a `part` | A member of either profile was in a piece of a split within those 10 seconds |
| A retry or part that had been due at any earlier time, however often it came | It is due at the position that its ID names, and `auto_repair` is still on |
| A missing retry after an unblock, if the pair could not link | That retry is owed too |
| Any delay | Whatever stays due is logged within 10 seconds |

Log entries have no times, so the acknowledged writes around them bound each delay from below. A time without acknowledgments counts as 2 seconds at most, which is what a change of leader may take.
Counting an outage in full would demand entries from a shard without a majority. Starting the time anew would hide a new leader that forgets its tasks.

A wrong retry within 10 seconds of a real cause in the same profile still passes, since a new leader may search again. `RulesAgainstModelTest` compares the entries exactly.

## The deleted TypeScript judge

Each of its verdicts was read against the Java checker.

| Verdict | Outcome |
|---|---|
| A redelivery tries no pair | Lost: only changes of profiles were looked at. It must now leave the number of held pairs alone too, and an event that the server stamps anew counts as a redelivery |
| A retry takes nothing from a rejoin | Gone with reservations |
| All others | Kept |

The checker could not read a record with an export of over 20 million characters, so `rebalancing` could not have passed.

## Changed tests

| Test | Verdict |
|---|---|
| `LateAnswersTest` | As strict. The answer must come before a stall of 550 ms ends, where it had to come within 550 ms |
| `WriteOrderTest` | Stricter for admin keys. A write key's first pipelined request can still cross a refusal, which the manual says |
| `MemoryBudgetTest`, of uploads | Weaker, with reason. The old case demanded that like bytes be told apart, and the fault model now has it |
| `MemoryBudgetTest`, of slices | 93 bytes for a measured 92.08. Stays |
| Each seed's first fault | As strict. It adds a fault to each run, and every fault must still be met. All seeds are now other runs, so those in older journal files do not replay |

## On real nodes

| Trial | Result |
|---|---|
| Two of five nodes paused for 9 seconds, so that a slice had no majority | None of 29 writes that got 503 or `retry` entered the log |
| The same for under 7 seconds | 15 writes that had got `retry` after a `timeout` of 1.5 seconds were saved. That is allowed, and the guarantees now say so |
| An admin key's unlink, sent as the answer to its batch arrived, on a full tenant | None of 30 passed a 429 |
| Batches of 450 KB with the key in the path, beside 120 keyless uploads | All 15 were saved, and no log had the key. But so were 15 with the key in the body, so this shows little |
