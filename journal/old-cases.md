# The old cases on 0.5.0

Model-labelled. Testers of 0.3.0 and 0.4.0 left 169 scripts, each of which shows one bug on real nodes. All ran against the new restores and rules, on a crowded
machine, and 147 held. This page accounts for the other 22, and for one that failed only once.

## Cases that the new restores end

Each puts copies back, or loses the control group, and then waits for the cluster to reopen with no token. It now waits and says what to run. We ran each
again with `mark-restored --token` as the only new step, except where the last column says more. A node's note has the same name as before, so their reboots are still real.

| Case | The same harm is covered by | With the new steps, on real nodes |
|---|---|---|
| `copy-unnoticed-without-birth-time` | `FileDiskTest.tellsACopyThatGotTheSameInodeWhereThereIsNoTimeOfBirth`, `RestoreTest.unmarkedCopiesWaitAndSayWhatToRun` | The unmarked copies wait, and marked ones leap |
| `restart-during-restore` | `RestoreTest.itSurvivesKillsAndPowerLossesAtAnyStep`, `RepeatedRestoreTest.killingEveryNodeAsTheShardsReopenTakesNoFurtherCommand` | Holds |
| `positions-again-after-restore` | `AcceptedLossTest.aLostTenantThatIsMadeAgainOnANewShardLeapsToo` | Holds |
| `k21-clock-at-reopening` | `RestoreTest.restoresOfOneBackupLeapToDifferentPlacesWhateverTheClocksSaid`, `oneFastClockDoesNotMoveTheEra`, `RepeatedRestoreTest.norDoesOneWhoseClocksWereFastAtAnEarlierRestore` | Holds |
| `k21-restore-after-backfill` | `LeapTest.noBackfillReachesTheIdsOfALaterRestore` | Holds, at 47,000 new profiles a second |
| `k6-revoked-key-returns` | `RestoredKeysTest.aRevocationThatAnyRestoredNodeKnowsOfHolds`, `RestoredNamesTest.noPutShadowsATenantThatOnlyALateNodeKnows` | Holds, with all nodes stopped and the two emptied ones named as gone |
| `restore-in-home-move-reuses-ids` | `HomeOwnershipTest.aHomeThatArrivesAfterALossLeaps`, `RepeatedRestoreTest.aHomeThatWasOnItsWayRepeatsNoNumber` | Holds |
| `second-restore-shares-tenant-id` | `RestoreTest.oneBackupRestoredTwiceWithOneTokenGivesTwoClusters`, `nodesThatWereLeftOutAreRefusedAndKeepTheirData`, `RepeatedRestoreTest.theirNewTenantsShareNoIdAndNoPerson` | Holds if all six nodes go back. If three do, the second restore mixes two clusters' disks, so it waits and lists `other_cluster` |
| `control-loss-strands-tenant` | `RestoredNamesTest.aTenantWithASliceOnAShardThatIsGoneIsSetAside` | Not run. It could not set itself up on 0.4.0 either |

No case failed for want of salvage.

A second reader compared each script's demands with these tests' assertions. Four tests judged only eras, cluster IDs or one class, where the scripts judge
tenants' positions, profile IDs and people. `RepeatedRestoreTest` now does that. The test of the stranded tenant now also discards it and writes to it.

## The others

| Case | Verdict |
|---|---|
| `unborn-shard-stalls-for-ever` | It demands an empty list of problems, and `no_backup` is listed by design. It holds once that one is excepted. `AlarmsTest.aShardThatNeverOpenedIsNoStall` covers it |
| `resends-flood-slow-link` | Three of eight requests failed, with one election, while 32 cores had a load of over 100. Each request needs 2.3 s on a wire that the script's own threads pace, so starving them slows the wire. At a load of 40 none failed, and 60 MB of events made 83 MB of traffic |
| `discard-forgets-policy` | It held in six runs of seven. The seventh found that [`accept-loss` could report a false success](bugs/accept-loss-reports-success.md) |
| `pipelined-order`, `older-unblock`, `gap-forgotten-after-move` | They cannot set themselves up, as on 0.4.0. See [their replacements](changed-tests.md) |
| `rejoin-undoes-other-block`, `rejoin-repeated`, `rejoin-skips-odd-value`, `cleanup-kills-nodes`, `invitations-shatter-sender`, `k17-storms-under-default-policy` | See [the review of the rules](review-rules.md) |
| `absent-node-overfilled`, `many-tenants-fill-heap` | Both hold. With 40,000 tenants the nodes took 1,786 of 4,096 MiB |

## The rules' cases on 0.5.1

Five do not hold as they stand. We read the assertions of each test below, and ran the first four scripts again with one change of policy.

| Case | Why | With the change | The test that is as strict |
|---|---|---|---|
| `rejoin-undoes-other-block` | Automatic repair rejoins at every `unblock`, and `--rejoin` adds nothing. The script reads before repair is done | Holds with `auto_repair` off | `EverydayCommandsTest.aRejoinLeavesAloneWhatAnotherBlockCut` demands that she stays alone |
| `rejoin-repeated` | Likewise. It takes repair's work for the repeat's | The same | That test also repeats a rejoin under its ID after a second block |
| `rejoin-skips-odd-value` | It reads the command's remark as JSON | The same | `EverydayCommandsTest.aRejoinOnlyRetries…` demands that the quoted cookie is back |
| `cleanup-kills-nodes` | A kiosk no longer joins 200 cards | Holds without weak types | `BoundedCostTest.aTurnEndsSoonWhenEachUnlinkGivesAGiantANewId`, on a smaller blob |
| `older-unblock` | It loses its connection while it sets itself up | | `OlderEventsTest.anOlderUnblockLiftsNoNewerBlock` demands `stale`, and that the next link is held |

`invitations-shatter-sender` still shows, as one of [the twins](twins.md).
