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

## Purges across an upgrade

[One starved run](promises-0.6.0.md#failed-runs) saw no purge within 90 seconds after an upgrade. We upgraded three real nodes of 0.5.1 one at a time, and finalized.
They had a whole and a spread tenant with `purge_after_hours` 0, light traffic, and an archive that kept 30 seconds. Their six cores also ran part of CI.

| Erased | People | Seconds until `purged_to` passed her | And `archive_purged_to` |
|---|---|---|---|
| On 0.5.1, up to the first restart | 4 | 20 to 21 | 93 to 97 |
| While a node was down, or after it was upgraded | 12 | 19 to 28 | 88 to 96 |
| Just before, during and after the finalize, and later | 8 | 20 to 23 | 88 to 96 |
| Then in new tenants, beside constant erasures and deletions of tenants, just before and after a kill of all nodes | 4 | 21 to 23 | Not awaited |

Each time we searched the raw bytes of all files for her login and cookie. They were in two or three of the nodes' files before, and in none once `purged_to` had passed. The same held for the archive.
The search still found all 24 people who were sent beside the first 24, and not erased. It looked only for plain values.

**So an upgrade holds up no purge.** The last row imitates the failed run, but not its starvation, which remains the likely cause and is not proven. There a restart of all nodes took 142 seconds, against 6 here.
A purge needs every node to rewrite its files, and a node rests three times as long as its last rewrite took.

## Judges that changed after a failure

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `field` [counts former homes](bugs/spared-tenant-had-moved.md) | Yes. The record shows the move at 193 s, and the stop of the former home at 206 s | Yes, but it could still fail by chance: see below |
| A `null` stamp after a retraction, or for a stale alias pair | Yes, since the product's last fixes. The manual says so now | **No.** It allowed that `null` without demanding it, and any earlier `unlink` excused a held link of any time. Now a stale link without a login must get `null`, and a held one is excused only if an earlier event is as new |
| A spread tenant's ranking may use later sightings | It asked for more than the product gives, and the manual was narrowed to match | As strict as that allows. Whole tenants and members are still judged at `as_of` |
| `upgrade` expects `alias_types` in the finalize's entry | Yes | Yes |
| `upgrade` sends `lobes` in place of `forest` | Yes. It demands a split that moves over 1,024 members, which a tree of 1,500 gives only by luck | Yes. No judge changed, and the giant has 3,600 members. That tenant gets a quarter as many calls, as in `load` |
| `upgrade` no longer waits for a purge | No time is promised | **No,** and it was left so. The trial above stands in for it in this release only |

`field` chose its tenants before the surge, which took 12 seconds to build up and can itself move tenants. It also noted homes only between steps, and so could miss one.
It now chooses just before the kill, and counts every home that the tenant's clients have read: 361 readings in the failed record, with both homes.
A move that is under way at that very moment can still fail it. We found no timer that spares a quick run, since a move needs only a hot node. We did not run `field`.

The stricter judge of stamps passed 14,352 IDs and 70 nulls from three real nodes without faults, and noticed a new forgery.

## The snapshot that overtakes unfinished parts

We read [that fix](bugs/litter-outlasts-a-slow-snapshot.md), ran nothing for it, and could not refute it.

- **It is not endless.** It acts only on a sure time, so the new snapshot is dated after the parts, and that ends the need at once. Attempts that fail are paced as before, down to one a minute.
- **It can take one needless snapshot,** if the listing caught another while that was under way. Its ID stays among the unfinished until the next listing. With a `--keep` of a day or more the daily one is due by then anyway.
- **Nothing expires early.** The rule is unchanged: an older snapshot goes only once its successor has left the window, and has been read back whole.

## A correction

The five refused restores [above](#the-others) had a narrower cause. A cluster without an archive takes the first URL that it restores from as its own, for reading, and restores any number of tenants from there.
That cluster had first read other URLs. `LeftArchiveTest` has both cases.
