# Damaged files went unnoticed until every copy was bad

- **Found by** the developers, who listed it among the limits.
- **It showed** as a group that never served again, after its three checkpoints were damaged ten minutes apart and the nodes restarted. Two damaged logs stalled it likewise.
- **Cause:** a file was read only at a start or for a peer, and an idle group writes no new one.
- **Fix:** each node reads its segments and checkpoints over and over, past the page cache. A damaged or missing checkpoint is written again from memory. A damaged segment counts as past the log's limit, so every group checkpoints and it is deleted.
- **Cost:** up to 1 MB of reads a second. Copies that rot within one pass, about 17 minutes for each gigabyte, are still faults at the same time.
- **Tests:** `SecondFaultTest.aDamagedCheckpointIsMendedBeforeTheNextCopyRots` and `soIsADamagedSegment`.
