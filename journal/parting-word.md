# The parting word

0.5.0 and 0.5.1 had it. [Its removal](#removal) is at the end.

## Problem

With A dead, a rebooted B [waited for A or for `vouch`](bugs/reboot-stops-degraded-shard.md), since its disk might be a snapshot. A new container counted as a reboot too.
So one dead machine turned a routine rollout into an outage.

## Choice

A stop that is planned can prepare its proof. B gets a random word from the third member C, its witness, and saves it. C accepts it once, as proof of B's disk. That rests on two facts:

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

It has a price. After stopping A, waiting five seconds, and stopping B and then C, a start of only A and B waits for C. It used to serve.

`--note-dir` refuses a directory that is not on tmpfs, since a note that was restored with the disk would prove a snapshot.

`init` erases only the note in `/dev/shm`, and we left that. A stale note in `--note-dir` cannot prove a new directory, which has promised nothing. It can only make it look old.
Three real nodes, wiped and initialised over such notes, warned of old disks until all three were up, and then founded a healthy cluster. `vouch` cannot stand in for a missing founder there.

## Three ways past the second fact

At first `vouch` overrode the wait, since the witness may be gone for good, and the fault model listed the result. That was wrong: a true `vouch` and one restored disk lost acknowledged writes.
C and a snapshot of B see exactly what they would see if B had never run again, so neither can refuse. The cure must keep the live B from promising. Looking for every way in which B comes to count found three holes.
In each, a seeded test lost three acknowledged writes.

| Hole | Fix |
|---|---|
| `vouch`, or a start with `--trust-disk`, while C is away | Neither counts until C has answered a roll call, which erases the word. The stall's cause is `absent_witness` |
| A snapshot catches the word before its sync, and a power loss drops it. B then knows of no witness, and is truly vouched for | B syncs the witness's name before it writes the word. A stop takes one more sync |
| `accept-loss` counts C as present, and then does without its pledge, since one member can acknowledge nothing alone | A replica says in roll calls that it is a witness, and its pledge is then required |

If C is gone for good, there are two ways out, and neither loses a write, since A and B together hold them all. C can start on an empty directory, which completes the roll call.
Or `accept-loss --gone` reopens the shard. That needs the control group, so a cluster of three uses the first.

Two cases remain, both after a false statement by the operator:

- B is vouched for on a disk from before the stop. That disk equals one that crashed before the stop, and A heard of neither, so refusing it means refusing every `vouch`. It is the fault model's row for vouching for a disk that went back.
- C is replaced or named as gone, and yet returns with its disk and its note, to meet only the snapshot. A and B cannot tell this from a C that is truly gone, and C and the snapshot cannot tell it from nothing having happened.
  So any rule that lets both pairs serve has this case. A word that expires would narrow it, but would rest safety on clocks. A reboot of C erases the word.

## Tests

`PartingWordTest` has a case for each of these arguments. The simulator's fault `PLANNED_STOP` cuts the stop short at a random step, and often restores its snapshot later.
Words admitted 10 replicas in the first 130 seeds. A planted witness that keeps a used word was caught at seed 103.

`aWitnessThatMissedAVouchErasesTheWordWhenItCatchesUp` needed the `vouch` that is now refused. `noOperatorsWordLetsTheWitnessAdmitAnOutdatedSnapshot` replaces it, and gives the witness no time to catch up.

`SecondFaultTest.aMajorityServesAfterOneOfThemReboots` cut B's power, which no safe rule can serve through. It is now `aMajorityServesAfterOneOfThemIsStoppedAndRebooted`, with six seconds and a
planned stop before the cut. Its old steps are in `PartingWordTest.aCrashWaitsForAnOperator`, which requires the wait.

Since 0.5.1 the witness [keeps the word only in memory](bugs/given-up-witness-admits-snapshot.md).

## Removal

The word made the witness a judge that nobody could recall. A witness that was named as gone, but was only cut off, admitted a snapshot from the stop, and the two lost three acknowledged writes
(`UnseenRollbackTest.orOneWhoWasNamedAsGoneAndStillRuns`). It also made the first two of three nodes that stopped in turn wait for the last (`SecondFaultTest`). Four patches had come before,
and [both histories look alike](disks-that-look-alike.md) to any rule that keeps the word. So 0.6.0 gives none, and both tests pass.

The price is the problem at the top of this page: a clean reboot beside a dead node or a failed disk waits for `vouch`, as a crash does. A restart of the process does not, since the note proves the disk.
That is a stall which names its cure, in place of a silent loss.

| What 0.5.1 may still do | What 0.6.0 does | Instead |
|---|---|---|
| Ask for a word as it stops | Answers that there is none | Silence is as safe, but holds the stop up for two seconds |
| Offer the word to a roll call | Ignores it | Accepting it would spare one `vouch` in an upgrade beside a dead node, but lets the same snapshot in |
| Leave a word on the disk | Keeps only the witness's name, and promises nothing until that node has answered once | Dropping the name is unsafe while the witness may run 0.5.1 and the node may go back to it |
| Say in a roll call that it is a witness | A reopening still needs its pledge | |

The first, second and fourth can go with level 2. `PlannedStopTest` has a case for each of the four.
