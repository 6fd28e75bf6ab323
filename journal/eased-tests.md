# The tests that 0.5.0 eased or removed

Between 0.4.0 (`1470ceb1`) and 0.5.0, many failing tests came to pass because their setup or demand changed, and 24 test
files went. A model that wrote none of those changes compared their assertions. The verdicts are its own.

Most of the eased tests had been expected to fail, so the easing hid an open fault and caused none. The successors
stay, since they test a remedy or a refusal. The old demand now stands beside each. † marks a test that is expected to
fail. Each such failure was read, to see that the demand fails and not the setup. No fix was tried here.

Three demands that 0.4.0 met are no longer met:

- A stranger who signed in on a guest's tablet while her email was blocked gets her profile once he names her phone.
- Founders on unmarked snapshots serve without waiting for the members that they know of.
- The only node of a zone fills past 64%.

More people also stay split, since a browser no longer joins their identifiers by default.

## Changed tests

| Test | What changed | Now |
|---|---|---|
| `DiskEvidenceTest`, a snapshot with its memory | The machine was given a reboot | † `UnseenRollbackTest.norDoesAMachineThatGoesBackWithItsMemory`: 3 of 8 acknowledged values are lost |
| `DiskEvidenceTest`, a fast clock | A plain start became a restore | † `norAreTheyWithoutARestore`. It stalls, though one disk has everything |
| `SecondFaultTest` | A power loss became a clean stop | † `soItDoesAfterOneOfThemLosesPower` |
| `OverwrittenWriteTest` | It asked for another digest, in place of 410 | † `norAPosition` |
| `LateMemberTest` | Snapshots that had to wait now had to serve | † `unmarkedOnesLeadNoGroupThatHasMoved`. In return, five of six nodes serve after a power loss, which 0.4.0 failed |
| `LaggingReplicaTest` | The other follower was killed first | † `orIfNoNodeCouldReplaceIt` |
| `MemorySharesTest`, four blocks | Success became a refusal | † `aStarThatGrewInOneBurstCanBeBlocked` and the next three |
| `MemorySharesTest`, a recovery | It got an archive and `--free-first` | † `aTenantThatFitsItsNodesCanBeRecoveredWithoutAnArchive` |
| `RevocationTest`, a node that wakes | Nothing. A fix made it pass | As strict |
| `RevocationTest`, two nodes cut off | Shards were moved off them first | `norTwoThatMayShareAShard` passes without that |
| `WriteOrderTest` | It used an admin key | Already strict again, for every kind of key |
| `MemoryBudgetTest`, uploads | The key moved from the body to the head | † `strangersFromTheSendersAddressLeaveRoomForABatchWithItsKeyInTheBody` |
| `MemoryBudgetTest`, tables | 92 bytes became 94 | Left: it measures a cost |
| `ImportTest`, two numberings and an only phone | Two people became one | † both cases of `ImportedStrangersTest` |
| `ImportTest`, six cases on office phones | They went | Such a file is refused until the user chooses. If he chooses the office phone, only the rules guard it |
| `UnnoticedHubsTest`, a filler's hash | It took a listed domain | † `theHashOfAFillerIsLeftOutOfLinksAtAnyDomain` |
| `UnnoticedHubsTest`, a slow hub | An operator blocked it | † `anEmailThatAFewStrangersADayGiveIsBlocked` |
| `RoomTest` | The bound on the fullest node went | † `theOnlyNodeOfAZoneTakesWhatItHasRoomFor`. It contradicts the successor, which keeps three zones, unless writes are refused earlier |
| `BlockedTownTest` | It took `weak_joins: any`, and 12 became 26 | † `onlyAFewStaySplitByDefaultToo`: 1,655 are split, where 120 were allowed |
| `rebalancing` | Its load is rationed | Left. The steps and verdicts are the same, but it no longer reaches full nodes |

## Removed files

