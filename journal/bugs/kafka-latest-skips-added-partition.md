# With `latest` the Kafka source skipped the first records of an added partition

- **Found by** two models, one testing the clients and one trying public bug reports.
- **How it showed.** A running source's topic got a partition, or a new topic matched its pattern. It began there at the end, and committed that: 0 of 1,000 records were saved, with no log line.
- **Cause.** `Positions` applied `auto.offset.reset` to each partition without an offset. The same skipped what was written while a group's offsets were expired, or before a partition's first assignment.
- **Fix.** `FirstStart` applies the setting once, to all partitions, and keeps the offsets in the group's compacted topic. A partition without an offset begins there, or at its first record. Of members that start at once, the first whole proposal counts. A group that has run before notes the offsets that it has.
- **Rejected.** "The group has some offset" as the sign of a later start: offsets expire, and a second member would read the whole backlog. A stored time: records carry their producers' times.
- **Cost.** A first start waits until every partition has a leader. An old topic that is added to a group is read whole. After its offsets expire, a group reads again from its first start. Only a new group skips anew.
- **Test.** `FirstStartTest`.
