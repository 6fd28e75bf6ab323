package io.idgraph.server.intake;

import io.idgraph.graph.event.EventBatch;
import java.util.List;

/**
 * One request's events, parsed.
 *
 * @param batch the events that were not refused, in order
 * @param eventCount all the events, refused ones too
 * @param remarks in order of index
 */
public record Submission(EventBatch batch, int eventCount, boolean hasUnlinks, List<Remark> remarks) {
    private static final int OBJECT_OVERHEAD = 96;

    /** About how much memory this holds while it waits to be saved. */
    public long bytes() {
        long bytes = batch.byteSize();
        for (Remark remark : remarks) {
            bytes += OBJECT_OVERHEAD
                    + (remark.eventId() == null ? 0 : 2L * remark.eventId().length());
            for (Remark.Ignored ignored : remark.ignored()) {
                bytes += OBJECT_OVERHEAD + 2L * ignored.text().length();
            }
        }
        return bytes;
    }
}
