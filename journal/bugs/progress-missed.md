# A machine that went back with its memory could pass for current, though a peer had been running

- **Found by** a model reading [the check on runs](k2-left-behind-directory.md). Both were shown in the simulated cluster only.
- **It showed** in two ways. A follower went back while its leader was down, and the other follower served with it, without the last writes. And a machine that went back reached the progress that its peers knew by itself.
- **Causes:** followers send each other nothing, so only the leader knew their progress. And progress rose by one for any number of commits, so the commits that a snapshot had not yet recorded made up for 5 seconds of lost ones.
- **Fix:** a node tells the members of its groups whenever it records progress, and progress counts the heartbeats that saw commits.
- **Cost:** under writes, one small message every 5 seconds to each such member, and a record there.
- **Tests:** `DiskEvidenceTest.soIsAFollowerThatOnlyTheOtherFollowerIsLeftToKnow` and `aRunningMachineThatGoesBackDoesNotCatchUpByRecordingWhatItHadCommitted`.
