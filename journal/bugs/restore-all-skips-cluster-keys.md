# `restore --all` left out the keys for every tenant

**Found by** a model testing backups. After `restore -t` of the only tenant, `restore --all` succeeded, and such a key got 401.

**Cause.** Those keys came with the first tenant that a run opened. The deletions and revocations also waited for a tenant to build.

**Fix.** A step of its own takes all three, also when every tenant was restored earlier. Only keys that the cluster does
not know yet can call for `--keep-keys`, so a repeated run needs no new flag.

**Cost.** One more entry in the control log.

**Test.** `SuccessiveFoldersTest.theKeysForEveryTenantComeThoughAllTenantsAreThere`.
