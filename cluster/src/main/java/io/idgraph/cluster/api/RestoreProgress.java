package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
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
     * @param losses those that were accepted
     * @param resendErasuresFromMillis the tenant may lack erasures that were sent from then on. Null if it lacks none
     */
    public record Result(
            String tenant,
            Status status,
            long position,
            int keys,
            boolean isFromLoneSnapshot,
            @Nullable String error,
            List<String> losses,
            @Nullable Long resendErasuresFromMillis) {
        public Result(
                String tenant,
                Status status,
                long position,
                int keys,
                boolean isFromLoneSnapshot,
                @Nullable String error) {
            this(tenant, status, position, keys, isFromLoneSnapshot, error, List.of(), null);
        }

        private Result with(List<String> accepted, @Nullable Long resendFrom) {
            return new Result(tenant, status, position, keys, isFromLoneSnapshot, error, accepted, resendFrom);
        }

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
        boolean done = in.bool();
        double share = Double.longBitsToDouble(in.i64());
        String error = in.optional(ByteReader::string);
        List<Result> results = new ArrayList<>(in.list(Result::read));
        if (in.hasMore()) {
            results.replaceAll(result -> result.with(in.list(ByteReader::string), null));
        }
        if (in.hasMore()) {
            results.replaceAll(result -> result.with(result.losses(), in.optional(ByteReader::varint)));
        }
        return new RestoreProgress(done, share, error, results);
    }

    public ByteWriter writeTo(ByteWriter out) {
        out.bool(done).i64(Double.doubleToLongBits(share)).optionalString(error).list(results, Result::writeTo);
        results.forEach(result -> out.strings(result.losses()));
        results.forEach(result -> out.optional(result.resendErasuresFromMillis(), (millis, to) -> to.varint(millis)));
        return out;
    }
}
