# A power loss undid the archive's deletions

- **Found by** a model testing disks.
- **How it showed.** The archive's volume lost power just after `archive_purged_to` had reached an erasure. Log objects with her login were back.
- **Cause.** `DirectoryStore.delete` synced no folder.
- **Fix.** It syncs the nearest folder that is left. `ScratchFile` had a like fault, by reading: after a failed sync it took slots for blank, and now zeroes them again.
- **Cost.** One sync for each deletion.
- **Tests.** None in the project, since only a real power cut of a mounted volume shows it. The tester's script does that.
