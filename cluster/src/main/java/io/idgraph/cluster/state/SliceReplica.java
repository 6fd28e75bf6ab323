package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.ChunkReceiver;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.graph.table.Stash;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.BitSet;

/** A tenant's records on one shard, and how far they have got. */
public final class SliceReplica {
    private static final String DISAGREEMENT = "the tenant's shards disagree, since one has lost data";

    /** Shared, so that it is in the cache. */
    private static final ByteReader NOTHING = new ByteReader(new byte[0]);

    private final Slice records;
    private final ChunkReceiver writeSets = new ChunkReceiver();
    private final Fragments.Joiner arriving = new Fragments.Joiner();
    private final WriteSetParts arrivedParts = new WriteSetParts();
    private final WriteSetParts unappliedParts = new WriteSetParts();
    private final BitSet soundParts = new BitSet(0);
    private ByteReader unapplied = NOTHING;
    /** Asked after every batch, and a cache miss away in the parts. */
    private boolean hasUnappliedParts;

    private long position;
    private long lostRangeEpoch;
    private long leapFromEpoch;
    private long leapToEpoch;
    private int holders;
    private boolean isClosed;

    public SliceReplica(Slice records) {
        this.records = records;
    }

    public Slice records() {
        return records;
    }

    /** Keeps the records from being freed until the result is run, even if the tenant leaves this replica. */
    public Runnable hold() {
        holders++;
        return () -> {
            holders--;
            freeIfUnused();
        };
    }

    public void close() {
        isClosed = true;
        freeIfUnused();
    }

    private void freeIfUnused() {
        if (isClosed && holders == 0) {
            records.close();
        }
    }

    /** See {@link Prefetch}. */
    public long prefetch() {
        return position + Prefetch.of(records) + Prefetch.of(unapplied);
    }

    /** Of a write set that has not arrived in full. */
    public WriteSetParts arrivedParts() {
        return arrivedParts;
    }

    public Snapshot snapshotOfUnappliedParts() {
        return unappliedParts.snapshot();
    }

    public void restoreUnappliedPart(byte[] part) {
        unappliedParts.add(part);
        hasUnappliedParts = true;
    }

    /** The last epoch applied. */
    public long epoch() {
        return writeSets.completedSerial();
    }

    public boolean has(long epoch) {
        return epochs().has(epoch);
    }

    /** The tenant's position when these records last changed. */
    public long position() {
        return position;
    }

    public SliceEpochs epochs() {
        return new SliceEpochs(epoch(), leapFromEpoch, leapToEpoch, lostRangeEpoch);
    }

    /** Takes a chunk of the {@link WriteSet} of an epoch. After the last, it waits for {@link #applySome}. */
    public void receive(Chunk chunk, boolean isAtHome) {
        long epochBefore = epoch();
        if (epochs().leaptOver(chunk.serial())) {
            throw otherHistory();
        }
        if (!writeSets.admit(chunk)) {
            return;
        }
        if (chunk.index() == 0) {
            arriving.discard();
            arrivedParts.clear();
            soundParts.clear();
        }
        byte[] part = arriving.add(chunk.bytes(), chunk.last() || chunk.ends() == Chunk.Ends.PART);
        if (part == null) {
            return;
        }
        if (!chunk.last() || arrivedParts.stash() != null) {
            arrivedParts.add(part);
            checkEarly(part);
        }
        if (chunk.last()) {
            try {
                Stash parts = arrivedParts.stash();
                WriteSet writeSet = checkArrived(parts == null ? part : parts.get(0), epochBefore, isAtHome);
                writeSets.skipTo(epochBefore);
                take(chunk.serial(), writeSet);
                if (parts != null) {
                    startOn(parts, 1);
                }
            } finally {
                arrivedParts.clear();
            }
        }
    }

    /** For the overflow of the write set that it has just taken. */
    void goOnWith(Stash overflow) {
        startOn(overflow, 0);
    }

    private void startOn(Stash parts, int first) {
        unappliedParts.startOn(parts, first);
        hasUnappliedParts = true;
    }

    /** The same for a whole write set that this replica made itself. */
    void take(long epoch, WriteSet writeSet) {
        boolean replacesLeftovers = writeSet.startsSlice() && writeSet.afterEpoch() != epoch();
        if (epoch - writeSet.afterEpoch() >= CounterJump.LEAST) {
            leapFromEpoch = writeSet.afterEpoch();
            leapToEpoch = epoch;
        }
        writeSets.skipTo(epoch);
        unapplied = replacesLeftovers ? emptyingThen(writeSet.mutations()) : writeSet.mutations();
        position = writeSet.position();
        if (writeSet.losesRange() || replacesLeftovers || lostRangeEpoch > epoch) {
            lostRangeEpoch = epoch;
        }
    }

