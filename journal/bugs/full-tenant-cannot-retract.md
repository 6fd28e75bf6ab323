# A full tenant could not unlink once a neighbour had grown

- **Found by** a model testing the limits on requests.
- **It showed** as 429 for good, on nodes with room.
- **Cause:** its reserve was added to a room that neighbours are meant to take below zero.
- **Fix:** the reserve counts from the size at which the tenant was stopped. Giving it the node's whole room was tried first, and let a tenant fill the node with unlinks.
- **Test:** `MemorySurveyTest`.
