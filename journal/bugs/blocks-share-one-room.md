# Blocks on several leaders, and automatic ones, passed `--memory`

- **Found by** the model that [weighed blocks](block-passes-memory.md), by reading.
- **How it showed.** Two tenants each had a hub whose block fitted the nodes alone. Both blocks were taken at once.
- **Cause.** Each loop counted only its own blocks under way. Automatic repair went past the scales, and links under way were left out.
- **Fix.** A node's loops share one count (`BlockHolds`). From level 2, a block of over a sixteenth of the room also holds its share on the nodes of its home's other replicas.
  Repair weighs each hub, leaves out those that do not fit, and tries them again every 2 seconds. Links under way count against the room.
- **Rejected:** dividing the room among all possible leaders, which would refuse most blocks that fit.
- **Cost.** One round trip for a large block, and a lookup for each automatic one in a tenant with large giants. Two large blocks that race may both get 429.
  A hub whose automatic block does not fit stays merged until there is room. Its tenant's links are refused by then.
- **Limit.** A spread tenant's other shards are judged only by their last reports.
- **Test.** `BlockRoomTest`.
