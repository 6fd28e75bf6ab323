# Invariant checks where commands are applied

Replicas compare digests, but a bug that all replicas share passes that comparison. So `Invariants` checks a home's
counters after each step of a command. A breach throws, which sets the tenant aside just before that command, as any
failing command does. The wrong state never reaches a checkpoint.

| Check | Exception |
|---|---|
| The position never falls | None |
| The position rises by the number of entries recorded | A gap that a leap can have left. A step that begins or ends in the middle of an event is not checked |
| The counter of profile IDs never falls | A leap may choose a lower series, but the number within the series must then rise |
| A spread tenant's epoch stays or rises by one | A leap adds at least 2^32 |
| The counts of profiles and identifiers are not negative | They are not checked in the middle of an event |

A false alarm takes a sound tenant out of service, so these checks were left out:

- The count of held pairs. It spans two forms of record and every edition of the rules, and nobody has shown that each
  earlier release kept it exact.
- A slice's epoch. It skips the epochs that did not write to that slice, and returns to zero when the slice yields to a
  rival. A write set already has to name the epoch that it follows.
- The step that creates a home or completes its arrival, since there are no earlier counters to compare with.

Replicas cut a long command into different steps, so they need not all notice a gap beside a paused event.

The checks read fields that the command has just used, once for each step and never for each event. Their cost was not
measured.

## In replication

`RaftOrder` checks each step of MicroRaft, which logs what its tasks throw and carries on. The term and the commit index never fall, the commit index lies within the log,
no entry is of a later term than its replica, no committed entry is replaced, and a leader replaces none in its term. `Applier` checks that the terms it applies never fall.
A breach stops the node, since a replica cannot be set aside like a tenant.

The checks span one run of the library. Recovery rewrites logs on purpose between two runs, so `GroupStore` itself checks nothing.
