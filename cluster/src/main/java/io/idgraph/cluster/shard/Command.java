package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.ArchiveMarks;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.write.request.RequestPart;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Set;

/**
 * One order for one tenant. An entry of a shard's log is {@link #FORMAT_VERSION} and a row of these.
 *
 * @param requestBytes the {@link #requests} whose events it carries. It is void if any of them are in the log already
 */
public record Command(Kind kind, TenantRef tenant, byte[] requestBytes, byte[] array, int offset, int length) {
    /** Entries travel between nodes, so the version of the file that one lies in says nothing about it. */
    static final int FORMAT_VERSION = 5;

    /** In place of a command, says that a {@code MixedBatch} follows. Since version 3. */
    static final int MIXED_BATCH = 0xFE;

    /** In place of a command, says that an {@code ArchiveMarks.Update} follows. Since version 5. */
    static final int ARCHIVED = 0xFC;
    /** In place of a command, says that the {@link Shard#closure} which follows has ended, and in which era. Since version 5. */
    static final int OPEN_SHARD = 0xFD;

    /** In place of a command, has each replica's node rewrite its files. Since version 5. */
    static final int REWRITE = 0xF0;

    /** In place of a command, raises the {@link ShardLevel} to the number that follows. Since version 5. */
    static final int SET_LEVEL = 0xF1;

    /** In place of a command, ends {@link Shard#isInDoubt}. Since level 3. */
    static final int END_DOUBT = 0xF2;

    /** In place of a kind, says that requests come first. Version 1 has none. */
    private static final int REQUESTS = 0xFF;

    private static final byte[] NO_REQUESTS = {};
    private static final Kind[] KINDS = Kind.values();
    private static final Set<Kind> HOUSEKEEPING =
            Set.of(Kind.WRITE_SET, Kind.FORGET_EPOCHS, Kind.SKIP_EPOCHS, Kind.DIGEST, Kind.COUNT_LOOKUPS);

    /** Takes the rest of the reader, without copying. */
    public static Command of(Kind kind, TenantRef tenant, ByteReader body) {
        return new Command(kind, tenant, NO_REQUESTS, body.array(), body.position(), body.remaining());
    }

    public static Command of(Kind kind, TenantRef tenant, ByteWriter body) {
        return new Command(kind, tenant, NO_REQUESTS, body.array(), 0, body.size());
    }

    public static Command ofEvents(TenantRef tenant, EventBatch events) {
        return of(Kind.EVENTS, tenant, new ByteWriter(events.byteSize() + Long.BYTES).add(events::writeTo));
    }

    /** Takes a tenant and a chunk from another shard. Throws if they are malformed, here in place of on every replica. */
    public static Command ofChunk(Kind kind, ByteReader in) {
        var command = of(kind, TenantRef.read(in), in);
        Chunk.read(in);
        return command;
    }

    static Command read(ByteReader in) {
        byte[] requests = in.skipIf(REQUESTS) ? in.raw(in.i32()) : NO_REQUESTS;
        Kind kind = in.constant(KINDS);
        var tenant = TenantRef.read(in);
        int length = in.i32();
        return new Command(kind, tenant, requests, in.array(), in.skip(length), length);
    }

    /** Whether the entry has only what a start and lookups bring about. A write set follows from an entry of its home. */
    public static boolean isHousekeeping(byte[] entry) {
        var in = new ByteReader(entry);
        boolean isSoFar = in.u8() == FORMAT_VERSION;
        while (isSoFar && in.hasMore()) {
            if (in.skipIf(ARCHIVED)) {
                ArchiveMarks.Update.read(in);
            } else if (!in.skipIf(END_DOUBT)) {
                isSoFar = Byte.toUnsignedInt(entry[in.position()]) < KINDS.length
                        && HOUSEKEEPING.contains(read(in).kind());
            }
        }
        return isSoFar;
    }

    public Command carrying(List<RequestPart> parts) {
        byte[] requests = new ByteWriter().list(parts, RequestPart::writeTo).toBytes();
        return new Command(kind, tenant, requests, array, offset, length);
    }

    boolean hasRequests() {
        return requestBytes.length > 0;
    }

    /** Loads the start of its body, which is all of most batches. */
    int prefetch() {
        int last = offset + length - 1;
        return length == 0
                ? 0
                : array[offset] + array[Math.min(last, offset + 64)] + array[Math.min(last, offset + 128)];
    }

