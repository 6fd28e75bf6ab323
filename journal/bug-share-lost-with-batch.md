# A request that is larger than its tenant's share of history expires whole (open)

- **Found by** a model testing [the shares](bug-neighbour-expires-history.md).
- **It shows** with 100 tenants on a shard, whose share is 5,000 events each. One sends 5,500 in one request, and a neighbour 1.1 million. `log` then gives 410 even for the first tenant's last event. In requests of 500, it keeps its newest.
- **Cause:** a request is one record, and `History.sift` drops the record that crosses the share.
- **Open.** No fix has been tried. Keeping that record is one line, but adds up to a request for each tenant to every checkpoint, which `--events-kept` would no longer bound. The record would have to be cut, and history does not know its format.
- **Test:** `HistoryTest.soDoesOneWhoseLastRequestWasLargerThanItsShare`, which is expected to fail.
