package io.idgraph.cluster.request;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small batches of many one-shard tenants, which share one call, one command and one receipt. It is stored in a
 * shard's log.
 */
public record MixedBatch(RequestId id, List<Part> parts) {
    private static final int BYTES_PER_PART = 10;
    private static final int HEADER_BYTES = 48;

    /** Its events are null if the leader declined them. The place stays, so that results match any copy of the call. */
    public record Part(int tenant, @Nullable EventBatch events) {}

    public static MixedBatch read(ByteReader in) {
        return new MixedBatch(
                RequestId.read(in),
                in.list(part -> new Part(part.smallVarint(), part.bool() ? EventBatch.of(part) : null)));
    }

    public ByteWriter writeTo(ByteWriter out) {
        out.reserve(byteSize());
        return id.writeTo(out)
                .list(parts, (part, to) -> to.varint(part.tenant).optional(part.events, EventBatch::writeTo));
    }

    /** At least as much as {@link #writeTo} writes. */
    public int byteSize() {
        int bytes = HEADER_BYTES;
        for (Part part : parts) {
            bytes += BYTES_PER_PART + (part.events == null ? 0 : part.events.byteSize());
        }
        return bytes;
    }

    /** What became of a part. The results are one of these for each, in order. The ordinal is stored. */
    public enum Fate {
        /** Its {@code Outcomes} follow. */
        SAVED,
        /** It is not in the log, and no copy of the call can put it there. It must be sent by itself. */
        DECLINED,
        IN_DOUBT
    }
}
