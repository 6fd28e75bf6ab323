# The MAC address that phones give every app joined strangers

- **Found by** a model testing [a fix of `import`](import-device-refused.md) on real nodes.
- **It showed** as one profile of 60 visitors whose device was `020000000000`. Before that fix the file had been refused, by chance. With colons it merged them in every release.
- **Cause:** the value was not among the fillers that links leave out.
- **Fix:** both spellings are.
- **That left** `02-00-00-00-00-00` and `00:00:00:00:00:00`, with which a model testing the clients merged 60 visitors too. The rule for zeros allows only dashes. Links now leave out both.
- **Cost:** a real identifier with that value is left out of links too.
- **Test:** `LinkScreenTest.leavesOutPlaceholdersOfAnyType`.
