# The console misreported or left out six things

- **Found by** a model using the console in Chromium.
- **Test.** `stale.test.ts`, for all but the last.

| How it showed | Cause | Fix |
|---|---|---|
| After "Erase them all", the first dialog still said "Nothing was erased" | Nothing closed it | It closes with the second, and the page is read again |
| An erasure whose answer was lost did not warn of a held email that stayed | Only the first answer names those | The console reads the held pairs first, and lists the ends that are left |
| The block of an erased email said "Unblocked since" | The API did not report such blocks | It does. The list shows a row without the value, and a form lifts the block |
| No page said that a quota refused links | A 429 is not among the refusals | Overview and Refusals say when the quota of identifiers is reached |
| A double click sent two deletions, and success was not shown | The form stayed active | One is sent, and the next page says so |
| "A enrich key" | | Reworded |
