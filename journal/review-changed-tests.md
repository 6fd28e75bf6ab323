# Second reading of changed tests, and a trial of the manual

The verdicts are model-labelled, by a reader who wrote none of the changes.

## Changed tests

| Test | As strict as before? | What was done |
|---|---|---|
| `PartingWordTest` (757f1081, 38d452de) | **Not quite.** The old case began with a write after a vouch without the witness, which is now rightly refused. But no successor had an absent witness catch up and then refuse the old snapshot | A new case has the old steps, with `accept-loss` where the vouch sufficed. The case of a vouch beside the witness now also ends with the snapshot. Both pass |
| `ForkTest` (0b8a553d) | **Weaker in one point.** It asked what a handshake would say, but not whether one took place. A node that fell silent would have passed, with no problem listed anywhere | The simulated network now shows refused handshakes. In all of 40 seeds, handshakes are still refused as `forked_history` 10 to 40 seconds after the fork. The real `Gatekeeper` lists each such refusal as a problem, so the nine failures were the test's |
| The Python fault test (aa66b580) | Yes. Every event must still appear unconcealed and in order. A link that first came after its erasure would be missing, and fail the comparison. It would miss only an invented event that names an erased login | Nothing |
| `Cluster.lacksNoGroup` (bf9a2997) | Yes, for every shard that can hold data. It excuses one only if the catalog gave it up before it opened and that node knows no tenant on it. The checker still demands every acknowledged event | Nothing |
| `LookupTest` (fe55f90f) | Yes. Its replies and assertions are the same. The two lanes now wait 6 and 6.5 seconds, so they can still be told apart | Nothing |
| `LostColdFilesTest` (82c0e57d) | Yes for its subject, the abandoned cold files. It is a change of timing: a simulated second before the first kill. The old test also demanded that the last write keep its positions through an accepted loss of two disks, which is not promised | Nothing. It was read, and not run |
| The search for purged values (08500cd4) | Yes. A whole value is still found, and the first step demands values in logs, scratch files, cold files and the archive. It does not demand them in a checkpoint, and a value cut by a block's end is missed, as it was before | A `grep` that was killed or overflowed its buffer counted as finished. It now fails the check |
| Several loops in `faults` (6c6a81fa) | Yes. Its workload, faults and limits are the same. Nodes get one, two and three loops, and `--loops=1` still overrides that | Nothing |
| Several loops in the seeds | Yes. Five of seven seeds keep one loop, and all have the same checks. But the seeds that purge are among those five, so **no seed purges on several loops** | Seeds 1 to 30 passed with both forced on, once. The erasure check covers it on real nodes, with `IDGRAPH_TEST_LOOPS` |
| `ReplicationTest.aLeaderKnowsThatBothFollowersAreBehind…` (74cdf66e) | Yes, under [the new rule](collapse.md). It keeps every old demand, and adds that one follower is not enough. It caught a leader that counts a silent follower, and one that needs only one. But the rule's two seconds could be removed unnoticed | `followersCountAsBehindOnlyAfterSecondsAndUntilOneCatchesUp` catches that, and also demands that the signal ends |
| The [fix of a restore's repairs](bugs/restore-drops-a-passed-on-repair.md), with `TaskListTest` (34ddd255) | It changes no old test, and the fix is sound. A kept split counts only from the first unrepaired position, so it makes no pair due that a waiting split did not. Tasks of erased members are already withdrawn, and no release has this list | Nothing. It was read, and not run. The test checks the list alone, so only the seeds cover the whole restore |

## On real nodes

Three local nodes had a whole tenant and one on four shards. Each went through these steps, and the home's leader was
killed during each step.

| Step | Result, for both |
|---|---|
| Import of a folder with 60,000 people in six parts: gzip, UTF-16, a byte-order mark, four delimiters, three line endings, and logins with commas and quotes | The CSV export had exactly those profiles |
| 20,000 links with `profiles=true`, most of them wrong, beside another key's right ones | No profile ID was wrong or absent |
| `revert` of that key, twice: 9,169 held and 6,831 linked pairs | Every profile was as before, with its ID and the other key's links |
| CSV export | It failed with exit code 1 and left no file. The next one was right |

One node restarted with `--warm-up 3`, and all replicas were equal in the end. With one node dead, a killed node served
again at once if its `--note-dir` was kept, and waited if that was emptied. A missing directory and one on a disk were
refused.

## What was corrected

- Excel's lock file, `desktop.ini` or `Thumbs.db` stopped a folder's import with a misleading message. They are skipped.
- The manual's import example named a column that its sample file lacked.
- `changes` prints no cursor, which the manual did not say. The warehouse recipe uses HTTP for that reason.
- The shorter manual had lost some limits and steps of folder imports, `revert`, backups and recovery. They are back.
