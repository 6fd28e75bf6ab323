package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.ChunkReceiver;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether a shard is a tenant's home, and how that passes on. The old home stops for good before the new one hears of
 * it, so there are never two; in between, callers wait.
 */
public final class HomeOwnership {
    private static final Phase[] PHASES = Phase.values();

    private final Supplier<HomeReplica> emptyHome;
    private final ChunkReceiver moves = new ChunkReceiver();
    private final Fragments.Joiner fragments = new Fragments.Joiner();
    private boolean awaitsFirstArray;
    private Phase phase = Phase.NONE;
    private @Nullable HomeReplica home;
    private int successor = EpochHeader.NO_SHARD;

    /** That of a loss on this shard, for the home that is next made here or arrives: it may have been here before. */
    private @Nullable CounterJump owedLeap;

    private @Nullable CounterJump leapBeforeUncertainCommands;

    /** The last that is known here of a home that is elsewhere, in case that home is lost. */
    private @Nullable Policy policyElsewhere;

    public HomeOwnership(Supplier<HomeReplica> emptyHome) {
        this.emptyHome = emptyHome;
    }

    /** The home, if it is here and in office. */
    public @Nullable HomeReplica active() {
        return phase == Phase.ACTIVE ? home : null;
    }

    /** See {@link Prefetch}. */
    public long prefetch() {
        return (long) Prefetch.of(home) + Prefetch.of(phase);
    }

    /** The home, if it has stopped and its successor has not yet confirmed having it. */
    public @Nullable HomeReplica leaving() {
        return phase == Phase.LEAVING ? home : null;
    }

    /** The home, if this shard has all of it. */
    public @Nullable HomeReplica activeOrLeaving() {
        return phase == Phase.ARRIVING ? null : home;
    }

    /** The number of the last move of the home to or from this shard. */
    public long lastMove() {
        return moves.completedSerial();
    }

    public int successor() {
        return successor;
    }

    /** Throws the failure that tells the caller where to look, unless the home is here. */
    public HomeReplica require() {
        HomeReplica here = active();
        if (here != null) {
            return here;
        }
        if (phase == Phase.ARRIVING) {
            throw ServiceException.tryOtherNode();
        }
        throw successor == EpochHeader.NO_SHARD
                ? unknownTenant()
                : new ServiceException(Failure.HOME_MOVED, Integer.toString(successor));
    }

    /** Whether the home is here, in office, and at or past this position. */
    public boolean hasReached(long position) {
        HomeReplica here = active();
        return here != null && here.rules().position() >= position;
    }

    /** Whether the home has left this shard, so that waiting for it here is pointless. */
    public boolean hasHandedOver() {
        return phase != Phase.ACTIVE && successor != EpochHeader.NO_SHARD;
    }

    public static ServiceException unknownTenant() {
        return new ServiceException(Failure.UNKNOWN_TENANT, "no such tenant");
    }

    public HomeReplica requireOrCreate() {
        if (phase == Phase.NONE && successor == EpochHeader.NO_SHARD) {
            enter(Phase.ACTIVE, emptyHome.get());
            if (owedLeap != null) {
                require().beginWith(owedLeap);
                owedLeap = null;
            }
        }
        return require();
    }

    /** Has effect only on a home that is yet to be made or to arrive. Of two leaps the later counts. */
    public void owe(CounterJump leap) {
        if (phase != Phase.ACTIVE && (owedLeap == null || leap.isLegacy() || leap.seconds() >= owedLeap.seconds())) {
            owedLeap = leap;
        }
    }

    public void resumeAfterLoss(CounterJump leap, SliceReplica own) {
        owe(leap);
        if (phase == Phase.ACTIVE && leap.equals(leapBeforeUncertainCommands)) {
            require().resumeBeforeUncertainCommands(leap, own);
        } else if (phase == Phase.ACTIVE) {
            require().resumeAfterLoss(leap, own);
        }
    }

    /** The commands that follow this leap were proposed before the loss. */
    public void expectUncertainCommandsAfter(CounterJump leap) {
        leapBeforeUncertainCommands = leap;
    }

    /** That of the home, wherever it is, as far as this shard knows. */
    public @Nullable Policy policy() {
        return phase == Phase.ACTIVE ? require().rules().policy() : policyElsewhere;
    }

    public void notePolicyElsewhere(Policy policy) {
        policyElsewhere = policy;
    }

    public OwnershipClaim standing(int shard) {
        int movedTo = phase == Phase.ACTIVE ? EpochHeader.NO_SHARD : successor;
        return home == null || phase == Phase.ARRIVING
                ? OwnershipClaim.without(shard, lastMove(), movedTo)
                : new OwnershipClaim(
                        shard,
                        home.rank(),
                        lastMove(),
                        movedTo,
                        home.view().placement().shards(),
                        List.copyOf(home.formerHomes()));
    }

