package io.idgraph.cluster.shard;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** One order for one tenant. An entry of a shard's log is {@link #FORMAT_VERSION} and a row of these. */
public record Command(Kind kind, TenantRef tenant, byte[] array, int offset, int length) {
    /** Entries travel between nodes, so the version of the file that one lies in says nothing about it. */
    static final int FORMAT_VERSION = 2;

    private static final Kind[] KINDS = Kind.values();

    /** Takes the rest of the reader, without copying. */
    public static Command of(Kind kind, TenantRef tenant, ByteReader body) {
        return new Command(kind, tenant, body.array(), body.position(), body.remaining());
    }

    public static Command of(Kind kind, TenantRef tenant, ByteWriter body) {
        return new Command(kind, tenant, body.array(), 0, body.size());
    }

    static Command read(ByteReader in) {
        Kind kind = in.constant(KINDS);
        var tenant = TenantRef.read(in);
        int length = in.i32();
        return new Command(kind, tenant, in.array(), in.skip(length), length);
    }

    void writeTo(ByteWriter out) {
        tenant.writeTo(out.constant(kind)).i32(length).raw(array, offset, length);
    }

    int byteSize() {
        return 1 + TenantRef.BYTES + Integer.BYTES + length;
    }

    ByteReader body() {
        return new ByteReader(array, offset, length);
    }

    /** The ordinal is stored, so new kinds go at the end. */
    public enum Kind {
        /** An {@code EventBatch} of a tenant whose only slice is on its home. Gives its {@code Outcomes}. */
        EVENTS,
        /** A {@code PolicyChange}. Creates the tenant if the shard has never been its home. */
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
        MOVE_GIANT_LINE
    }
}
