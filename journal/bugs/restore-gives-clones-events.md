# A restore gave the clones' events in place of the originals'

**Found by** a model that reviewed 0.6.0, and shown on real nodes by another.

**How it showed.** Unmarked clones took a write, and the originals went on. `restore --all --cluster` with the originals' ID gave the
clones' link, lacked the originals', and exited with 0. If the two had the same tenants and keys, it did not even ask.

**Cause.** Only registers named their history. Of two logs a reader takes the one that has leapt further, and clones leap when they start.

**Fix.** From level 4, log objects and snapshots have the catalog's version and its last leap. `FolderHistories` judges each against
the registers. It leaves out another history's, asks for a choice if a tenant has objects that only some histories have, and needs
`--yes` for objects that it cannot place. In a forked folder no leap settles a fork of the log, and the removals are not trusted to be
complete, since the clones' higher positions make the originals skip theirs. A recovery takes its own cluster's history. After a cold
restore that has none, so it needs consent, and stops where the two part.

The version alone did not do. A register is not written for each change, so an object can be ahead of its own register, and only the
leap tells that from another history.

**Cost.** About 10 bytes an object. Both histories' removals still apply, as their revocations do.

**Tests.** `ClonedRegistersTest` and `OlderClonesTest`.
