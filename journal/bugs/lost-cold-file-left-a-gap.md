# One lost cold file gave 410 for changes that the peers had

- **Found by** a model testing storage, and again by one testing cold history.
- **It showed** after one bit flipped in a recent file's index. While that node led, all earlier changes were gone.
- **Cause:** the blocks still had the file's records, so the copy from the peers left them out. A later file existed, so they were not filed again either.
- **Fix:** the copy fetches all that lies before the replica's newest run.
- **Cost:** a node with cold files always lists its peers' at its start.
- **Test:** `RecentColdFileTest`.
