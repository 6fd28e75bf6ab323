# `hotspots` missed a large profile

- **Found by** the developers, who listed it among the limits.
- **It showed** as an empty list after a hundred larger profiles had split, though one of three identifiers remained.
- **Cause:** the home keeps 64 entries, and a profile that was pushed off came back only when it changed.
- **Fix:** the list remembers the largest size that it may lack. Once that passes its twentieth entry, the leader reads all profiles, in pages of 8,192. Each page is read and committed in one pause of the writes, so its sizes are exact.
- **Rejected:** searching when `hotspots` is asked, which would outlast the call's time limit in a large tenant.
- **Cost:** the list lacks such a profile until the pass has reached it. The pass pauses the tenant's writes once for each page. There is a new command and a new chunk of the home. A list that was drained before the upgrade does not know it.
- **Test:** `HotspotsTest` and `HotspotRefillTest`.
