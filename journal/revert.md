# Senders in the log, and revert

## The problem

A bad deploy could be undone only from the sender's own records. The log did not say who sent a link or whether it was new, and a busy shard keeps it for seconds.
The remedy could cost field traffic at most 2%.

## Decisions

| Question | Chosen | Why not the others |
|---|---|---|
| Where the sender goes | A marker of 15 bytes among a batch's events, which holds until the next | A field of the header would end the [joining of parts](joined-parts.md) and of an epoch's batches. Markers are joined by copying bytes, and reach the archive and replays with no code there |
| Where new pairs are stored | Only in a third history. A page of `log` reads both | In the log too, they would have to be saved in checkpoints until a long batch ends, and every archive would carry them |
| That history's records | Rows that each repeat their sender, which the rules write while the event is in the cache | Sharing the marker would save at most a sixth of the bytes, but a purge could then not just cut off a record's start |
| What was linked before | The rules say whether a pair had been held, or cut by a block | An earlier version spared only retries after a block in the same range. A plain link can restore a cut pair too, and the block may be older |
| The system's entries | They have no time, and count with the entry before them | They follow from it, and no request is received |
| Profile IDs in a write's answer | Lookups at the gateway, after the write | In the rules all three replicas would pay, and an epoch's settled repeats never read their profile |

Only the chosen designs were built. Joining at read time had one fault: a large page used up its tenant's share of the node, so that its own second read was refused. That read now waits its turn.

## Cost

Both builds took turns in one JVM, on a crowded machine. Figures are ns an event, in four rounds after warming up. `EpochBenchmark` had 200,000 people, and does not record histories.

| Benchmark | Without | With | More in a round |
|---|---|---|---|
| `ApplyBenchmark field`, one replica | 1,097 to 1,352 | 1,128 to 1,403 | 30 to 51, or 2.5 to 3.8% |
| `EpochBenchmark`, three replicas | 2,337 to 2,732 | 2,423 to 2,747 | 15 to 86, or 0.5 to 3.7% |

With three replicas and 45% of events spread, that is about 0.08 µs an event, or 0.7% of the 11 that are aimed at. Neither benchmark writes cold files or sends bytes.
In one profile of three nodes at 150,000 events a second, the new code had 0.4% of the CPU. All cold files had 0.5% and the scratch file 1.8%, of which the new history is a part.
So the whole is estimated at 1 to 1.5%. Two runs of real nodes differ by more, so that was not measured directly, nor were the markers' bytes on the network and in the replicated log.

## On real nodes

Three local nodes of 0.4.0 got a whole and a spread tenant of 200,000 profiles each, and were upgraded. For ten minutes one key then sent each tenant 53,400 links that tied an old pair to a stranger's email, among repeats.
Another key sent right links, and two nodes were killed in turn. Each tenant ended with 34,853 wrong profiles. `revert` by time and key retracted 37,094 held and 69,706 linked pairs, in 10 and 7 seconds.
Both exports then had exactly the right profiles, and nothing was held.

`RevertTest` does the like on simulated time, with blocks, parts and cold files. All four of its seeds fail if either cut or parted pairs are not spared.

## Since then

The log now says [until when a pair was linked](bugs/revert-spares-wrong-link.md), and a revert has its [welds](bugs/revert-welds-strangers.md) judged anew.
After two rounds of patches, [its guesses were removed](bugs/revert-guessed-the-earlier-state.md).

## Changed tests

`ColdHistoryTest.aFloodLosesOnlyItsOwnOldest` has twice the disk and the same bounds, since the same events now fill two histories. `GraphCallsTest` expects the new fields, and `AccessTest` tries an `enrich` key too.
