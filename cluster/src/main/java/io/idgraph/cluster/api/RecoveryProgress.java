package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * How far a tenant's recovery has come.
 *
 * @param position that of the last entry replayed; once it is done, the tenant's
 * @param logEnd the end of the prefix that it comes back with, or 0 while that is not known
 * @param keptAs once it is done, the name that the old records have, if they had more than that prefix
 * @param resendErasuresFromMillis as in {@link RestoreProgress.Result}
 */
public record RecoveryProgress(
        boolean done,
        long position,
        long logEnd,
        @Nullable String keptAs,
        @Nullable Long resendErasuresFromMillis) {
    public static RecoveryProgress read(ByteReader in) {
        return new RecoveryProgress(
                in.bool(),
                in.varint(),
                in.varint(),
                in.optional(ByteReader::string),
                in.hasMore() ? in.varint() : null);
    }

    public ByteWriter writeTo(ByteWriter out) {
        out.bool(done).varint(position).varint(logEnd).optional(keptAs, (name, to) -> to.string(name));
        return resendErasuresFromMillis == null ? out : out.varint(resendErasuresFromMillis);
    }
}
