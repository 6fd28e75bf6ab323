# Tenants were moved onto a node that was draining

- **Found by** a model running an overfull cluster through growth, faults and decommissions.
- **How it showed.** While a drain waited for room, small tenants were moved to the very shards that it waited to move.
- **Cause.** A draining node that reports counted as sound, and had the most room.
- **Fix.** Balancing and spreading give nothing to a shard that has a replica on such a node.
- **Test.** `RoomTest.tenantsAreNotMovedOntoANodeThatIsDraining`.
