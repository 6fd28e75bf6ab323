# A revert of a right pair gave her email to a stranger's held claim

- **Found by** [a second reading](../review-0.6.0-late-changes.md) of [an earlier fix](revert-frees-an-identifier.md), which had called this case unknowable.
- **It showed** when a range had the right pair `Ada Hers`, another key repeated it, and `Bob Hers` was held. The revert retracted her pair, and repair linked Bob's.
- **Cause:** the revert guessed that a pair is wrong unless the effective log shows another key naming it. Plain repeats are not in that log, and a right pair need not be repeated at all.
- **Fix:** the guess is gone. Before its unlinks, a revert puts in doubt every unconfirmed pair that is held at any member of a retracted pair's profile. The means is a `retry` whose ID says `doubted`, which from the sixth edition only sets that flag. A confirmed claim still links. The operator, who may know that the whole range is wrong, can say so with `--free-claims`.
- **Why the whole profile:** with only the pair's two ends, a held `Bob card` still brought him her email through her card.
- **Cost:** the victims of a bad deploy must confirm their held pairs, unless the first run has the option. A later run cannot lift the doubts, since the log does not say which pairs had one before. The command looks up both ends of every held pair, since [older claims count too](revert-frees-an-older-claim.md).

These lost, and were not built.

| Option | Why |
|---|---|
| A key, or a bit, on each pair | A bit cannot say "another key" without the first. Eight bytes double an edge, and every repeat would compare them |
| A pair's time shows that it was repeated | The bad sender repeats its own pairs, and two sources of one event have one time |
| Read the full log while it lasts | A busy shard keeps it for seconds, so the same command would merge or hold by the load |

## What stays

A pair that the range only had *held* protects nothing. The first form of the new property demanded that too, and failed at seed 538.

| | One history | The other |
|---|---|---|
| The range | Wrong `Ada X`, and wrong `Ada Hers`, which is held | Wrong `Ada X`, and right `Ada Hers`, which is held |
| Then | `Bob Hers`, his own, links | `Bob Hers`, a gift, links |

Bob has the email before the revert and after it, by a link that the rules passed. Cutting it in both would take the email of everybody whom a bad deploy had once named beside a stranger.

**Tests:** `RevertClaimsTest.soDoesOneBesideAPairThatWasOnlyRepeated`, which was expected to fail, the four after it, and `RevertPropertyTest.noLoginGainsSuchAnEmailThoughTheRangeHadRightPairs`. Four stories in which a plain claim wins now pass `--free-claims`, with the same assertions.