    /** Goes back to before its first epoch, because its records belong to a history that has been given up. */
    void abandon() {
        writeSets.rewind(0);
        leapFromEpoch = 0;
        leapToEpoch = 0;
        position = 0;
        lostRangeEpoch = Long.MAX_VALUE;
        unapplied = emptyingThen(new ByteReader(new byte[0]));
    }

    /** The write sets up to this epoch then count as repeats. They would have left it as empty. */
    public void emptyThrough(long epoch) {
        abandon();
        writeSets.skipTo(epoch);
        lostRangeEpoch = epoch;
    }

    private static ByteReader emptyingThen(ByteReader mutations) {
        var out = new ByteWriter();
        Mutations.dropRange(out, 0, Keys.END);
        return new ByteReader(out.followedBy(mutations));
    }

    /** While this holds, the records are between two epochs and must not be read. */
    public boolean isMidWriteSet() {
        return unapplied.hasMore() || hasUnappliedParts;
    }

    /** Returns how many bytes of the write set were applied. */
    public int applySome(long aboutBytes) {
        byte[] part = unapplied.hasMore() ? null : unappliedParts.poll();
        if (part != null) {
            unapplied = new ByteReader(part);
            hasUnappliedParts = unappliedParts.stash() != null;
        }
        int before = unapplied.remaining();
        records.applySome(unapplied, aboutBytes);
        int applied = before - unapplied.remaining();
        if (!unapplied.hasMore()) {
            unapplied = NOTHING;
        }
        return applied;
    }

    /** The rules have run on the records in place. */
    public void changedInPlace(long newPosition) {
        position = newPosition;
    }

    /** Only spares the last chunk some work. Every replica must reject at the same chunk, even one that has just loaded. */
    private void checkEarly(byte[] part) {
        Stash parts = arrivedParts.stash();
        if (parts != null && parts.count() > 1) {
            try {
                Mutations.checkWriteSet(new ByteReader(part));
                soundParts.set(parts.count() - 1);
            } catch (MalformedException flaw) {
                soundParts.clear(parts.count() - 1);
            }
        }
    }

    /** Chunks are cut anywhere, so a write set can be checked only here, once it is whole. */
    private WriteSet checkArrived(byte[] firstPart, long epochBefore, boolean isAtHome) {
        try {
            Mutations.checkWriteSet(WriteSet.read(new ByteReader(firstPart)).mutations());
            Stash parts = arrivedParts.stash();
            for (int part = 1; parts != null && part < parts.count(); part++) {
                if (!soundParts.get(part)) {
                    Mutations.checkWriteSet(new ByteReader(parts.get(part)));
                }
            }
        } catch (MalformedException flaw) {
            throw writeSets.reject(epochBefore);
        }
        WriteSet writeSet = WriteSet.read(new ByteReader(firstPart));
        // What a shard without a range holds is left over from a lost history, unless a rival home here still uses it.
        boolean mayReplace = writeSet.startsSlice() && !isAtHome;
        if (writeSet.afterEpoch() != epochBefore && writeSet.afterEpoch() != WriteSet.UNSTATED && !mayReplace) {
            writeSets.rewind(epochBefore);
            throw otherHistory();
        }
        return writeSet;
    }

    /** Whether a write set failed because it does not follow the slice's epoch. */
    public static boolean isDisagreement(ServiceException failure) {
        return DISAGREEMENT.equals(failure.getMessage());
    }

    private static ServiceException otherHistory() {
        return new ServiceException(Failure.UNAVAILABLE, DISAGREEMENT);
    }

    public void writeLeap(ByteWriter out) {
        out.zigzag(leapFromEpoch).varint(leapToEpoch);
    }

    public void readLeap(ByteReader in) {
        leapFromEpoch = in.zigzag();
        leapToEpoch = in.varint();
    }

    public void writeProgress(ByteWriter out) {
        writeSets.writeTo(arriving.writeTo(out.varint(position).varint(lostRangeEpoch)));
        out.varint(unapplied.remaining()).raw(unapplied.array(), unapplied.position(), unapplied.remaining());
    }

    public void readProgress(ByteReader in) {
        position = in.varint();
        lostRangeEpoch = in.varint();
        arriving.restore(in);
        writeSets.restore(in);
        byte[] rest = in.blob();
        unapplied = rest.length == 0 ? NOTHING : new ByteReader(rest);
    }
}