    /** Of the home, or zero if it is not here. */
    public long position() {
        return home == null || phase == Phase.ARRIVING ? 0 : home.rules().position();
    }

    /** Drops what this shard has of a rival history, and sends callers to the winner. */
    public void giveWay(int shard, OwnershipClaim winner, SliceReplica own) {
        policyElsewhere = home == null || phase == Phase.ARRIVING
                ? policyElsewhere
                : home.rules().policy();
        enter(Phase.NONE, null);
        successor = winner.shard();
        // A winner that is on its way may be coming here.
        moves.rewind(winner.isInOffice() ? winner.lastMove() : winner.lastMove() - 1);
        if (!winner.slices().contains(shard)) {
            own.abandon();
        }
    }

    public void handOver(EpochHeader header, SliceReplica own) {
        HomeReplica here = require();
        here.requireAt(header);
        here.handOver(own);
        phase = Phase.LEAVING;
        policyElsewhere = here.rules().policy();
        successor = header.gaining();
        moves.skipTo(here.moves());
    }

    public void forget(int move) {
        if (phase == Phase.LEAVING && move == moves.completedSerial()) {
            enter(Phase.NONE, null);
        }
    }

    public void adopt(Chunk chunk, SliceReplica own) {
        adopt(chunk, OptionalLong.empty(), own);
    }

    /** The seconds are since 2025, by the clock of the leader that took the chunk */
    public void adopt(Chunk chunk, OptionalLong nowSeconds, SliceReplica own) {
        long movesBefore = moves.completedSerial();
        if (phase == Phase.ACTIVE && chunk.serial() > movesBefore) {
            throw new ServiceException(Failure.INVALID, "the tenant's home is already here");
        }
        if (!moves.admit(chunk)) {
            return;
        }
        if (chunk.index() == 0) {
            fragments.discard();
            awaitsFirstArray = true;
        }
        byte[] array = fragments.add(chunk.bytes(), chunk.ends() != Chunk.Ends.NOTHING);
        if (array == null) {
            return;
        }
        HomeReplica arriving = awaitsFirstArray ? emptyHome.get() : Objects.requireNonNull(home);
        try {
            arriving.restore(array);
        } catch (RuntimeException flaw) {
            // Only the unfinished home was touched, and the next attempt replaces that.
            if (awaitsFirstArray) {
                arriving.release();
            }
            throw moves.reject(movesBefore);
        }
        if (awaitsFirstArray) {
            awaitsFirstArray = false;
            enter(Phase.ARRIVING, arriving);
        }
        if (chunk.last()) {
            phase = Phase.ACTIVE;
            if (owedLeap != null && !owedLeap.isLegacy()) {
                boolean isOvertaken = nowSeconds.isPresent() && owedLeap.seconds() <= arriving.era();
                arriving.resumeAfterLoss(
                        isOvertaken ? CounterJump.justAfter(arriving.era(), nowSeconds.getAsLong()) : owedLeap, own);
            }
            owedLeap = null;
        }
    }

    public long bytes() {
        return home == null ? 0 : home.bytes();
    }

    /** The part of {@link #bytes} that lies in tables, outside the Java heap. */
    public long bytesOffHeap() {
        return home == null ? 0 : home.rules().bytesOffHeap();
    }

    public void close() {
        enter(Phase.NONE, null);
    }

    public void writeProgress(ByteWriter out) {
        moves.writeTo(out.constant(phase).varint(successor));
        fragments.writeTo(out).bool(awaitsFirstArray);
    }

    public void readProgress(ByteReader in) {
        Phase stored = in.constant(PHASES);
        enter(stored, stored == Phase.NONE ? null : emptyHome.get());
        successor = in.smallVarint();
        moves.restore(in);
        if (in.hasMore()) { // Version 1 ends here.
            fragments.restore(in);
            awaitsFirstArray = in.bool();
        }
    }

    public void writeAgainstLoss(ByteWriter out) {
        out.optional(owedLeap, CounterJump::writeTo).optional(policyElsewhere, Policy::writeTo);
    }

    public void readAgainstLoss(ByteReader in) {
        owedLeap = in.optional(CounterJump::read);
        policyElsewhere = in.optional(Policy::read);
    }

    public Snapshot snapshotHome() {
        return home == null ? Snapshots.concat(List.of()) : home.snapshot();
    }

    public void restoreHome(byte[] chunk) {
        Objects.requireNonNull(home).restore(chunk);
    }

    private void enter(Phase next, @Nullable HomeReplica replacement) {
        if (home != null) {
            home.release();
        }
        phase = next;
        home = replacement;
    }

    private enum Phase {
        NONE,
        ARRIVING,
        ACTIVE,
        LEAVING
    }
}
