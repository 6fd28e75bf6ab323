# A fork went unseen after 64 elections

- **Found by** the developers, who listed it among the limits.
- **It showed** in a unit test: the directory no longer knew that it had skipped the forked node's version.
- **Cause:** it kept only its last 64 leaps.
- **Fix:** it keeps them all. The format is the same list, which 0.5.0 reads at any length.
- **Cost:** about 12 bytes of the directory for each election of a control leader.
- **Test:** `OldForkTest`.
