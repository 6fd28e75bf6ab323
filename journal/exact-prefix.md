# A tenant comes back as an exact prefix of its log, or not at all

Salvage made a new log from shards that stood at different moments. It had eleven open bugs, each a wrong merge or a lost link,
and every fix for one had brought another. No rule can stitch two moments together, since a merge deletes on one shard what it writes on another.
So salvage is deleted, with the outcomes that each log record kept for it. The statements that it logged still replay.
