# A second reading of the faults that were called impossible

Model-labelled. After 0.5.1, a triage of the known issues held that 32 faults cannot be fixed: either a node cannot tell two histories apart, or the safe side would stop ordinary work. Of 11 more
it held that an old release never stored the evidence. A model that had written none of this read their tests, the earlier arguments and, where noted, the code. It asked two things of each: does a node have
evidence that it ignores, and is there a cheap safe default? Only the two fixes and the sampling below were tried on real nodes. The faults that stand are now in the [fault model](../docs/guarantees.md#fault-model) or in
[What the rules cannot know](../docs/concepts.md#what-the-rules-cannot-know), and keep their tests.

## Refuted

| Fault | The two histories | Why the argument fails |
|---|---|---|
| A lone snapshot lacks later erasures | Nobody was erased since; or somebody was | They are alike, but the node knows that it cannot know (`TenantRestore`), and stopping costs one option. [Fixed](bugs/lone-snapshot-revives-the-erased.md) |
| `import` believes a cut ID | The file ends in login 12; or was cut inside 1207 | The triage weighed only refusing every file without a last line break. One row can be refused, and the longer IDs above it are evidence (`CutEnd`). [Fixed](bugs/import-cut-last-column.md) for those |

The rest of the second stands: a cut email, a cut ID that is as long as all above it, and a file of under 21 rows. Only refusing every last row without a line break would catch them, and CSV allows such rows.

## Disks and nodes

*x* is an acknowledged write that no archive has.

| Fault, and test | It is right to go on | It is not | What was tried against it |
|---|---|---|---|
| Unmarked snapshots (`UnseenRollbackTest`) | All nodes lose power | All are snapshotted, write *x*, and go back | The time since the last write is long after any outage too. Peers and the archive are already asked. Waiting needs an operator after each power loss |
| Revoked keys after them (`UnarchivedRollbackTest`) | The same | A key was revoked in place of *x* | Suspending keys after each power loss stops every sender |
| Memory goes back; a clone ran elsewhere | B restarts beside a dead A | B wrote *x* with A, and went back with its note | A limit on the note's age fails, since a paused machine's clock stands still. The other choice stops every restart beside a dead node |
| A false `vouch`, a trusted disk | The word is true | It is not | The word is asked for only when all evidence has run out, and a peer's evidence already outranks it |
| False syncs | Power fails before *x* | It fails after two disks claimed *x* | Reading back gets the disk's cache |
| A flipped bit (`WrongEntryTest`) | The client sent this value | Memory changed it | The test flips it between nodes, where a checksum would pass the test. But `TcpNetwork` demands TLS beyond loopback, so only memory is left, and parsing precedes any checksum |
| Nodes that were given up (`GrownClusterLossTest`) | Two of three have lost a dead third | The third is being restored without them | The lease on keys stops only a minority |
| Newer nodes start late | No node joined after the copies | Some did, and start after any wait | The operator could state the number of nodes, which is the same word as holding a seed back |
| An abandoned archive (`ArchiveLimitsTest`) | Its cluster died when it ended | Its cluster went on, and revoked a key | Its age fits a late restore too. Always demanding `--keep-keys` would make the option a habit, and silence the cases that have evidence |

## Restores

| Fault, and test | One history | The other | What was tried against it |
|---|---|---|---|
| Erased people and revoked keys, with no archive (`OpenRecoveryIssuesTest`, `RestoredKeysTest`) | Nothing followed the copies | An erasure or revocation did | The safe side is the default: keys are suspended until the operator speaks |
| Positions repeat | A first restore | A second, after clocks went back and machines rebooted | A random leap makes reuse unlikely, but orders nothing |
| A spread tenant's shards go back (`ArchiveRecoveryTest`) | No twin is needed | Some links are on no disk | The tenant is set aside, and gives no wrong answer |
| Disks from the middle of a recovery (`RestoredRecoveryTest`) | **No twin** | The old records would be an exact prefix | It stands by cost alone, after three disks went back. Keeping the old records for any later restore keeps erased people for ever, and doubles the memory |
| A dropped write returns (`UncertainTailTest`) | Its confirmation is on the lost disks | It never had one | Dropping it loses an acknowledged write. Keeping it applies one whose sender got no answer |
| A successor's keys (`ColdRestoreAccessTest`) | The folder is a successor's | It is a drill's | The safe side is taken, and keys can be made again |

## Matching

| Fault, and test | One history | The other | What was tried against it |
|---|---|---|---|
| A slow filler (`UnnoticedHubsTest`) | One reader clears eight cookies a day | Eight strangers give a till's email | A lower rate only moves the line |
| Words for nobody, and their hashes | A customer is called `nil`, or has this hash | A program printed it, or hashed a filler | A tenant could learn the hash of a filler that it has seen in the clear. Senders that hash do not send the clear form |
| A write key lies (`IndistinguishableTest`) | The link is true | It is not | Sparing a confirmed email from a block fails, since the liar can confirm too |
| Placeholders (`IndistinguishableTest`, `BlockedTownTest`, `BlockedCustomersTest`) | Her own email, or her own browser | A gift, or a shared browser | The hold is taken |
| Invitations (`SecondEmailTest`) | A customer invites 20 friends | A till serves 20 | The block is taken, and one confirmed email prevents it |
| Her email stays held after a revert (`RevertRetriesTest`) | The range's email was wrong, and the next is hers | The range's was right, and the next gets a gift | A revert retracts right pairs too, so it is no evidence. The hold is taken |
| A merged-away ID | The reader got it for its owner | The reader took it for the survivor's | The other choice shows one person's profile to another's ID |
| A suppressed email (`OpenRemovalIssuesTest`) | She has a new account | A stranger sends her a gift | Linking the rest tracks her again. The result says `erased` |
| No return between a fast device's times (`LookalikeEventsTest`) | The device made the link before her erasure, and queued it | She has come back | The test's reason, that only the span's ends are kept, looked like ignored evidence (`EventTimes`). But a list of the times that came would let in the old links that had not come yet. It stands for that reason |

## Senders and Kafka

| Fault, and test | One history | The other | What was tried against it |
|---|---|---|---|
| A link with a new `ts` (`LookalikeEventsTest`) | It is resent | It is a new sighting | With an `id` there is **no twin**, only a cost: [2 TB a day for each replica](lookalike-events.md). The promise demands the same `ts` |
| An `unlink` or `block` after a loss | It was acknowledged, lost and resent | It waited in a queue | Only the lost log differs |
| No `sent_at` (`GivenUpCallsTest`) | It was sent late | The network held it | A connection's age is no evidence, since clients keep them open. Demanding the field refuses `curl` and every vendor's SDK |
| `at_least` across connections (`ReadPositionsTest`) | Two clients | One | One floor for the node would pass the test, but not help across nodes. A floor for the cluster is a default read |
| A cut tail (`CutLogTest`) | The tool skipped those records on purpose | The cut came after it | An offset without a leader epoch says nothing of what it followed |
| Retention (`SharedTopicTest`) | No twin is needed | The records were never acknowledged | Any other store for them fills too. The source logs the gap |

## Old releases

| Fault | One history | The other | Verdict |
|---|---|---|---|
| A revert only names a pair; the console's check; a policy's 503 | | | Gone with level 1 |
| Rival held pairs (`UpgradedAgainstNewTest`) | A pair first came at 1, and again at 3 | It first came at 3 | Stands. Only the latest time was kept |
| A hub's hashed emails (`UnnoticedHubsTest`) | Its retracted partners were hashes | They were cookies | Stands. Counting all blocks people with many cookies |
| A refused erasure (`LateEventsAfterErasureTest`) | It was refused, and is resent | A split overtook its first delivery | Stands. [Three rules](bugs/refusal-before-finalize-acted-later.md) that took the safe side each refused real erasures |
| A suppressed filler (`OpenRemovalIssuesTest`) | This link was dropped | Another was | Stands. What counts late is a true link |
| Late expiry | The cookie was seen alone lately | It was not | Stands. Expiry cannot be undone, so late is the safe side |
| No return for 30 days after an upgrade | A fast link came before the upgrade | None did | Stands, on the safe side |
| The history of a tenant of 0.4.0 (`SavedRecoveryTest`) | No twin is needed | Its log lacks what a replay needs | Stands. Readers get 410 |
| Old held pairs slow an erasure (`UnlistedPartnersTest`) | No twin is needed | Only a walk finds them | A delay. One walk at the upgrade could list them, and was not built |

## What stays a bug

These wrong results can happen inside the fault model, and stay in the known issues until they are fixed.

- `import` can miss a device model whose rows lie far apart in a large file. The evidence is in the file. A dry run caught a model in 24 rows that were 130,000 apart, and passed it at 210,000. It has no test.
- Nodes whose clocks are unconfirmed [log their own time](bugs/unconfirmed-clocks-date-events.md) as `received_at`. [Fixed since](bugs/unconfirmed-clock-believes-a-fast-sender.md).
- A `revert` between two times believes such dates, unless they are out of order. [Fixed since](bugs/revert-by-wrong-clocks.md), where anything shows it.

Three more were on this list, and were then fixed: two in which [a revert freed an identifier](bugs/revert-frees-an-identifier.md), and a card that brought a recipient's phone
(`OpenSecondContactsTest.norOneThatAThirdLoginHasNamed`).

The revert's fix leaves one case as unknowable, in which another key has only repeated a right pair of the range. Only its argument was read. The histories are alike once the full log is gone. But a safe side exists,
since the freed claim could stay held until it is confirmed, at the cost that each victim of a bad deploy must confirm her email. So it is a choice, and the one case here in which the rules merge although they could hold. [That side has since been taken](bugs/revert-holds-freed-claims.md).
