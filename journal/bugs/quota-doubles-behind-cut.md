# Both sides of a network cut hand out the lookup quota

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing the operator's tools.
- **It showed** as 322 lookups a second under a quota of 200, for the 8 seconds that a cut-off replica stays fresh.
- **Cause,** as read: a node that goes on alone keeps its share, and the home gives the same share to the others.
- **Proposed:** keep charging a silent node's last rate for that long.
- **Test:** `QuotaTest.aNodeThatIsCutOffDoesNotAddToTheLookups`, which is expected to fail.
