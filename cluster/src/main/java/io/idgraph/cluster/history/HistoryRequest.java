package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** Asks for records of about this weight after a position. */
public record HistoryRequest(Feed feed, long after, long weight) {
    /** The ordinal is sent. */
    public enum Feed {
        LOG,
        CHANGES,
        /** See {@link EffectiveLog}. */
        EFFECTIVE;

        /** Those whose older records go to cold files. */
        public static List<Feed> keptCold() {
            return List.of(CHANGES, EFFECTIVE);
        }

        /** See {@link Cut.Trimmer}. */
        public HistoryRecord after(HistoryRecord record, long position) {
            return switch (this) {
                case LOG -> Cut.eventsAfter(record, position);
                case CHANGES -> Cut.changesAfter(record, position);
                case EFFECTIVE -> EffectiveLog.after(record, position);
            };
        }
    }

    public static HistoryRequest read(ByteReader in) {
        return new HistoryRequest(in.constant(Feed.values()), in.varint(), in.varint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.constant(feed).varint(after).varint(weight);
    }

    public HistoryRequest from(long position) {
        return new HistoryRequest(feed, position, weight);
    }
}
