# A removal passes a waiting retry on to a piece that was in no split

- **It showed** in `./idgraph simulate replay 2201292` at 5580af64, as an automatic retry that "was not due".
- **Cause.** A block splits off a piece, whose repair task waits. The piece merges, and the whole profile inherits its `splitAt`. An erasure then splits that profile, and
  `SplitRetries.passOnEarlierSplit` queues every piece, even one with no member from the block's split. The system marks profiles, while the model marks members.
  Expiry and `part` call the same method, but no test shows the fault for them.
- **Harm.** A held pair that the rules would now allow is linked without a new event, although a removal should retry nothing.
- **Options, none tried.** Marking members is exact, but changes the profile record. Passing nothing on is simpler, but a removal or `part` would then cancel retries that were due,
  and the piece with the member that the task names might still be retried, so the model and the rules would have to change too.
- **It is fixed,** by marking members. `RepairTest.aRemovalRetriesNothingForAPieceThatWasInNoSplit` passes unchanged.

## Two more seeds, traced at ccf5bff4

| Seed | The split | Then |
|---|---|---|
| 2304636 | An `unlink` left `login:v0` in a piece | The piece merged with `crm:v17` and `email:e10`. Erasing `crm:v17` left the email alone, with the split's task |
| 2300209 | It came at position 205, and still waited in a restored copy | A retry joined `cookie:v1` to `email:e10`. The restore erased the email again, and left the cookie alone, with the split's task |

Both pass with the fix alone, as do 3004908 and 3008114 at that commit, and 2201292 at its own.

## The fix

A member with held pairs now has its own last split, and repair retries a pair only if one of its ends was in the task's split or a later one. The profile's position still counts for all members by default, so a split visits none of those that stay.
A member that joins, or gets its first held pair afterwards, stores the profile's position as missed, and its own beside it. Neither takes a byte in a profile that no split has left with held pairs.
The marks do not depend on the queue, so a replay from the archive, which queues every task again, stores the same bytes. Earlier editions' entries replay as before.

A removal or `part` passes a split on only if a waiting task named a member of that very profile, and only to pieces that have a member of the split and that no such task reaches. This ends three related faults, which were found by reading:

- The held pairs of whoever merged with a waiting piece were retried, even without a removal.
- Any older task made a finished split look as if it waited. Each passing-on renewed that task, so a long sweep could have kept old splits alive.
- A task whose member expired and came back retried the pairs of its new profile.

The checker had allowed the first. It now demands that an end of the pair was in the split.

| Rejected, without a trial | Why |
|---|---|
| A task for each member with held pairs | It needs no marks, but 1,000 unlinks from a profile with 1,000 such members would queue half a million tasks |
| Marking each member at the split | Cutting one cookie off a giant would visit all of the giant |
| Giving a passed-on task the removal's position | The marks would depend on how far repair had got, which a replay does not know |

`LateRepairTest` lets pieces merge, and then erases, expires or parts members while repair waits. It demands every retry that the naive model owes, and no other.
