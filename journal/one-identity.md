# One identity, one history

## The problem

Release 0.4.0 let a cluster go back under its own ID. Copied directories reopened by themselves, so two histories could meet, and the code
guessed which was wanted: by clocks, by which directory was copied from which, by who had a control leader first. Ten rows of the known
issues came from those guesses, and six of them lost data. Each fix had added a mechanism. Only the operator knows which history is wanted.

So whatever goes back now gets a new ID, by a command, and two IDs never talk. The `package-info.java` of `control.identity` has the steps.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does identity live? | In `control.identity`, behind `PeerScreen`. The simulated network does a handshake too | In the TCP layer, as before. No simulated test could see it, and its tests had to hand descriptions from node to node |
| What does a sealed node run? | The whole node, with every lane but one closed. It loads its states meanwhile, so a damaged checkpoint is known before it reports | A separate small server. It would need its own API, keys and disk reader |
| Who makes the plan? | The first listed node that is not gone, once all have saved and reported the same directory version and the same gone nodes | Numbered runs, as in Paxos. The set of gone nodes only grows, so it does the work of a run's number |
| What is the new ID? | Random | A hash of the plan. Two restores of one backup with one word would get the same |
| How does a group restart? | All members become unproven, the heir writes a base, and the ordinary roll call does the rest | The pledges of `accept-loss`. They live in the heir's memory, so a kill after the base needed a second reopening. They also guard against an earlier history, which cannot reach this ID |
| Which groups restart? | All | Only those that cannot go on. That saves one checkpoint of each shard, and needs a second path through every step |
| When are promises voided? | Before the plan is saved, once | At each start with a plan. A disk that was damaged later would pass for sound, and an heir could write a second, different base |
| Do empty nodes take part in the plan? | Yes, as stand-ins with seals | Joining afterwards, admitted by the heir. Two of them could then elect a leader, lose their disks, and be admitted again |
| How is a fork seen? | The directory keeps the last 64 ranges of versions that it leapt over. A version inside one is from another history | A list of doubts. Replicas replay old logs from different checkpoints, so their lists would differ after an upgrade, and look like forks |
| What does a duplicate process do? | It gives up its proof, waits 5 to 10 seconds, doubling to 10 minutes, and claims again as if restarted | One control entry that names the holder. A handshake would then need the control group, which needs handshakes |

A leader leaps by up to 2^28 versions and then makes a few changes, so a foreign version misses every skipped range with a chance of about
the number of changes in 2^27. A node that is more than 64 leaps behind is let in, like any other that is behind.

## What went wrong on the way

- **Three old snapshots planned without the newer nodes.** Their directory listed only themselves, so they agreed at once. A node that hears of a newer
  directory now asks for it, and the plan waits 5 seconds after the last listed node. A later one is refused and keeps its data.
- **The newest version is not always the wanted directory.** A control group of unmarked snapshots leaps past the nodes' copies, and so outranked
  the copy that still had a tenant. The heir now prefers the copy if its own log has skipped that version.
- **An empty node stopped gathering before it had joined,** since it was not sealed yet. It now dials its seeds until it is in a cluster.
- **A restart looked like a power loss,** as all its members are unproven, and would have leapt twice. A log that ends in a base raises no doubt.

## What was checked

`RestoreTest` passed 300 seeds of kills and power losses around the plan, and 300 in which the plan's maker is cut off and given up.
On real processes, five nodes of release 0.4.0 with a whole and a spread tenant were backed up, and upgraded in place with the same ID and positions.
The backup was then restored twice on new ports beside its running source. It served after 13 seconds on three shared cores, and after 29 with eight kills.
Both gave the backup's exports, and the source lost nothing. A returning old node, a late marked node and a duplicate were refused and kept running.

## What no node can tell

| Case | Why not |
|---|---|
| Several unmarked snapshots across a reboot | Each disk is, byte for byte, what a power loss at that moment would have left. Refusing them refuses every power loss |
| Memory that goes back with its disk | [It looks like a pause](bugs/k2-left-behind-directory.md) |
| A snapshot that was vouched for, or a false fsync | The node was told that the disk is current, and has no other witness |
| Nodes that a restore left out | They cannot be reached, and to them the others look dead |

Release 0.4.0 waited for every listed node after a power loss, to catch the first case when a newer node was merely late. One dead machine then
stopped the whole cluster. Now it stops its own shards, and such snapshots can serve until the fork screen reports them.

## Tests that went or changed

| Test | What covers the same harm |
|---|---|
| `LostHistoryTest` | `ForkTest`, which starts the late node for real. Its cases of a node that is let into a restored cluster now expect a refusal |
| `CopiedClusterTest`, and the cases of `GatekeeperTest` on cluster IDs and copies | `IdentityTest`, `RestoreBesideTest`, `RestoreTest` |
| `GatekeeperTest.callersDecideOnlyOnceASeedHasAnsweredThatIsEmptyToo` | Callers never decide |
| `NodeIdClaimsTest` | Two peers can still turn away both processes. `GatekeeperTest` shows that one returns |
| `RestoreBesideTest`, `RetiredSeedsTest` | Rewritten: copies wait, and marked ones never meet the running cluster |
| `LateMemberTest`'s wait for every node, `LeftoverReplicaTest.unmarkedSnapshotsAndNewerNodesThatStartMuchLaterEndWithOneHistory` | Marked snapshots wait, and unmarked ones meet the fork screen, both in `LateMemberTest` |
| `LeftoversTest`'s two restores after growth | `RestoreTest.snapshotsOfDifferentMomentsGoOnFromTheNewestDirectory` and `nodesThatWereLeftOutAreRefusedAndKeepTheirData` |
| `DoubtTest.restoresOfOneBackupLeapToDifferentPlacesWhateverTheClockSaid` | Moved to `RestoreTest` |
| `DoubtTest.aRestoreSoonAfterAnotherDoesNotOutrankALaterOne`, and `CatalogTest`'s order of two restores | Nothing is ranked |
| `DiskEvidenceTest`'s two expected failures | One passes as a restore. The other shows that a reboot makes the snapshot harmless |
| Others that relied on copies reopening | They mark the directories, or accept the loss |
