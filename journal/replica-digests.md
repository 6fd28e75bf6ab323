# Comparing replicas

**Problem.** Nothing compared replicas. `bench` reads mostly from leaders, so it could say `correct` while followers applied nothing, and a flipped bit in a table
[was believed](bugs/wrong-entry-is-believed.md) for ever and copied into every checkpoint. The coming work on speed changes how replicas apply entries, and cannot be trusted without a check.

| Option | Verdict |
|---|---|
| A running hash of each event's outcome | Costs every write, and misses what it is for: a wrong record that no later event touches, and a mark that was not raised |
| A hash kept up to date by every change of a table | Every write reads and hashes the old record. It also describes what was written, not what memory now holds |
| One copy-on-write scan of a whole tenant, as for a checkpoint | Drafted first. A slow scan must keep the old copy of every record that is written ahead of it, so a gentle pace could double a busy tenant's memory |
| **A command in the log for each small range of keys** | Chosen. The log fixes the moment, so there is no scan to keep open, no memory, and no cost on the write path |

The sum of the records' hashes does not depend on table layout, which differs between a replica that grew and one that loaded a checkpoint. The leader picks each range from its own tables,
since a slice holds only parts of the key space and a fixed width would be far too large there. A giant gets a range of its own.

The odd replica must not merely reload: its checkpoint may have the same flaw. It drops the log that it has applied as well, which leaves it only a peer's checkpoint, by the path that a damaged log
already took. That drop is not stored. If the node restarts before the fetch ends, the flaw may be back until the next walk.

The simulator ends every run with a comparison, so each seed also checks that the rules are deterministic across restarts and checkpoints.

**What stays outside.** A bit that flips in a request before its entry gets a checksum reaches all replicas alike, and no comparison can see it. Between a flip and the walk, that replica's answers are believed.
Closing either would take three nodes parsing every request and voting on every answer. The fault model therefore asks for ECC memory.

**Speed of a walk that is asked for.** Three nodes on a busy machine, with 5 million identifiers in 2,400 tenants:

| Form | Time |
|---|---|
| 4 ranges a round, each topped up to its size | 35 and 47 s |
| 32 ranges a round, and four times as many of the small records | Ended as `incomplete` in both runs. The cause was not logged then |
| The same, without topping up. Each step of that read a whole segment, which was 58% of the samples | 7.9 and 8.9 s |
