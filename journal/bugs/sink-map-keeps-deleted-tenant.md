# The sink's map kept a tenant that was deleted while the sink ran without it

- **Found by** a model testing the feeds.
- **How it showed.** The sink ran with `--map-topic`, without it, and with it again. A tenant deleted in the middle run stayed in the map, and passed for the next tenant of its name. Running with another map did the same.
- **Cause.** Only a tenant's position said that the map was behind, and a deletion removes the position.
- **Fix.** The owner's record names the map that it keeps. If the previous owner's names another, `Leftovers` removes the keys of every tenant that has no position, before anything is published. If the positions are new, the map's tenants are reloaded instead.
- **Cost.** One read of the map at such a start, and at the first after 0.5.0, which also clears what that left.
- **Test.** `KafkaSinkTest.tenantsThatWereDeletedWhileTheMapWasNotKeptLeaveIt`.