    List<RequestPart> requests() {
        return requestBytes.length == 0 ? List.of() : new ByteReader(requestBytes).list(RequestPart::read);
    }

    void writeTo(ByteWriter out) {
        if (requestBytes.length > 0) {
            out.u8(REQUESTS).i32(requestBytes.length).raw(requestBytes);
        }
        tenant.writeTo(out.constant(kind)).i32(length).raw(array, offset, length);
    }

    int byteSize() {
        int requests = requestBytes.length > 0 ? 1 + Integer.BYTES + requestBytes.length : 0;
        return requests + 1 + TenantRef.BYTES + Integer.BYTES + length;
    }

    /** Whether it has any effect on a tenant that is set aside. */
    boolean concernsSetAside() {
        return kind == Kind.LEAP || kind == Kind.SET_ASIDE || kind == Kind.DROP;
    }

    public ByteReader body() {
        return new ByteReader(array, offset, length);
    }

    /** The ordinal is stored, so new kinds go at the end. */
    public enum Kind {
        /** An {@code EventBatch} of a tenant whose only slice is on its home. Gives its {@code Outcomes}. */
        EVENTS,
        /**
         * A {@code PolicyChange}, the position its sender saw, and perhaps the {@link Leap} that a new tenant begins with.
         * Creates the tenant if it is new to the shard.
         */
        POLICY,
        /** An {@link EpochHeader} and its plan. Gives the {@code Outcomes} of each batch. */
        EPOCH,
        /** A {@link Chunk} of a write set for this shard's slice. */
        WRITE_SET,
        /** The {@code RepairProgress} of repairs that are now in the log. */
        REPAIRS_DONE,
        /** An {@link EpochHeader} whose {@code gaining} shard becomes the home. */
        HAND_OVER,
        /** A {@link Chunk} of the home, from the shard that had it. */
        ADOPT,
        /** The number of a move that the successor has confirmed, so that the former home may free its state. */
        FORGET,
        /** The size above which profiles are kept at the home from now on. */
        MOVE_GIANT_LINE,
        /** The {@link Leap} of a loss. It is never proposed, but may wait in a checkpoint. */
        LEAP,
        /**
         * A cause, in words, and perhaps the policy of a lost home. The tenant takes no later command on this shard. It
         * does not wait its turn.
         */
        SET_ASIDE,
        /** Frees all that the shard has of a tenant that has been replaced. It does not wait its turn. */
        DROP,
        /** The position that it follows, and a {@code HistoryRecord} of another tenant's log. */
        REPLAY,
        /** The last move that this shard knew of when it was found to be a rival, and the winner's {@code Standing}. */
        GIVE_WAY,
        /** An epoch that every slice has, so that a home which has fallen idle can free its write sets. */
        FORGET_EPOCHS,
        /** The position before which the tenant that a stand-in replaces had repaired every split. */
        REPAIRED_BEFORE,
        /** A page for the list of the largest profiles. */
        REFILL_LARGEST,
        /** The seconds since 2025, and the same as for {@link #ADOPT}, which it replaces. */
        ADOPT_AT,
        /** An {@link EpochHeader}, and how many of the epochs after it a lost history has used. */
        SKIP_EPOCHS,
        /** The shard has a new leader. It is never proposed, but may wait in a checkpoint. */
        NEW_LEADER,
        /** Comes before a stand-in's first {@link #REPLAY}. It does not wait its turn. */
        BEGIN_STAND_IN,
        /** Comes before a stand-in takes the name. It does not wait its turn. */
        FINISH_STAND_IN,
        /** A {@code ReplayedEpoch}, and the same as for {@link #EPOCH}. */
        REPLAY_EPOCH,
        /** A round of a comparison, and a range of keys. It changes nothing: see {@link Digests}. */
        DIGEST,
        /**
         * The last move and the epoch that a census found here, and the {@code Standing} of the later home. It replaces
         * {@link #GIVE_WAY}, which only release 0.4.0 logged.
         */
        YIELD,
        /** The position through which erasures have left no text in retracted pairs. */
        CONCEALED,
        /** A {@code Purges.Reach}. Drops the tenant's log, changes and outcomes that far. */
        PURGE,
        /** The home's next {@code Purges}. */
        NOTE_PURGES,
        /** How many more lookups the tenant has made. */
        COUNT_LOOKUPS,
        /** A batch of one erasure, whose held pairs are about to be detached. Any leader logs it before other writes. From level 2. */
        BEGIN_ERASURE
    }
}
