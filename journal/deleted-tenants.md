# How a tenant will be deleted

A decision for the work on deletion. It is reasoned from the code, and not yet built.

## Problem

A shard makes a tenant's replica for any command that names it. A write set, a moving home or a change of policy that is
still on its way when the tenant is deleted would bring part of it back, where nothing would ever free it.

## Options

1. **Ask the directory when applying a command.** Replicas' copies of it differ, so they would not agree.
2. **Create tenants only by a command of their own.** A late copy of that command has the same problem.
3. **A tombstone in the shard's replicated state.** Chosen.

## The design

- A tenant's number is never used again, so a tombstone is that number alone, kept for ever in a set of ranges. A new tenant
  of the same name has another number and another seed, and so shares no record, key or profile ID.
- The control group marks the tenant as ending, which revokes its keys. Its leader then sends a `DROP` command to every
  shard, not only to those in the placement, since a former home has history and a move may be half done. It does so until
  each has confirmed. A shard made later cannot get a command for that tenant, since every sender has been dropped.
- `DROP` frees the replica and its history, and writes the tombstone. Every later command for that number is void, and is
  answered as an unknown tenant. The set is a new section of the checkpoint, so no stored record changes.
- The home answers `DROP` with its last position, which the directory keeps under the name. A new tenant of that name starts
  above it, the way a restored one leaps, so that a mirror's old `after` gets 410.
