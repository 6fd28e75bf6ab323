# Two restores of one backup mixed the directory's histories

**Found by** a model testing the operator's tools, whose new tenants read other tenants' people, and one checking known issues,
for whom a revoked key worked for good (k1-revocation-ignored).

**Cause.** The version and the IDs leapt by the count of losses, which was itself restored, and not at all if the restore went
unnoticed. A copy from the abandoned history was kept for its higher version, and then given the new history's changes.

**Fix.** The version leaps by the clock at a reopening, and by a random step at every election, so no two histories share one.
Changes are sent only to a copy whose version is in this history. A leader that finds a copy ahead of it leaps past that. Tenants'
IDs go on from a random point at every election, and shards' at every loss or doubt. Which tenant replaced which is recorded,
since IDs no longer tell.

**Cost.** The directory and the control log have format 3. Shards made after a loss, or a power loss of the control group, have
nine-digit IDs. Two histories of 2,400 new tenants each still share IDs about once in 200,000.

**Test.** `CatalogTest.twoRestoresOfOneBackupShareNoVersionAndNoId`,
`ControlLossTest.aRevocationAfterTwoRestoresOfOneBackupReachesEveryNode`.
