# A revoked key got stamps from after its revocation

- **Found by** a model testing disks and keys.
- **It showed** when an `enrich` key's write waited out an election. The key was revoked meanwhile, and the answer had a version that included a later link.
- **Cause:** only reads checked their key again before answering.
- **Fix:** `Enrichment` checks it once the stamps are known, and leaves them out if it is revoked or in doubt. The write's results stay. It costs one look at the node's copy of the keys for each request with stamps.
- **Test:** `StampsTest.aKeyThatIsRevokedWhileItsWriteWaitsGetsNone`.
