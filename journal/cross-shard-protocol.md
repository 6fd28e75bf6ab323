# Merging across shards: put the read set in the log

## Problem

Size and type limits make a merge depend on what came before it, and the promises speak of one log per tenant. The
largest tenant needs fifty or more shards. A message costs 150–300 µs of CPU on the machines we aim at, and a byte sent
about 2.5 ns, so whatever crosses shards must do so per batch, in few bytes.

## Options

We compared these on paper before writing any. Measurements of the first two against ours are in
`epochs-or-two-phase-commit.md` and `order-or-decide-first.md`.

1. **Two-phase commit with ordered locks.** Five or more rounds a merge, and one merge per lock hold on a hot profile.
2. **Order, then decide, then record the write set** (the starting design). Two commits at the home for each epoch. A
   checkpoint has to hold ordered batches that nobody has decided. Only the leader runs the rules, so statuses, the
   change feed, repair suspects and counts must all be carried in the record, which is a second path beside the
   one-shard one. Large profiles need a cache at the leader and a format for deltas.
3. **Decide first; commit events and write set together.** One commit, but the leader changes its cached large
   profiles before the commit and must be able to take that back. The second path is still there.
4. **Ask first; commit events and the read set together.** Every replica of the home runs the rules.

## Choice

The fourth.

- Applying an epoch is the same as applying a one-shard batch, on a scratch slice loaded with the read set. Statuses,
  changes, repair, and running in steps are written once.
- Profiles of over 1,024 members simply live at the home, and are changed in place after the commit. No cache, no
  deltas, and a cut of a 50,000-member profile sends only index entries.
- In a backfill the read set is nearly empty, where the write set is at its largest.
- A move of a range is an epoch whose read set is the range. There is no copy, fence and catch-up protocol.

The price: the rules run three times for the tenth of events that are not repeats, moved data passes through the
home's log, and all of a tenant's giant profiles must fit on its home.

## Details that were not obvious

- **Marks live with the edges, in the profile.** The starting design had a table of pairs placed by their own hash,
  so that a repeat stops after one round. That stores each edge twice, and a 128-bit key for each. Keeping the mark in
  the profile makes a repeat take two rounds, but the pairs table then holds only held and retracted pairs.
- **Acknowledge after delivery, not at the home's commit.** A client that passes its last position as `at_least` would
  otherwise ask for exactly the epoch that a slice without a leader cannot apply, and wait out the election.
- **Write sets go in chunks.** The first version sent each as one entry. A block on the centre of a 250,000-member
  star makes tens of megabytes, and an entry over the limit would have been resent for ever.
