# An epoch in two rounds

## Problem

The home of the largest tenant must carry 450,000 events a second on one core, which is 2,200 ns an event, with 50
slices. One round of questions to them costs it 50 messages, or 7–15 ms of CPU. A byte sent costs 2.5 ns.

## Options

These were compared by arithmetic; only the last was built.

1. **Ask as little as possible.** Look up one identifier of each link, check the repeat at its profile, and only for
   those that fail look up the rest and fetch. That is four rounds, and in an epoch of any size every round has
   something for every slice.
2. **Look up all identifiers at once, and pair records when they turn out to be needed.** Three rounds.
3. **Ask for every key in the first round**, pair keys included, though nine in ten belong to repeats and find nothing.
   Each needless key costs about 50 ns. A round costs 150–300 ns an event even in an epoch of 45,000.

In the second round, every question about a profile goes to the one slice that holds it. So that slice can decide alone
which repeats are settled: those on a profile that it is not sending. It sends a profile if any event of the epoch needs
it or any check on it fails. This is what makes it safe when a pair is linked at the start of an epoch and cut in the
middle, with no list of what an unlink can touch.

## Result

`experiments/rocksdb/run spread 10000000 50`: epochs of 20,000 events, no network, a busy shared machine. For each event:

| | live | backfill |
|---|---|---|
| Settled without the rules | 88% | 14% |
| Planning, at the home's leader | 340 ns | 410 ns |
| Running, at each replica of the home | 290 ns | 2,250 ns |
| Answering, at one replica of each slice | 690 ns | 570 ns |
| Applying, at each replica of each slice | 320 ns | 750 ns |
| Questions and replies | 88 bytes | 110 bytes |
| The home's log entry | 72 bytes | 133 bytes |
| Write sets | 28 bytes | 129 bytes |

For live traffic the leader computes for 630 ns and moves 260 bytes, counting the entry twice, which is about 1,300 ns.
That leaves 900 ns for taking in batches, keeping the log and the fixed cost of messages. A backfill costs it about
3,900 ns, so one home takes at most some 250,000 such events a second.

Other nodes now do the planning, and real machines charged more for a byte: see `overlapping-epochs.md`.

`EpochTest` holds a spread tenant to the very bytes of a one-slice tenant under random batching, work budgets, moves,
restarts and hash collisions. It passed 3,000 seeds on its first long run.
