# `export --remains` failed for any tenant with a held pair

On real nodes it wrote no file, and said "unknown code 3". It read every entry of the pair table as a retraction's record. The fourth edition stores a held pair, and the past of
one that stands again, in forms of their own, and no test of the remains had either. `Claim` now tells the three apart, and `ArchiveRecoveryTest` has them all.

The past of a pair that stands again is left out. As an `unlink` in one shard's file, it could be imported after the link in another's, and would then cut it.
