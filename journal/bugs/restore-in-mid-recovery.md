# A restore from the middle of a recovery left tenants out of reach

- **Found by** a model testing restores on real nodes.
- **It showed** on six nodes, all killed and backed up during `tenant recover`. The recoveries finished and took writes. The control group's three nodes were restored, and the others kept their data. 5 of the 8 tenants homed on the others then had 503 `set_aside` for good, and `tenant recover` gave 409, "policy was lost with its home".
- **Cause:** the restored directory listed the serving successor as the stand-in `shop~` again. If its policy had several partitions, its home asked for them by that name, which made a new tenant `shop~` at every tick. That hid the real stand-in, so every node dropped its note of the lost recovery as having no place. The predecessor had been freed.
- **Fix:** a home asks for nothing while it is listed as a stand-in. The directory cannot refuse the name itself, since old logs must give out the same IDs.
- **Three more nearby,** found by restoring from each stage:
  - A second restore of the control group forgot a successor that had been recalled after the first, since a recall recorded no predecessor. It now does.
  - If no node's directory knew of the recovery, `tenant recover` could end a stand-in that had taken writes. It now asks the stand-in's shard, gives it the name, and answers 409.
  - With a policy given, it reported half a replay as done if the predecessor's home was gone. It now says that the log is not whole.
- **Not explained:** a second run's checker also flagged one tenant's read and export and five tenants' mirrors. That checker was not run again.
- **What stays:** a tenant whose only copy had come onto the restored nodes since the backup is gone from them, as after any move. Restoring the other nodes from the same backup brings it back.
- **No fix for that is possible.** A, B and C are copied halfway through a recovery. It ends, the tenant moves onto them, and D, E and F free the original, as they must before any erasure in it can be purged.
  A, B and C then go back. Take two histories whose logs differ only in the identifier of an event in the second half. Every disk that is left has the same records in both, and the tenants must differ. Freeing later
  only moves the moment. The tenant is set aside, and its recovery asks for `--yes`. `halfAReplayBesideCurrentDisksLosesNothing` is expected to fail.
- **Cost:** one more call in each step of a recovery.
- **Tests:** `RestoredRecoveryTest.whatTheBackupHeldIsKept` with `HALF_REPLAYED`, the founders and 2 partitions; `theControlGroupMayBeRestoredTwice`; `aRecoveryThatNoDirectoryKnowsOfIsNotBegunAfresh`; `norDoesItPassForRecoveredIfTheControlGroupGoesBackWithIt`.
