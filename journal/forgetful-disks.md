# Forgetful disks

## The problem

Raft assumes that a disk keeps its promises. Let only A and B hold a write, stop A, and bring B back empty or old: B and
C elect a leader and the write is gone. All three Raft libraries that we tried lost 10 of 20 acknowledged writes this way.
Yet B and C must serve if B has merely restarted.

## What to do about a disk in doubt

**The plan: come back as a new member.** The disk gets a new identity, joins as a learner and replaces its old self. We
did not build it, because of three cases that fail on paper:

- Three directories restored from backup are three strangers, and nobody is left to let them in.
- A move passes through two voters. If one of them loses its disk then, there is no majority to replace it.
- Every repair itself passes through two voters.

**Built: a roll call.** Whatever a replica once voted for or acknowledged, another voter asked it to. So if it hears from
all the other voters, their highest term and best log cover every promise it can have forgotten. It takes that term, and
votes as if it had that log until it really has. The idea is close to recovery in Viewstamped Replication. It needs no
change of members and discards nothing, so a false alarm costs only a wait for all three nodes.

When two of three disks are empty we could open with the third. We chose to stay down, since the third may lack
acknowledged writes and would hand out profile IDs again. Two *old* disks do open, because a restored backup looks the same.

## How to notice

| Evidence | Catches | Misses |
|---|---|---|
| No record of the group | Empty disks | Old ones |
| A file's inode and birth time | Any copy of the files, with no witness | Volume snapshots |
| A counter that peers store | Snapshots older than what a peer last heard | An old disk that restarts and counts past that |
| The counter, with a random ID for each start | That too | Snapshots newer than what the answering peer last heard |

All are used but the plain counter. `docs/storage.md` lists what is left.

## Wrong guesses

The first 200 fault seeds passed. The next 5,000 had five failures, and 15,000 more after those fixes had three.

- **"All other voters" is not enough.** One seed in 15,000 lost an acknowledged write. With voters B and C, B promoted
  the learner D, and the two committed without C. B was then wiped and asked only C. Short of three voters, the roll call
  now waits for learners too.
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
while A is away. Comparing the directory's change time with the log's would raise false alarms, since the node changes
the directory for other reasons. So the node touches the `identity` file just after each mark is synced, and records the
mark's wall time in the log. A restore cannot set a change time back. Whether it rewrites that file or skips it, the
file ends up later than the restored log. A true volume snapshot takes the change time back too, and stays undetectable
without a witness.

The first version looked only at the `identity` file. The repeated check beat it with a restore that skipped that file,
of a copy made 70 ms before the node died. So the newest segment's change time counts too. Its price is a false alarm if
a node crashes just after a stall of over a second, which makes that node wait for both peers.
