package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a restore has got.
 *
 * @param done whether it has ended, and no results follow these
 * @param share of its work, from 0 to 1
 * @param error why it has stopped as a whole, or null
 * @param results those of the tenants that have ended, from where the caller had got to
 */
public record RestoreProgress(
        boolean done, double share, @Nullable String error, List<Result> results) {
    /** What became of a tenant. */
    public enum Status {
        RESTORED,
        /** An earlier run has restored it, and this one has left it alone. */
        RESTORED_BEFORE,
        FAILED
    }

    /**
     * One tenant's.
     *
     * @param position the last of its source's log that it has
     * @param keys how many came with it
     * @param isFromLoneSnapshot such a source knows of no later erasure
     */
    public record Result(
            String tenant,
            Status status,
            long position,
            int keys,
            boolean isFromLoneSnapshot,
            @Nullable String error) {
        static Result read(ByteReader in) {
            return new Result(
                    in.string(),
                    in.constant(Status.values()),
                    in.varint(),
                    in.smallVarint(),
                    in.bool(),
                    in.optional(ByteReader::string));
        }

        void writeTo(ByteWriter out) {
            out.string(tenant)
                    .constant(status)
                    .varint(position)
                    .varint(keys)
                    .bool(isFromLoneSnapshot)
                    .optionalString(error);
        }
    }

    public static RestoreProgress read(ByteReader in) {
        return new RestoreProgress(
                in.bool(), Double.longBitsToDouble(in.i64()), in.optional(ByteReader::string), in.list(Result::read));
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.bool(done)
                .i64(Double.doubleToLongBits(share))
                .optionalString(error)
                .list(results, Result::writeTo);
    }
}
