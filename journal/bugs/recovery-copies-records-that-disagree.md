# `tenant recover` failed for ever with "records changed under their copy"

**Found** by 1 of about 2,000 drills. A home had gone back to just after it started a slice, and that slice had gone on.

**Cause.** The recovery had a rule of its own for whether a slice agrees with its home, which let a newly started one be at any epoch up to the home's. After a leap that is every epoch.
So it chose to copy the records, the copy rightly refused them, and the archive was never tried. Nothing wrong was served.

**Fix.** It uses the census's rule. `NewSliceAheadTest` has the case.
