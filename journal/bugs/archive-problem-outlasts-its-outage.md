# The console misjudged backups, in both directions

- **Found by** a model that used 0.5.1's console in Chromium.
- **It showed** as "Healthy" with no word of backups after `backup off`, and as "not backed up" for a minute after an archive had come back and caught up.
- **The first cause:** the page knew only the cluster's problems, and a cluster of whole tenants without an archive has none. It now asks for the status of backups too, and shows that beside the verdict.
- **The second took three attempts to reproduce.** With writes during the outage, on simulated or real nodes, the problem ended with the next upload. It stays only if the failed write is never repeated, as for
  `backup now` in an idle cluster. A node then listed its last failure for 90 seconds.
- **Fix:** after a failed write a node reads its folder's claim. If that fails too, it reads it every 2 seconds, and ends the problem once that works. An archive that can be read but not written stays listed.
- **Rejected:** probing with a write. It would leave objects behind, or make a claim anew in a directory that is not mounted.
- **Tests:** `ArchiveOutageEndsTest`, and "the Cluster page says whether the cluster is backed up".
