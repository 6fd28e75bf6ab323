# A request that was larger than its tenant's share of history expired whole

- **Found by** a model testing [the shares](neighbour-expires-history.md).
- **It showed** with 100 tenants on a shard, whose share is 5,000 events each. One sent 5,500 in one request, and a neighbour 1.1 million. `log` then gave 410 even for the first tenant's last event. In requests of 500, it kept its newest.
- **Cause:** a request is one record, and sifting dropped the record that crossed the share. So it did with changes, whose records hold up to 128 KiB.
- **Fix:** that record is cut, and its newest positions stay. One position's changes stay together, so they still go if they alone pass the share.
- **Rejected:** keeping the record whole, which adds up to a request for each tenant to every checkpoint.
- **Cost:** a copy of the part that stays. A cut record has the format of any other.
- **Test:** `FeedsTest.aRequestThatIsLargerThanItsTenantsShareKeepsItsNewestEventsAndChanges`, and `HistoryTest`.
