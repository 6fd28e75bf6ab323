package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collection;
import java.util.Objects;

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
     * @param isCounted whether that number goes back to a listing of the archive
     */
    public record Update(long cluster, long objects, boolean isCounted, Collection<Span> spans) {
        public static Update read(ByteReader in) {
            return new Update(in.i64(), in.varint(), in.bool(), in.list(Span::read));
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.i64(cluster).varint(objects).bool(isCounted).list(spans, Span::writeTo);
        }
    }

    private final Int2ObjectMap<Span> spans = new Int2ObjectLinkedOpenHashMap<>();
    private long cluster = NO_ARCHIVE;
    private long objects;
    private boolean isCounted;
    private int resets;

    public long cluster() {
        return cluster;
    }

    public long objectsUnder(long clusterId) {
        return clusterId == cluster ? objects : 0;
    }

    /** If not, the archive may have objects that the shard has forgotten, whose numbers must not be given out again. */
    public boolean isCounted() {
        return isCounted;
    }

    /** For a shard that may have gone back. */
    public void doubtCount() {
        isCounted = false;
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
            isCounted = false;
            spans.clear();
            resets++;
        }
        objects = Math.max(objects, update.objects());
        isCounted |= update.isCounted();
        for (Span span : update.spans()) {
            spans.merge(span.tenant(), span, (known, next) -> next.through() > known.through() ? next : known);
        }
    }

    public Update all() {
        return new Update(cluster, objects, isCounted, spans.values());
    }
}
