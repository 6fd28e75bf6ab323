# A node that was away was filled far past its `--memory`

- **Found by** a model that stressed release 0.4.0, on nodes of 2, 2 and 1 GiB.
- **How it showed.** The small node was full, and was stopped for 25 seconds. Over a million more links were taken, and it came back to 1,300 to 1,450 MiB.
- **Cause.** A node reported only a shortage, only to leaders, and the report lapsed after 2 seconds.
- **Rejected:** keeping the report. A new leader would not have it, a node that left with room would have made none, and no deletion could end the shortage.
- **Fix.** Every loop sends its survey to all that share a shard with it, every 2 seconds, and four times a second when short (`PeerRooms`). The receiver takes off what those shards have gained since, or gives back what they have lost.
  A replica that is behind is charged the difference in bytes, so a node that is still loading does not look empty. A silent node's other shards are taken to grow as the shared ones do.
- **Wrong first tries.** Each loop extrapolated by itself, and refused at half of the room with two loops, so a node's loops now add up what they see. A tenant that grew only during the absence left its neighbours nothing, so its share is worked out from its size here.
- **It found another bug.** A deleted tenant's bytes stayed in its shard's total until a restart, so a deletion made no room.
- **Limits.** A node that restarts forgets the surveys. In a cluster of many nodes, one hot shard is refused sooner than it need be until the silent node returns or is replaced.
- **Test.** `AbsentNodeTest`, with one loop and with two.
