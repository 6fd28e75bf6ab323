package io.idgraph.simulator.faults;

/** What can be done to a cluster. Each seed draws its own subset, so rare combinations get runs to themselves. */
public enum Fault {
    KILL,
    POWER_LOSS,
    /** Every machine loses power at once. */
    BLACKOUT,
    PAUSE,
    PARTITION,
    /** Single links are cut, some in one direction only. Or one node's links pass only small messages. */
    BROKEN_LINKS,
    /** Loss, delay, duplication and reordering. */
    BAD_NETWORK,
    CLOCK_JUMP,
    /** A node is struck just as one step of an epoch, a move or a read is under way. */
    AMBUSH,
    LEADER_TRANSFER,
    /** Tasks take so long that work piles up, and checkpoints catch it half done. */
    SLOW_CPU,
    /** Shards fill up, so writes are refused and tenants are moved and spread. */
    SHORT_OF_MEMORY,
    /** Or it hangs, while its node answers. */
    SLOW_DISK,
    FULL_DISK,
    FAILING_SYNC,
    CORRUPTION,
    /** Reads of one sector fail. */
    BAD_SECTOR,
    WIPED_DISK,
    /** Old files are copied back. */
    OLD_COPY,
    /** An old volume snapshot is restored, so the files keep their identities. */
    OLD_SNAPSHOT,
    /** Every machine is stopped, and goes on from a copy of its files that is marked with a token. */
    ALL_COPIED,
    /** The archive is unreachable, full, slow or fails now and then. */
    FAILING_ARCHIVE,
    JOIN,
    DECOMMISSION,
    /** A machine is gone for good. */
    DESTRUCTION,
    /** A node is stopped in good order beside an absent one, and may later go back to a snapshot from that stop. */
    PLANNED_STOP
}
