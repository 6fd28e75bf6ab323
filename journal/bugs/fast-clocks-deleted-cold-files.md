# Fast clocks deleted minute-old changes

- **Found by** a model testing cold history, and again by one checking a record against the promises.
- **It showed** when half or most of the clocks were two days fast for some seconds. Every cold file went, with the effective log that `revert` needs.
- **Cause:** a file's age was the present wall time less its date, believed at once. A slow clock also misdated new files.
- **Fix:** each file has an end on the monotonic clock, which only moves later. Only a time that the cluster has confirmed counts, and none in a node's first ten minutes. Files are dated like the archive's.
- **Cost:** after a slow clock, files stay up to a day longer.
- **Left:** a node that starts while most clocks are fast, and stay so for ten minutes, cannot tell that from two days of rest by itself. A peer that kept running could tell it, which is untried.
- **Test:** `ColdHistoryTest.theyOutlastAMajorityOfFastClocks`.
