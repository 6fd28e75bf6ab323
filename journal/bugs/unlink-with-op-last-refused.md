# An unlink with `op` last did not get past overload

- **Found by** a model testing the guards.
- **It showed** as 429 for single unlinks with sorted JSON keys.
- **Cause:** only the first 1,024 bytes were searched for the word.
- **Fix:** the whole body, of at most 64 KiB, is searched.
- **Test:** `StrainedClusterTest.behindAFullWindowBodiesAreNotParsedButCuresGetThrough`.
