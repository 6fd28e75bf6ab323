package io.idgraph.graph.epoch;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/**
 * An epoch's first question to one slice: where do these identifiers lead, and are there records for these pairs and
 * ops? Only keys travel.
 *
 * <p>The reply has the records found, as mutations, and then each identifier key's handles. A lone handle, which is
 * the usual case, is one odd number. Otherwise an even number counts the handles that follow.
 */
final class IndexProbe {
    private final ByteWriter identifierKeys;
    private final ByteWriter pairKeys;
    private final ByteWriter opKeys = new ByteWriter(0);
    private ByteReader reply = new ByteReader(new byte[0]);

    IndexProbe(int expectedEvents) {
        identifierKeys = new ByteWriter(64 + 14 * expectedEvents);
        pairKeys = new ByteWriter(64 + 7 * expectedEvents);
    }

    void ask(Table table, long key) {
        Mutations.writeKey(table == Table.INDEX ? identifierKeys : table == Table.PAIRS ? pairKeys : opKeys, key);
    }

    boolean isEmpty() {
        return identifierKeys.size() + pairKeys.size() + opKeys.size() == 0;
    }

    byte[] question() {
        return new ByteWriter(pairKeys.size() + opKeys.size() + 32)
                .constant(PlannerOp.PROBE)
                .nested(pairKeys.reader())
                .nested(opKeys.reader())
                .varint(identifierKeys.size())
                .followedBy(identifierKeys.reader());
    }

    /** Takes the reply, and returns its part of the read set. */
    ByteReader receive(byte[] bytes) {
        reply = new ByteReader(bytes);
        return reply.nested();
    }

    /** Appends the handles of the next identifier key, in the order in which keys were asked. */
    void nextHandles(LongArrayList out) {
        long head = reply.varint();
        if ((head & 1) == 1) {
            out.add(head >>> 1);
            return;
        }
        for (long left = head >>> 1; left > 0; left--) {
            out.add(reply.varint());
        }
    }

    static byte[] answer(Slice slice, ByteReader question) {
        ByteWriter records = new ByteWriter();
        copyRecords(slice, Table.PAIRS, question.nested(), records);
        copyRecords(slice, Table.OPS, question.nested(), records);
        ByteReader asked = question.nested();
        ByteWriter out = new ByteWriter(records.size() + asked.remaining() + 32).blob(records.toBytes());
        long[] keys = new long[Slice.TOUCH_KEYS];
        LongArrayList handles = new LongArrayList();
        while (asked.hasMore()) {
            int count = readAndTouch(slice, Table.INDEX, asked, keys);
            for (int i = 0; i < count; i++) {
                slice.indexEntries(keys[i], handles);
                if (handles.size() == 1) {
                    out.varint(handles.getLong(0) << 1 | 1);
                } else {
                    out.varint((long) handles.size() << 1);
                    for (int h = 0; h < handles.size(); h++) {
                        out.varint(handles.getLong(h));
                    }
                }
            }
        }
        return out.toBytes();
    }

    private static void copyRecords(Slice slice, Table table, ByteReader asked, ByteWriter out) {
        long[] keys = new long[Slice.TOUCH_KEYS];
        LongOpenHashSet copied = new LongOpenHashSet();
        while (asked.hasMore() && slice.size(table) > 0) {
            int count = readAndTouch(slice, table, asked, keys);
            for (int i = 0; i < count; i++) {
                if (slice.contains(table, keys[i]) && copied.add(keys[i])) {
                    slice.copyTo(out, table, keys[i]);
                }
            }
        }
    }

    private static int readAndTouch(Slice slice, Table table, ByteReader asked, long[] keys) {
        int count = 0;
        while (count < keys.length && asked.hasMore()) {
            keys[count++] = Mutations.readKey(asked);
        }
        slice.touch(table, keys, count);
        return count;
    }
}
