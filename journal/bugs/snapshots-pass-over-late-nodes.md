# Founders on unmarked snapshots did not wait for the nodes that they knew

- **Found by** a model comparing the tests of 0.4.0 and 0.5.0.
- **It showed** when every group had moved to three newer nodes, and the founders came back on snapshots before those. Each group then ran twice.
- **Cause:** 0.5.0 dropped the wait for listed nodes, since one dead machine had stopped the whole cluster after a power loss.
- **Fix:** a group in doubt waits while two or more listed nodes are silent and no control leader answers. One node alone is no quorum of anything. `vouch` ends the wait, and the counters still leap.
- **Wrong guesses:** at first `vouch` admitted the replicas outright, which skipped the leap, so the fork screen missed a false word. And asking the silent nodes while a restore still gathered counted as having asked around. A deleted tenant then came back in about 1 of 11 drills, which a model fixing restores found and mended.
- **Cost:** after a power loss that two machines do not survive, every shard waits for `vouch`, and not only theirs.
- **Tests:** `LateMemberTest.unmarkedOnesLeadNoGroupThatHasMoved` and `afterAPowerLossTheWaitIsExplainedAndEndsWithAWordOrAllButOneOfThem`.
