# A second reading of the last changes before 0.6.0

A model that wrote none of them read them, and tried to break them on real nodes of one machine. It found one wrong answer. Each trial ran once.

## Stamping

**Found:** [a fifth way](bugs/erased-link-gets-next-holders-id.md) to stamp a link with the next holder's ID. The test of "he came before she left" happened to let her ID survive the merge. With his, it failed. It is fixed, and the trials below came after that.

| Trial, each on a whole and a spread tenant | Result |
|---|---|
| 26,097 links that were saved just before another request erased, unlinked or released their device. About half had an `enrich` key | 1,953 got `null`, 2 got Bob's ID, and the rest Ann's. Those two were read while a `release` had the two in one profile, which no rule can help |
| 13,308 links in the same requests, whose profiles only grew | All got their ID |
| `kafka --output-topic`, 200,000 events with 0.2% erasures and 0.2% unlinks | The output took 3.4 and 4.5 s, and no event was saved twice. All 176,406 links of people without such an event got an ID |
| There, five people had a tenth of all links, and their share of the unlinks | Links that named their login all got an ID. Of those with only a cookie, 36% and 25% did not |
| 48 clients whose every request needs the changes, beside 8 that read the feed from its start | No ID was missing. The p99 rose from 68 to 378 ms, and from 123 to 637. They shared six cores with the nodes |

We feared a loop, in which a link that is sent again keeps its old position and so never gets its fields. It gets a new one.

The fix of the sixth case came later. A shorter race on it gave no wrong ID, and a link that was resent after an `unlink` got `null`, also when another of its pairs was held.
After a `hold` of its pair, or a `block` of its cookie, a resent link is `held` and gets the ID that its phone number has by then, which may be Bob's. We left that: every link from a shared browser looks the same, and those need their IDs.

## The others

| Change | Trial | Result |
|---|---|---|
| A restore looks for lost removals | 46 restores of whole and spread tenants with erasures: to the end, to just before the last erasure, and to early positions. The archives were of 0.5.1, of an upgraded cluster, in use, of a killed cluster, and with a second folder | No false report, and nobody came back |
| Reports of lookups expire | `usage` against a client's count, with none to three of three nodes upgraded from 0.5.1, after the finalize, and after two kills | Exact each time, within 8 s. The kills came once the counts were in |
| A home's chunks go in a window | 200 simulated moves with one to three kills, and often a lost chunk or reordering. Four real moves with one kill, at level 3 and again beside 0.5.1 | Every profile was whole |
| A move gets time for cold history | A decommission with 1.2 million changes, whose new node was killed. Without cold files, also beside 0.5.1 | The feeds were the same. No copy was slow enough to need the extra time, so that part was only read |
| History reuses its buffers | We followed every holder of a block. The last trial ran with it | Each retains the block, or is done with it in the same task |

Five more restores were refused, for an older reason. Once a cluster without an archive has restored one tenant under its own name, the folder counts as left. The next `restore -t` then needs `--yes`, although that tenant lacks nothing. `--all` is the way to restore several.

## Changed tests

- **`HomeMoveTest`** now asks each replica where the home is. That is stricter, since it also shows that no other shard has kept one. But nothing demanded any longer that the directory hears of the move. That check is back, after the five seconds that a report may take.
- **`GroupedRowsTest`** no longer takes a lone `anon-17` or `guest_4f2` for a true ID. That is a decision about the product, and a sound one: a refusal is loud and has a remedy, while a merge of strangers is silent. Eleven such names must still be believed, and `anon-` is now among those cases.
  The second change only adds cases. Its price is that a catch-all of two letters and a number, such as `NA-0`, passes as `DE-89` does.
