# Reads at one prefix, without old versions

## Problem

A lookup of a spread tenant touches two shards, and one of 1,000 identifiers touches all of them, while epochs keep
landing. The answer must show one prefix of the log.

## Options

1. **Keep overwritten values for a while** (the starting design). Every write pays for a copy, the memory is bounded
   only by time, and an old version of a 50,000-member profile is 2 MB.
2. **Send every read through the home's epochs.** Always right, but a lookup then takes as long as an epoch, tens of
   milliseconds, against a target of 10.
3. **Validate.** A profile record lists its members whole and carries its version. If a slice has everything up to
   the reader's position, and the record's version is not after that position, the record was the same there.

These were weighed by reasoning; only the third was built.

## Choice

Validate, and fall back on the second after three failed tries. Nine events in ten change no profile's members, and
those that do are mostly on cold profiles, so a retry is rare; the fallback keeps a read of hot profiles from starving.
A read of a single profile need not retry at all: it moves its `as_of` up to the version it found. That is safe for
later reads because a slice only ever has epochs that the home has committed, and a default read waits for those.

Exports cannot validate, since they take minutes. They pin each slice in one pause between epochs, using the same
point-in-time scan as checkpoints.

## What it costs

`at_least` reads of many identifiers through an election can meet a profile that changed after the older view, and
then wait for the leader like any other read.
