# The first 60 seeds stopped meeting a parting word

- **Found by** CI, after the fixes to unmarked snapshots and receipts. No seed broke a promise.
- **First guess:** the new bit in a node's note kept replicas from returning by their word. It was wrong. Of seeds 1 to 300, nine met that return before the fixes, and eight after them. Five are the same seeds.
- **Cause:** the test. At that rate, 60 seeds miss it after one in six of the changes that shift the simulator's random numbers.
- **A first replacement** went on from seed 61 until one met it. A second reader found that weaker, since one seed of 360 would do.
- **Fix:** the 60 seeds keep their other demands. `atLeastOneSeedInSixtyAdmitsAReplicaByAPartingWord` demands the old rate of 300 seeds. It is a `long` test, and had no second reader.
