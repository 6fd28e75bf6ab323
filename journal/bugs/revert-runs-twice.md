# A second revert held right pairs, and a large one could lose an identifier

## The second run

- **It showed** when a finished revert was run again after a block, an erasure or an expiry. It held right pairs.
- **Cause:** `Welds` replays today's links, and the log does not say what those events cut. So a pair that had linked within a profile through a right link looked as if it had needed the wrong one.
- **Fix:** a run that finishes logs its range and key (`RevertEnd`). A later run seeks welds only from the first wrong pair of a profile that no such entry covers, or that was retracted after it (`FinishedRuns`). So a wider range, or a run that was interrupted beside another range's, still finds its own.
- **The earlier objection** was that users lift blocks and run it again. That run now judges only the pairs that were cut before the first end and came back after the last. Only entries of the fourth edition were seen to need this, since a newer weld is held while its block stands.
- **The entry** is a `hold` of `idgraph:revert` and `idgraph:finished`. Every node from 0.5.1 logs that, and it creates nothing. A new op would need a level and break readers of the log. A hold of a real pair could cut a newer link, or name an erased person again.
- **Not built:** a digest of the plan in place of its range. It would not cover a widened range.
- **Cost:** one entry for each run. If any revert has ended since the range began, the log is read once more in each round.
- **Left:** the first run has the same blind spot for what was cut before it, and judges those pairs anew. A run of 0.5.1 logged no end. `FormerLinks` stays for first and interrupted runs.
- **Tests:** `RevertConfirmationsTest.norAfterABlock` and the four after it, and `RevertPropertyTest.aSecondRunChangesNothingWhateverWasCutSince`, which passed 10,000 seeds under each of two policies. All fail if the ends are ignored. Three stories in `RevertStoriesTest` fail if an end covers everything, or if returned pairs are passed over.

## More than one request

- **It showed** when one profile had about 5,000 welds. Its holds and retries took two requests, and a live link between them took her email.
- **Fix:** `Reversal` leaves such a profile as it is, finishes the others, names it and logs no end. It goes on only if told that senders are paused. The limit is 10,000 events or 1 MiB, so about 500 pairs of the longest identifiers.
- **Not built:** holding a part of the welds at a time. The profile stays whole until the last weld is held, so each earlier retry would link unjudged.
- **Tests:** `RevertStoriesTest.noLinkTakesWhatIsBeingJudgedAmongThousandsOfWelds` and the next.

## Level 1

No cluster serves without `hold` now, so the fallback that retracted welds is gone. A range of the fourth edition's entries gets its rivals retried like any other. The code that reads such entries stays, since a log may begin with them.
