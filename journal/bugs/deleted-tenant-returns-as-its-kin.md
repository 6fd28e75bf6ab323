# A deleted tenant came back as its parent or its sibling

**Found by** three models testing backups, restores and recovery. Each deleted a tenant that had been restored, and got it
back with its erased people: from a sibling's folder, by running the restore again, and from a cold backup.

**Cause.** A restored tenant has a lineage of its own. The registers let a deletion end that and its ancestors, while the
restore and the census matched only the lineage itself.

**Fix.** One rule, `Deletion.isOfNamesake`: a deletion also ends the earlier tenants that have its name and stem from the
same tenant. In an archive, earlier means a folder before the first that has the deletion. The census makes a deletion of
its own for each tenant that is so ended, and so the catalog's rule and format stay as they are.

Ending every such namesake would lose data. A copy that takes its deleted source's name must live, as must a tenant that
moved to another cluster and was then deleted at the old one.

**Cost.** A restore cannot be undone by deleting its tenant and running it again in the same cluster. Try positions with `--as`.

**Tests.** `SuccessiveFoldersTest` and `HeirsDeletionTest`.
