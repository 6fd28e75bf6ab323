# A bare mount point listed a folder for a moment

- **Found by** `UnmountedArchiveTest`, once new writes had moved its timing.
- **It showed** as a listing of the folders that succeeded during an unmount.
- **Cause:** a write that an unmount overtakes lands in the bare directory until its writer deletes it.
- **Fix:** a directory's list of folders counts only with a claim among them.
- **Cost:** one read for each such listing.
- **Test:** `UnmountedArchiveTest.everyCallWaitsForTheMount`.
