# A clean reboot beside a failed disk stops every shard

- **Found by** a model testing replication and disks.
- **It showed** when one of three nodes had failing syncs, and a second was stopped, rebooted and started. Nothing served until `vouch`. Beside a dead node the same reboot stopped nothing.
- **Cause:** a node with a stuck log answers probes, so `Parting` took it for alive and left no word. But it answers no roll call.
- **Fix:** a voter whose last answer to a probe shows a sync that has been stuck for as long as a dead one is silent counts as dead. Only leaders get those answers, so a stopping follower that hears both others asks its leader.
- **Failed attempts:** not counting such answers as signs of life failed, since the node's other messages counted. Ignoring all its messages for a while failed after a handover, since the new leader had heard it just before. Without the question to the leader, 2 of 40 seeds still failed.
- **A second cause:** a loop without writes had no stuck sync to show, so its shards still stopped. A model testing the fix saw that in 9 of 12 shards with four loops. An idle log now syncs a few bytes every two seconds, which also finds the failed disk of a node that is wholly idle. `FailedDiskLoopsTest.aCleanRebootBesideItStopsNoIdleShard` shows it.
- **Cost:** one more round trip in some stops.
- **Test:** `RebootBesideFailedDiskTest`.
