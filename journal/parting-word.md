# The parting word

## Problem

With A dead, a rebooted B [waited for A or for `vouch`](bugs/reboot-stops-degraded-shard.md), since its disk might be a snapshot. A new container counted as a reboot too.
So one dead machine turned a routine rollout into an outage.

## Choice

A stop that is planned can prepare its proof. [Design](../docs/design.md#disks-that-roll-back) has the rule. It rests on two facts:

1. B saves the word after its last promise, so any disk with the word has them all.
2. B promises nothing more until C has erased the word, so a C that still has it shows that no later disk of B exists.

The second needs care, since B can also come back on a disk without the word. A roll call then needs C's answer as long as C is a member. So a word is given only where
both know of the same three voters, as committed and as last logged. No majority can then change the voters without C, and C erases the word when it logs such a change or skips entries for a checkpoint.

| Instead | Why not |
|---|---|
| A mark of a clean stop, on the disk alone | A snapshot of a stopped node has it too |
| B gives up its proof, draws the word and sends it, as we first planned | A late copy of that message brings an erased word back. And if B and C stop together, both give up their proof and neither is a witness. So C draws the word, before B gives anything up |
| Leave the word with both peers | Each could admit B once |
| The witness keeps it in memory | Stopping B and then C, and starting both, worked before and would now wait |
| A B that still has its note goes on at once | It could commit with A while C keeps the word, and C would later admit a snapshot from the stop |
| Leave a word at every stop | Every restart would then depend on one peer. Five seconds of silence is longer than a pause or a quick restart, and shorter than an operator needs to react |
| One word for a node | Each loop has its own log, and each shard its own third member |

It has a price. After stopping A, waiting five seconds, and stopping B and then C, a start of only A and B waits for C or for `vouch`. It used to serve.

`vouch` is the one way past the second fact. We kept it, since the witness may be gone for good. A witness that returns erases the word at its first entry of a later term, and the fault model has what is left.

`--note-dir` refuses a directory that is not on tmpfs, since a note that was restored with the disk would prove a snapshot.

## Tests

`PartingWordTest` has a case for each of these arguments. The simulator's fault `PLANNED_STOP` cuts the stop short at a random step, and often restores its snapshot later.
Words admitted 10 replicas in the first 130 seeds. A planted witness that keeps a used word was caught at seed 103.

`SecondFaultTest.aMajorityServesAfterOneOfThemReboots` cut B's power, which no safe rule can serve through. It is now `aMajorityServesAfterOneOfThemIsStoppedAndRebooted`, with six seconds and a
planned stop before the cut. Its old steps are in `PartingWordTest.aCrashWaitsForAnOperator`, which requires the wait.
