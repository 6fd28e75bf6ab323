# A checkpoint's copy was bound by round trips

**Symptom.** Three nodes of two cores, a round trip of 10 ms and disks of 7 GB in memory. One whole tenant of 25 million identifiers took 225,000 events a second, and a follower was wiped.
The leader slowed its writes for 75 s, and the driver gave up 9.4 million events. On loopback the same rebuild had refused nothing.

**Cause.** The new replica asked for each frame of 256 KiB once it had the one before, because only that tells it the next offset. That is 21 MB/s at this distance, beside a log that grew
by 16. `Pacer` rightly saw a replica that would hardly catch up, and cut the writes to a third of its rate.

**Fix.** From level 3 the source sends the frames that begin within 1 MiB of the last request. The requests stay as they were, and act as acknowledgments. A second request for one frame
makes the source go back to it. We rejected joining frames into larger ones, which needs no level: the receiver would store them so, and each is loaded in one step of its loop.

| One run each, on a busy machine | The copy of 1.5 GB | Events refused | Given up | Ack p99 |
|---|---|---|---|---|
| Before | 72 s | 21 million | 9.4 million | 12 s |
| After | 21 s | 2,250 | 0 | 1.2 s |

The target was none refused and 500 ms, so it is still missed. All the slow acknowledgments came in the ten seconds after the new node started, and the rest had a p99 of about 200 ms.
We did not trace them. `DistantCopyTest` covers the copy, also with lost, repeated and overtaken frames.
