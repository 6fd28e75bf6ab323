# Forgetful disks

This is how releases 0.1.0 and 0.2.0 did it. The marks, witnesses and change times below have since given way to
[one rule](disk-rule.md); the roll call, the note and reopening remain.

## The problem

Raft assumes that a disk keeps its promises. Let only A and B hold a write, stop A, and bring B back empty or old: B and
C elect a leader and the write is gone. All three Raft libraries that we tried lost 10 of 20 acknowledged writes this way.
Yet B and C must serve if B has merely restarted.

## What to do about a disk in doubt

**First idea: come back as a new member.** The disk gets a new identity, joins as a learner and replaces its old self. We
did not build it, because of three cases that fail on paper:

- Three directories restored from backup are three strangers, and nobody is left to let them in.
- A move passes through two voters. If one of them loses its disk then, there is no majority to replace it.
- Every repair itself passes through two voters.

**Built: a roll call.** Whatever a replica once voted for or acknowledged, another voter asked it to. So if it hears from
all the other voters, their highest term and best log cover every promise it can have forgotten. It takes that term, and
waits until it really has that log. The idea is close to recovery in Viewstamped Replication. It needs no
change of members and discards nothing, so a false alarm costs only a wait for all three nodes.

When two of three disks are empty we could open with the third. We chose to stay down, since the third may lack
acknowledged writes and would hand out profile IDs again. At first two *old* disks did open, because a restored backup
looks much the same; see [two disks at once](#two-disks-at-once).

## How to notice

| Evidence | Catches | Misses |
|---|---|---|
| No record of the group | Empty disks | Old ones |
| A file's inode and birth time | Any copy of the files, with no witness | Volume snapshots |
| A counter that peers store | Snapshots older than what a peer last heard | An old disk that restarts and counts past that |
| The counter, with a random ID for each start | That too | Snapshots newer than what the answering peer last heard |

All are used but the plain counter. The [fault model](../docs/guarantees.md#fault-model) lists what is left.

## Wrong guesses

The first 200 fault seeds passed. The next 5,000 had five failures, and 15,000 more after those fixes had three.

- **"All other voters" is not enough.** One seed in 15,000 lost an acknowledged write. With voters B and C, B promoted
  the learner D, and the two committed without C. B was then wiped and asked only C. The roll call now
  waits for learners too.
- **The best log may be a learner's.** Then no candidate could ever match it. Only voters' logs count now.
- **Syncing at start does not make a killed process's last frame durable.** If that sync fails, the next succeeds without
  writing anything, and a later power loss looked like damage. Recovery now writes the frame again.
- **An idle disk has nothing to forget.** So at first the counter rose only while something was written, and an idle
  node never synced. One of 2,000 whole-cluster seeds then lost writes: the snapshot was taken while idle, and every
  write came after the witness had left. The counter now always rises, at four small fsyncs a second.
- **A removed replica can have a higher term than the leader.** It ignored the leader that added it again, and the move
  hung.

## Files overwritten in place

The independent promise check lost an acknowledged write this way: C dies, B's files are copied, A and B take a write,
A is paused, and B's copy is written back over its files. The `identity` file kept its inode, and C remembered nothing
later than the copy.

Having C refuse to vouch for a disk it had long lost sight of would close this, but would also stop an honest B and C
while A is away ([it now does so after a reboot](#snapshots)). Comparing the directory's change time with the log's would raise false alarms, since the node changes
the directory for other reasons. So the node touches the `identity` file just after each mark is synced, and records the
mark's wall time in the log. A restore cannot set a change time back. Whether it rewrites that file or skips it, the
file ends up later than the restored log. A true volume snapshot takes the change time back too, and stays undetectable
without a witness.

The first version looked only at the `identity` file. The repeated check beat it with a restore that skipped that file,
of a copy made 70 ms before the node died. So the newest segment's change time counts too. Its price is a false alarm if
a node crashes just after a stall of over a second, which makes that node wait for both peers.

## Catching up before voting

Release 0.1.0 let a forgetful replica vote once the roll call was done, for any candidate as complete as the best answer.
That is safe, but the promise is that it catches up first. Simply refusing its vote would deadlock wherever no leader can
be elected without it: a group of two voters, or one whose other voter has just died. So a replica with no leader copies
entries straight from a peer (`LogCopier`).

## Snapshots

Seven staged cases failed on the code of 0.1.0 (`SubtleLossTest`): snapshots taken while the third replica was away, a copy put
back within milliseconds, a damaged last frame, and the early vote.

The three nodes alone cannot close this. Let C leave, snapshot B, let A and B write on, stop A and restore B. All that B and C
then hold is what they would hold had A and B crashed at the moment of the snapshot. A rule either serves in both cases or
in neither.

| Option | Verdict |
|---|---|
| Every restart waits for all three | Closes it, but a group would not survive a restart with one node away |
| The two that go on first record that the third is absent | Needed, but the record goes back with the snapshot. It only says whom to ask |
| A restarted node needs a witness that was in touch to the end | Leaves only snapshots from the moment of leaving. But an honest restart beside a laggard would wait too |
| Compare files' change and modification times | Catches `cp -a` at any speed, but not plain `cp`, nor a snapshot. Not built |
| Record the boot ID and the mount | Misses a rollback without a reboot or a new mount. Not built |
| Note the log's length in the machine's memory | Exact for every kind of restore, and for a damaged last frame, at one small write a sync. Gone after a reboot |

We built the last, and the third for when the note is gone. So a killed process never costs more than it did. What is new
in cost is a reboot beside a laggard, with the only witness away. We chose to serve after a power loss of all three,
though a snapshot from that very moment looks the same.

To measure what is left, B's snapshot was moved in steps of 125 ms around C's power loss, with 20 simulated seeds each:

| Snapshot, from C's leaving | -500 ms or earlier | -375 | -250 to 1,000 | 1,125 | 1,250 | 1,375 | 1,500 or later |
|---|---|---|---|---|---|---|---|
| Runs that served without the writes | 0 | 6 | 18 to 20 | 13 | 10 | 4 | 0 |

On real processes, a copy put back with `cp -a` 40 ms after it was made now waited for A and lost nothing. With the files
left alone, B and C served.

Three wrong guesses:

- **A log that reaches the note is whole.** Not if the note is outdated, because the directory has since run under another
  path or on another machine. A note now vouches only for a log that ends at most one frame after it.
- **A witness's word is not enough.** It has heard nothing of the disk's last half second. A snapshot from then passed with
  all three nodes present, and could elect the laggard. So every starting replica first catches up with the best answer,
  and gives that up only if nothing comes for two seconds.
- **That was at first done only after a reboot.** But a restored node that is killed once more has a note again, which
  vouches for the restored log. It is now done at every start.

With the note ignored, 3 of 200 fault seeds fail; with the witnesses ignored, 37 do.

## Two disks at once

Two disks in doubt now stop the group, and `accept-loss` reopens it. Three copies still open by themselves: nothing but a
deliberate restore does that, and 0.1.0 promised it.

The lost entries may have been applied on a node that later returns, and Raft cannot truncate what is committed. Appending a
special entry would have needed a rule for that on every replica. A checkpoint at a far higher index needs none, is atomic on
disk, and is the one place where the state machine can move its counters on.

- The counters leap by the clock and not by a fixed step, or a backup restored twice would repeat itself.
- They leap at the next entry and not at once, so a cluster that was only moved gives the same answers as before.
- A spread tenant cannot be rebuilt from slices of different ages, so it is fenced. Without that, a slice would have taken a
  write set on top of missing ones, or ignored it as a repeat.
- The fence has a price: backups taken while a spread tenant was being written to left it refusing writes in 4 of 20 runs.
- The term and index at first leapt by fixed steps. Two reopenings of one backup then had the same position, and a node
  that returned from the first kept its own history. They follow the clock now.
- Each counter then took the higher of the clock and a fixed step. After two reopenings it was up to 36 hours ahead of the
  clock, and the [promise check](promise-check.md) saw positions and IDs repeat. The step is now only for a clock that is behind.
- In 11 of 3,000 seeds a second `accept-loss` came just after the first had worked. It acted on old answers and reopened the
  group again, while the other two elected a leader of their own. A group now counts as stalled only two seconds after it last released a
  replica.
- A disk that had ever forgotten founded every later group in doubt, since it might have held it before. Once two doubts
  stopped a group, one lost disk and one absent founder were enough, which 1 of 1,500 seeds showed. A node now asks the
  control leader which groups it may have held, and founds later ones without doubt.

## A machine lost during a move

A move used to remove the old voter first, because MicroRaft commits with two of four voters. Either of the remaining two
could then stop the shard for good.

Electing with the learner's help would have been joint consensus, written around a library that lacks it. Instead MicroRaft
is told of a fifth voter that never answers. It then needs three of the four real ones for everything, which is the ordinary
change of one member at a time. Without the phantom, `fourVotersCommitOnlyWithThree` fails, though 200 fault seeds do not.

A voter that has already failed still goes first. With it counted, the learner would be needed as well as the other two.
