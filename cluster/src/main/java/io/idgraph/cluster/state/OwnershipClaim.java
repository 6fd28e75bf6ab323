package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Comparator;
import java.util.List;

/**
 * What one shard has of a tenant's home. A shard that goes back to before it handed the home on has it in office again,
 * and the two are then rivals.
 *
 * @param position the home's, less any leap that no new entry has followed, or {@link #NO_HOME}
 * @param lastMove see {@link HomeOwnership#lastMove}
 * @param successor where the home has gone, or {@link EpochHeader#NO_SHARD} if it has not left
 * @param slices the shards that hold its records
 */
public record OwnershipClaim(
        int shard, long position, long lastMove, int successor, List<Integer> slices, List<FormerHome> formerHomes) {
    private static final long NO_HOME = -1;

    /** Acknowledged entries decide, and those that follow a loss have the highest positions. */
    private static final Comparator<OwnershipClaim> BY_RANK = Comparator.comparingLong(OwnershipClaim::position)
            .thenComparingLong(OwnershipClaim::lastMove)
            .thenComparingInt(OwnershipClaim::shard);

    public static OwnershipClaim without(int shard, long lastMove, int successor) {
        return new OwnershipClaim(shard, NO_HOME, lastMove, successor, List.of(), List.of());
    }

    public static OwnershipClaim read(ByteReader in) {
        return new OwnershipClaim(
                in.smallVarint(),
                in.zigzag(),
                in.varint(),
                in.smallVarint(),
                in.list(ByteReader::smallVarint),
                in.list(FormerHome::read));
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(shard)
                .zigzag(position)
                .varint(lastMove)
                .varint(successor)
                .list(slices, (slice, to) -> to.varint(slice))
                .list(formerHomes, FormerHome::writeTo);
    }

    /** Whether the home is here, if only until its successor has it. */
    public boolean hasHome() {
        return position != NO_HOME;
    }

    public boolean isInOffice() {
        return position != NO_HOME && successor == EpochHeader.NO_SHARD;
    }

    public boolean isLeaving() {
        return position != NO_HOME && !isInOffice();
    }

    /** The number of the last move that took this home away from a shard, or 0. */
    public int lastMoveFrom(int formerShard) {
        return formerHomes.stream().map(FormerHome::shard).toList().lastIndexOf(formerShard) + 1;
    }

    public boolean outranks(OwnershipClaim other) {
        return BY_RANK.compare(this, other) > 0;
    }
}
