package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** How much of a shard's log is in the archive. It is replicated, so that a new leader goes on where the last one stopped. */
public final class ArchiveMarks {
    /** In place of the archive's ID for the cluster, while nothing is archived. */
    public static final long NO_ARCHIVE = 0;

    /** The tenant's records that end in {@code (from, through]} are archived without a gap. */
    public record Span(int tenant, long from, long through) {
        static Span read(ByteReader in) {
            return new Span(in.smallVarint(), in.varint(), in.varint());
        }

        void writeTo(ByteWriter out) {
            out.varint(tenant).varint(from).varint(through);
        }
    }

    /**
     * What one upload has added. One for another cluster ID voids all that came before.
     *
     * @param objects how many the shard has written under that ID
     */
    public record Update(long cluster, long objects, Collection<Span> spans) {
        public static Update read(ByteReader in) {
            return new Update(in.i64(), in.varint(), in.list(Span::read));
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.i64(cluster).varint(objects).list(spans, Span::writeTo);
        }
    }

    private final SortedMap<Integer, Span> spans = new TreeMap<>();
    private long cluster = NO_ARCHIVE;
    private long objects;
    private int resets;

    public long cluster() {
        return cluster;
    }

    public long objectsUnder(long clusterId) {
        return clusterId == cluster ? objects : 0;
    }

    public Collection<Span> spans() {
        return spans.values();
    }

    public Span spanOf(int tenant) {
        return Objects.requireNonNullElse(spans.get(tenant), new Span(tenant, 0, 0));
    }

    /** Until it rises, what is archived stays so. */
    int resets() {
        return resets;
    }

    public void apply(Update update) {
        if (update.cluster() != cluster) {
            cluster = update.cluster();
            objects = 0;
            spans.clear();
            resets++;
        }
        objects = Math.max(objects, update.objects());
        for (Span span : update.spans()) {
            spans.merge(span.tenant(), span, (known, next) -> next.through() > known.through() ? next : known);
        }
    }

    public Update all() {
        return new Update(cluster, objects, spans.values());
    }
}
