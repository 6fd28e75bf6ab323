# A restore did not notice that the newest log objects were gone

- **Found by** a review of backups, and shown on real nodes by a model testing restores.
- **It showed** as `restored through position 2` and exit 0, after 800 archived events had gone missing.
- **Cause:** only a later object of the same shard showed that one was missing.
- **Fix:** after each survey the control leader records how many objects each shard has written (`ArchivedExtent`), and deletes the record before. A reader compares the listing with it. A loss that takes the newest record too leaves none, which a lasting mark makes a flaw. A missing object no longer counts against a snapshot that is known to be later, so new snapshots mend the loss.
- **Rejected:** comparing the log with the positions of the removals. Those lead it by seconds after any ordinary loss, and most tenants have none. We had also argued that a later record only moves the end. That overlooked that a record can replace its predecessor.
- **Left:** a folder has the record only from level 2. See also [what an archive cannot show](../archive-limits.md).
- **Cost:** a listing and a read every 5 seconds for the cluster, and while it takes writes another listing, a write and a delete. A copy of an archive that was made while its cluster wrote may need `--yes`.
- **Test:** `ArchiveLimitsTest.aRestoreNoticesThatTheNewestObjectsAreMissing` and its neighbours.
