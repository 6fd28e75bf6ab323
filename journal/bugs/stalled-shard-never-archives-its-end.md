# A stalled shard never archived its last seconds

**Found by** a model testing backups on real nodes.

**How it showed.** Two of three nodes died a second after a link and an erasure. The third ran on beside a sound archive for 40
seconds, and was then lost too. A restore lacked both, although only the last 15 seconds may be lost.

**Cause.** Only leaders sent the log, and a leader without a majority steps down before its next turn.

**Fix.** A replica that has had no leader for 3 seconds sends one object with what it knows to be committed. It gives up after 20
seconds, the time for which a leader too may upload without asking a quorum whether its records are purged.

At first the upload asked its replica for that time even after the replica had left the node, which a simulator seed showed as an exception.

**Cost.** One more object for each replica that is cut off or outlives its majority, if it has unarchived records.

**Left.** A follower does not know of the leader's last milliseconds of commits, and a backlog of over 4 MiB is not sent whole. The
time that a restore prints is the tenant's own, so it covers the erasures among those.

**Test.** `StalledArchiveTest`.
