package io.idgraph.cluster.history;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * What happened to a tenant over some consecutive positions.
 *
 * @param weight how much of the retention limit it uses. In the log that is its number of positions
 */
public record HistoryRecord(int tenant, long lastPosition, int weight, ChainLink link, ByteReader content) {
    /** In place of a tenant's number, says that a link comes first. Since version 5. */
    static final int LINKED = 0;

    public HistoryRecord(int tenant, long lastPosition, int weight, ByteReader content) {
        this(tenant, lastPosition, weight, ChainLink.NONE, content);
    }

    public static HistoryRecord read(ByteReader in) {
        var cursor = new RecordCursor(in);
        cursor.advance();
        return cursor.record();
    }

    public void writeTo(ByteWriter out) {
        writeContent(writeHead(out, tenant, lastPosition, weight, link, content.remaining()));
    }

    static ByteWriter writeHead(
            ByteWriter out, int tenant, long lastPosition, int weight, ChainLink link, int contentBytes) {
        if (!link.isNone()) {
            link.writeTo(out.u8(LINKED));
        }
        return out.varint(tenant).varint(lastPosition).varint(weight).varint(contentBytes);
    }

    void addTo(Sink sink) {
        writeContent(sink.add(tenant, lastPosition, weight, link, content.remaining()));
    }

    private void writeContent(ByteWriter out) {
        out.raw(content.array(), content.position(), content.remaining());
    }

    /** For a record of the log: the position just before its first. */
    public long before() {
        return lastPosition - weight;
    }

    /** For a linked record of the log: where the record before it ends. */
    public long follows() {
        return before() - link.skipped();
    }

    /** Takes a record's head, and gives the place for its content. */
    interface Sink {
        ByteWriter add(int tenant, long lastPosition, int weight, ChainLink link, int contentBytes);
    }
}
