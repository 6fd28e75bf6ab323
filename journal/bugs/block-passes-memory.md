# The block of a very large star takes its nodes past `--memory` (partly open)

- **Found by** the model that [kept such a block from killing them](block-kills-spread-nodes.md), and measured again by a model working on memory limits.
- **It shows** on nodes with `--memory 1g` and a tenant on four shards. Blocking a hub with 240,000 cookies, all of 500 bytes, took the tables from 163 to 513 MiB, and the nodes to 1.9 GiB.
  They stayed at 1.5 GiB. With 16 such hubs that share 60,000 cookies, the tables went from 85 to 770 MiB, and the nodes stayed at 4 GiB. No node died, but neighbours' links then got 429.
- **Cause of the lasting part:** an idle home frees its last write sets once they pass 16 KiB, but that count left out the parts outside the heap. A full tenant has no next epoch, so they stayed for ever.
  And `HeapWatch` did not collect again what had been alive during the block.
- **Fix:** such write sets are freed too, and while the node is over its memory the watch tries again, after 5 seconds and then twice as long each time. With the first of these, the one hub's nodes settled at 980 to 1,140 MiB.
- **Cost:** one more command in the log, and a few more collections on a full node.
- **Test:** `LargeEpochTest.itsWritesAreFreedThoughNoEpochFollows` and `HeapWatchTest.whatDiesLaterIsCollectedThoughTheHeapGrowsNoMore`.

## The peak

- **Cause:** a block is weighed by its own bytes, but turns each link of its identifiers into a held pair that spells out both ends. The one hub's 240,000 cuts come to about 500 MiB of tables.
  On one shard that is all, and the nodes peaked at 995 MiB. In a spread tenant the resident size was sampled, and its parts were worked out from the code. It peaked at 1,825 MiB while the epoch ran, with the pairs in the scratch
  slice, in its list of changes and in the write sets. It peaked again at 1,640 MiB while those were delivered, when they are in the outbox, on their way into the slices and in the tables.
- **Rejected:** cutting copies. The outbox must stay until every slice has it, and that and the tables alone pass 1 GiB with the JVM. Refusing the block would leave a full tenant no way to part a hub.
- **Fix:** the links that make a hub pay for its block. A tenant's links must leave room for what cutting the 16 heaviest members of its giants would add, three times over if it is spread (`BlockReserve`).
  Blocks, moves, recoveries and other tenants may use that room.
- **Wrong first tries:** weighing all of a giant's pairs refused a chain, which has no hub, at a third of its size or less. Leaving out that pieces with several long held partners stay on the heap let 16 hubs fill the node.
- **It caused a bug,** which a model testing it found: room was kept for 16 hubs in each of 16 giants, so a tenant with twelve such giants got 429 at a fifth of its limit. See `RoomForBlocksTest.roomIsKeptForNoMoreHubsThanOneBlockCanName`.
- **Cost:** such a tenant is refused sooner, and the balancer does not know why. A pass over a giant's pairs whenever a 32nd of them has changed, at most four times a second. Reports of room between nodes have one more number.

On three real nodes of 1 GiB, with identifiers of 500 bytes, links were sent until they were refused, and then all hubs were blocked at once. No neighbour's link got an error:

| Hubs | Shards | Links taken | Highest resident size |
|---|---|---|---|
| 1 | 1 | 126,000 | 907 MiB |
| 1 | 4 | 65,000 | 869 MiB |
| 16 | 1 | 180,000 | 879 MiB |
| 16 | 4 | 74,000 | 859 MiB |

- **Test:** `RoomForBlocksTest.aFullTenantsBlockFitsTheNodeAndLeavesRoomForANeighbour` samples tables and stashes during the block. `aBlockOfALargeStarLeavesRoomForANeighbour` is the first case, with pauses between its batches.
  `MemorySurveyTest.onlyTheTenantsOwnLinksLeaveRoomForItsWorstBlock`.
- **Still open:** the room is for one event, and only the tenant's own links respect it. So it falls short if one request blocks the hubs of many profiles, or if neighbours have filled the node, the tenant has spread or its home has moved to smaller nodes
  since the hubs grew, or they grew under an earlier release. Holding the room against neighbours would give them 429 on nodes that the balancer sees as nearly empty. `MemorySharesTest.soDoesOneRequestThatBlocksVeryManyHubs` is expected to fail.
  So is `evenIfTheStarGrewInOneBurst`: links that come between two weighings leave no room. That was seen only on simulated nodes of 20 MiB.
  So are `aBlockFitsANodeThatNeighboursHaveFilledSince` and `andATenantThatHasSpreadSince`, whose blocks take 63 and 66 MiB on simulated nodes of 60.

## Blocks are weighed

No reserve covers every way in which a hub can outgrow its room, so the refusal that was rejected above is now the last defence. The reserve stays, and so a block normally fits.

`BlockScales` weighs a request's blocks before any of its events is ordered. It takes a giant's member by its real links, and any other identifier as linked to its whole profile. It looks nothing up if even the worst case
takes under a quarter of the room. Blocks under way hold their room, so many requests at once cannot pass the limit together. A part with a block no longer goes into a mixed batch, which costs it one more commit.

- **Rejected:** admitting a request's blocks one at a time. One that stops halfway cannot be answered 429, which promises that nothing was saved.
- **Wrong first try:** taking every profile of up to 1,024 members at its worst refused a block that fitted (71 MB against 50 of room). A spread tenant keeps smaller profiles as giants too, and those are now weighed by their links.
- **Changed tests:** the four that were expected to fail asked that the block succeed, which for 300 hubs takes 29 MB on a node of 20. They keep their hubs and their limits, and now ask for a refusal that leaves the profile whole, while smaller blocks succeed:
  `oneThatGrewPastItsRoomInOneBurstIsRefused`, `aRequestThatBlocksTooManyHubsIsRefusedWholeAndFewerAreTaken`, `aBlockIsRefusedOnANodeThatNeighboursHaveFilledSince` and `andInATenantThatHasSpreadSince`.
- **Still open:** placement does not count the reserve. Automatic repair's blocks, and links that are in the same request or still queued, are not weighed. Leaders on different loops do not know of each other's blocks under way.

## A hub that grows in a burst

- **Cause:** giants were weighed only four times a second, and a hub's reserve grows faster than the bytes of its links. So a burst left no room for the block, which got 429.
- **Fix:** a loop also checks its memory whenever the writes that it has taken since the last check come to a 32nd of the tables' limit.
- **Cost:** more checks, above 100 MB of writes a second for a loop on a node of 1 GiB. That was worked out, not measured.
- **Test:** `RoomForBlocksTest.aStarThatGrewInOneBurstCanBeBlocked`. `oneThatGrewPastItsRoomInOneBurstIsRefused` demanded the opposite of the same steps, and is gone. Three other tests still demand that a block which does not fit is refused.
- **Still open:** [writes that are already queued are not weighed](concurrent-senders-outgrow-block-reserve.md). No fix was built for neighbours who fill the node, a tenant that spreads, or very many hubs in one request. Those need smaller held pairs.
