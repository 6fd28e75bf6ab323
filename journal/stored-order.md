# The stored order, and editions of the rules

## Problem

`email_sha256` had to rank as an email, above `phone`. But one order of identifiers did three jobs: it sorted an event's
identifiers, named a pair in the pair table, and went into the hash by which an unlink is remembered. With a new rank, a
stored retraction of a phone and a hashed email would be looked for under another name, and a redelivered link would join
them again.

The log also holds events and not effects. A replica that replays the last hour of 0.2.0's log must reach what a replica
with a checkpoint of that hour has.

## Options

Weighed by reasoning; only the last was built.

1. **Rename on upgrade.** Pairs can be renamed, since their names are text. Remembered events cannot: only a hash is kept.
2. **Look under both names.** Two reads for some pairs for ever, and each future change doubles them.
3. **Freeze the order, and sort by strength when an event runs.** Batches, pair names and hashes of events keep 0.1.0's
   order. Strength is a stable sort of that by the kind each identifier counts as: a few comparisons, and none for a repeat.

## Editions

A tenant's policy names an `Edition`. A policy change in the old encoding creates a tenant of the first edition, and the
home's leader orders nothing for such a tenant until it has logged the upgrade. The first edition is one enum constant and
a few tests of it, not a second copy of the rules. It writes records without the new fields, so `ReplayTest`'s checksums
from 0.1.0 still hold, byte for byte. A quarter of the model test's tenants are upgraded halfway.

## What nearly went wrong

- A profile's owner is not stored, but follows from types and ages, while the ID table does store it. A hashed phone that
  owned a profile stops doing so at the upgrade, which writes nothing. A later split would have left the ID's record
  pointing at the wrong piece. A profile with a hashed phone now rewrites that record whenever it is saved.
- A member counts its unlinked partners that are emails. Hashes from before the upgrade are not in that count, so linking
  one would take it below zero. It stops at zero, and a hub may be noticed a few partners late.
- A restored copy leaps ahead at its next entry, and the upgrade is now that entry. We learnt this from the test of saved
  directories, which expected the old position plus one.