| Test | What it demanded | Now |
|---|---|---|
| `IndistinguishableTest` | Eight right answers, all † | Back. Two pass, five are †, and the restamped link is in `LookalikeEventsTest` |
| `WaitingPiecesTest` | A block hands nobody to a stranger, and pieces join again | Renamed `BlockedCustomersTest`. The old file was run whole: one case merges strangers, and the other failures are splits. † `aStrangerWithTheFirstClaimDoesNotLinkByAnotherPair`, and two cases for the splits. Her first email still keeps its place, which is tested again |
| `NodeIdClaimsTest` | Two peers do not turn away both processes † | Back, † |
| `MoveOfAnEarlierTermTest` | A late answer does not make a move twice | Back, with the question for room that replaced its own. It passes |
| `ControlLossTest`, keys | Revocations outlive restores | `RestoredKeysTest` lacked three cases. Two pass, one of them by waiting. A restore of every node with `--keep-keys` is † |
| `ControlLossTest`, names and homes | A lost tenant keeps its name and ID | `RestoredNamesTest` and `GrownClusterLossTest` are as strict. Restores under wrong clocks are † in `OpenRecoveryIssuesTest` |
| `LostHistoryTest` | A node of an abandoned history is kept out | `ForkTest` is stricter, and passes the three that were †. A node that a restore left out no longer comes in: † `aRestoreWaitsForNodesThatJoinedAfterItsCopies` |
| `LateSuccessorTest` | Late nodes cost no acknowledged write, and a tenant is never unknown | `RestoredRecoveryTest` has it for nodes that take part. For the rest, `theirLateStartCostsNoWriteOfTheRestoredCluster` is new, and passes |
| `OldRecoveryRestoredTest` | Half a replay serves nobody | `RestoredNamesTest` is as strict, and passes both that were †. The original returns as `lost-ID`, and not under its name |
| `CopiedClusterTest` | A copy and its source stay apart | `RestoreBesideTest`, `RestoreTest` and `IdentityTest` are as strict |
| `SharedPhonesTest` | `import` leaves out a phone of two logins | The rules now part them: `aGuestLeavesALoginOnceTheirPhoneHasMetASecond` passes. Weaker, since that waits for repair |
| `PhoneReadingTest` | That search reads every spelling | Gone with the search |
| `WriteWindowsTest` | The sizes of a window that is gone, and that a full tenant holds up no other | `WriteWindowTest` has the second. Its own bound on a flood's wait rose from 350 to 700 ms, and is left |
| `SalvageTest`, `RandomSalvageTest`, `HalfRestoredSalvageTest`, `ReinstatedSalvageTest` | A salvage keeps what no lost entry touched, and joins no strangers | With an archive, `ArchiveRecoveryTest` demands an equal export. Without one, **not restored**: no call is left that could meet the demand |
| The six `Salvaged…Test` | It keeps blocks, households, ignored times, marks, outcomes and retries | The same |
| `RecoverCallTest`, `SalvageCommandTest` | A salvage happens only when asked for | Gone with the option |

No planted bug of 0.4.0 is gone. Five were rewritten so far that Git does not show them as moved, and each still
makes the same kind of mistake. `waiting-write-set-passes-for-logged` came and went with its fast path.

## Losses that had no test

| Case | Test |
|---|---|
| Unmarked snapshots of every disk | † `UnseenRollbackTest` |
| A snapshot that is vouched for, or on a trusted disk | † two cases there, and a control that passes |
| A witness that was named as gone, or replaced | † two cases there |
| Nodes that a restore gave up still run | † `GrownClusterLossTest.nodesThatARestoreGaveUpAcknowledgeNothingThatItLacks` |

## The simulated operator

| What it does | Does the manual say so? |
|---|---|
| Recovers or discards a tenant whose creation a restore cut short | Yes, in step 5 of the recovery page. It does so only if the creation was never acknowledged |
| Lets `recover --yes` drop writes that were acknowledged after the disks died | Yes, and only after an exact recovery was refused. Those writes are lost all the same |
| Decommissions destroyed nodes before a purge | Yes |
| Vouches for disks that were not rolled back, and names destroyed nodes as gone | Yes, in steps 1 and 2 |
| Empties a founder's disk that went back to before its first start | The manual says only to start the node, and to follow the problems that are listed. The operator emptied it unprompted, and now waits for the peers' refusal, which says to. † `FounderRollbackTest.itCatchesUpAlone` has the demand |
| `backups` demands that a finished restore of one tenant refuses its repeat | Yes: it never replaces a tenant, and the copy must still be exact |

With that rollback forced at the start of 24 seeds, 23 passed, and the operator emptied 20 disks. In the other, the refused
founder's file `cluster` was damaged before the operator came. It learned the right cluster from its seeds, which
`IdentityWatch` counts as a change that nobody asked for. That check was left as it is.

## Upgrades

`SavedRecoveryTest` and `UpgradedAgainstNewTest` are newer than 0.4.0. Their gaps remain: the first replays no real log of
0.4.0 and demands 410 from two feeds, and the second has no earlier blocks or introductions.
