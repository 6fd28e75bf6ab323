# A seed's operator did not recover a tenant that was never made

**Found** by seed 8004510 at `10870066`. The fault was the simulator's.

The call that made the purging tenant was cut short, so the directory had its name and no shard had its home. Every disk was then replaced by a copy and marked as restored. The census set the tenant aside,
and the run waited in vain for it to be made.

The census is right. It cannot tell such a name from one whose home was made, and took events, after that shard's disks were copied. `status` named the tenant and the command, and `tenant recover --discard` ends the state.
It is awkward that a user must discard a tenant that never worked, and that the message speaks of a lost home.

The simulated operator now follows the recovery page, but only if the tenant's creation was never acknowledged and a census has judged it. A tenant that has ever answered must still heal alone, and all the
demands on purges are the same. The seed then passes.
