# Damaged files go unnoticed until every copy is bad

- **Found by** the developers, who listed it among the limits.
- **It showed** as a group that never served again, after its three checkpoints were damaged ten minutes apart and the nodes restarted. Its replicas reported no stall either, since only one with a sound copy does.
- **Cause:** a checkpoint is read only at a start or for a peer, and an idle group writes no new one.
- **Open, with no fix tried:** it takes a slow scrub of the files in the background.
- **Test:** `SecondFaultTest.aDamagedCheckpointIsMendedBeforeTheNextCopyRots`, expected to fail.
