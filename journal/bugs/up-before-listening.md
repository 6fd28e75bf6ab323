# A node was listed as up before it took connections

- **Found by** a model looking for the cause of a test that failed once in CI, with "cannot connect" just after its cluster had started.
- **Cause,** by reading: a node joins its cluster, then rehearses some calls, and only then listens for clients. On a slow machine it could be `up`, and first in the routes, in between. Whoever waited for `up` and then called it was refused.
- **Not shown:** that this was that failure. Its log is gone, and `idgraph up` asks each node that it starts at that node's own port, so only a test that waited through another node fits.
- **Fix:** a node counts as starting until it listens. The in-process test cluster also takes its ports from below the range that Linux hands out, where another socket could take one first.
- **Cost:** none.
- **Test:** `NodeHealthTest.aNodeIsNotListedAsUpBeforeItListens`.
