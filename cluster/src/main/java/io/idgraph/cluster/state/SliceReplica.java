package io.idgraph.cluster.state;

import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.ChunkReceiver;
import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A tenant's records on one shard, and how far they have got. */
public final class SliceReplica {
    private final Slice records;
    private final SavedBatches lane;
    private final PriorLookups prior;
    private final ChunkReceiver writeSets = new ChunkReceiver();
    private final Fragments.Joiner arriving = new Fragments.Joiner();
    private ByteReader unapplied = new ByteReader(new byte[0]);
    private long position;
    private long lostRangeEpoch;

    // The epochs between these two were leapt over after a loss, so they belong to another history.
    private long leapFromEpoch;
    private long leapToEpoch;

    public SliceReplica(Loop loop, Slice records, SavedBatches lane) {
        prior = new PriorLookups(loop, records);
        this.records = records;
        this.lane = lane;
    }

    public SavedBatches lane() {
        return lane;
    }

    /** For a slice that is being restored, and has a write set in every epoch. */
    public static byte[] restoredWriteSet(long position, long epoch, ByteReader mutations) {
        return new WriteSet(position, false, epoch - 1, null, null, mutations).toBytes();
    }

    public Slice records() {
        return records;
    }

    /** The last epoch applied. */
    public long epoch() {
        return writeSets.completedSerial();
    }

    public boolean has(long epoch) {
        return epoch <= epoch() && !wasLeaptOver(epoch);
    }

    /** Whether it is at one of these epochs of its home's, or has gone on from the last of them. */
    public boolean isAtOrPast(List<Long> epochs) {
        return epochs.contains(epoch()) || has(epochs.getLast());
    }

    /** The tenant's position when these records last changed. */
    public long position() {
        return position;
    }

    /** The lookup table before the last write set, if it is still kept and had this epoch. It is never half changed. */
    public @Nullable LookupState priorLookupsHaving(long epoch) {
        return has(epoch) ? prior.having(epoch) : null;
    }

    /** False if a range has left since then, when a missing record would prove nothing. */
    public boolean holdsAllItHadAt(long viewEpoch) {
        return lostRangeEpoch <= viewEpoch;
    }

    /** Whether the chunk begins a write set that has overtaken the one before it. */
    public boolean isEarly(Chunk chunk) {
        return chunk.index() == 0 && WriteSet.afterEpochOf(new ByteReader(chunk.bytes())) > epoch();
    }

    /** Takes a chunk of the {@link WriteSet} of an epoch. After the last, it waits for {@link #applySome}. */
    public void receive(Chunk chunk) {
        long epochBefore = epoch();
        if (wasLeaptOver(chunk.serial())) {
            throw otherHistory();
        }
        if (!writeSets.admit(chunk)) {
            return;
        }
        if (chunk.index() == 0) {
            arriving.discard();
        }
        byte[] whole = arriving.add(chunk.bytes(), chunk.last());
        if (whole != null) {
            take(epoch(), checkArrived(whole, epochBefore));
        }
    }

    /** The same for a whole write set that this replica made itself. */
    void take(long epoch, WriteSet writeSet) {
        if (epoch - writeSet.afterEpoch() >= Leap.LEAST) {
            leapFromEpoch = writeSet.afterEpoch();
            leapToEpoch = epoch;
        }
        prior.keepBefore(writeSet, position);
        writeSets.skipTo(epoch);
        unapplied = writeSet.mutations();
        position = writeSet.position();
        if (writeSet.filing() != null) {
            lane.file(writeSet.filing());
        }
        lane.forgetDraftsBefore(epoch - SavedBatches.MISSED_EPOCHS_MAX);
        if (writeSet.losesRange()) {
            lostRangeEpoch = epoch;
        }
    }

    /** While this holds, the records are between two epochs and must not be read. */
    public boolean isMidWriteSet() {
        return unapplied.hasMore();
    }

    /** Returns how many bytes of the write set were applied. */
    public int applySome(long aboutBytes) {
        int before = unapplied.remaining();
        records.applySome(unapplied, aboutBytes);
        int applied = before - unapplied.remaining();
        if (!unapplied.hasMore()) {
            unapplied = new ByteReader(new byte[0]);
        }
        return applied;
    }

    /** The rules have run on the records in place. */
    public void changedInPlace(long newPosition) {
        position = newPosition;
    }

    /** Chunks are cut anywhere, so a write set can be checked only here, once it is whole. */
    private WriteSet checkArrived(byte[] whole, long epochBefore) {
        try {
            WriteSet unchecked = WriteSet.read(new ByteReader(whole));
            if (unchecked.lackedCopies() != null) {
                throw new MalformedException("a write set is not whole");
            }
            Mutations.checkWriteSet(unchecked.mutations());
        } catch (MalformedException flaw) {
            throw writeSets.reject(epochBefore);
        }
        WriteSet writeSet = WriteSet.read(new ByteReader(whole));
        if (writeSet.afterEpoch() != epochBefore && writeSet.afterEpoch() != WriteSet.UNSTATED) {
            writeSets.rewind(epochBefore);
            throw otherHistory();
        }
        return writeSet;
    }

    private boolean wasLeaptOver(long epoch) {
        return leapFromEpoch < epoch && epoch < leapToEpoch;
    }

    private static ServiceException otherHistory() {
        return new ServiceException(Failure.UNAVAILABLE, "the tenant's shards disagree, since one has lost data");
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
        unapplied = new ByteReader(in.blob());
    }
}
