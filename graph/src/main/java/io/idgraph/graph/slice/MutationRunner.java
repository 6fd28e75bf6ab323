package io.idgraph.graph.slice;

import static io.idgraph.graph.slice.Mutations.kindOf;
import static io.idgraph.graph.slice.Mutations.readKey;
import static io.idgraph.graph.slice.Mutations.skipBody;
import static io.idgraph.graph.slice.Mutations.tableOf;

import io.idgraph.graph.slice.Mutations.Kind;
import io.idgraph.wire.ByteReader;

/** Applies {@link Mutations} to a slice's tables. */
final class MutationRunner {
    /** Far more than a scan announces at once. The records come later, so their bytes cannot vouch for the count. */
    private static final int EXPECTED_MAX = 1 << 18;

    private MutationRunner() {}

    static void applyApartFromProfiles(ByteReader in, Store store, ScratchProfiles profiles) {
        while (in.hasMore()) {
            int start = in.position();
            if (tableOf(in.array()[start]) != Table.PROFILES) {
                applyOne(in, store);
                continue;
            }
            Kind kind = kindOf(in.u8());
            long key = readKey(in);
            switch (kind) {
                case PUT, PUT_MARKED -> profiles.load(key, in.nested());
                case DELETE -> profiles.load(key, new ByteReader(in.array(), start, 0));
                case RAISE_MARKS -> profiles.loadMarks(key, in.nested());
                default -> skipBody(kind, in);
            }
        }
    }

    /** Stops at the end, or soon after {@code aboutBytes}. */
    static void apply(ByteReader in, Store store, long aboutBytes) {
        ByteReader ahead = new ByteReader(in.array(), in.position(), in.remaining());
        int start = in.position();
        while (in.hasMore() && in.position() - start < aboutBytes) {
            Table table = tableOf(in.array()[in.position()]);
            for (int i = 0, count = touchRun(table, ahead, store); i < count; i++) {
                store.recall(table, i);
                applyOne(in, store);
            }
        }
    }

    /** Passes over a run of mutations to one table, loads what they will change into the cache, and counts them. */
    private static int touchRun(Table table, ByteReader ahead, Store store) {
        long[] keys = store.keysToTouch();

        int count = 0;
        while (count < keys.length && ahead.hasMore() && tableOf(ahead.array()[ahead.position()]) == table) {
            Kind kind = kindOf(ahead.u8());
            keys[count++] = readKey(ahead);
            skipBody(kind, ahead);
        }
        store.touch(table, keys, count);
        return count;
    }

    private static void putEntry(Table table, long key, ByteReader in, Store store) {
        int start = in.position();
        if (table == Table.LOOKUP && in.skipIf(Mutations.LOOKUP_NAME_BYTES)) {
            in.skip(Mutations.LOOKUP_NAME_BYTES);
            in.skip(in.count());
            store.putLookupEntry(key, in.array(), start, in.position() - start);
        } else {
            store.setEntry(table, key, readName(table, in), in.nested());
        }
    }

    /** Up to version 4, the names of lookup entries had four more bytes. */
    private static ByteReader readName(Table table, ByteReader in) {
        int length = in.count();
        return new ByteReader(
                in.array(),
                in.skip(length),
                table == Table.LOOKUP ? Math.min(length, Mutations.LOOKUP_NAME_BYTES) : length);
    }

    private static void applyOne(ByteReader in, Store store) {
        int head = in.u8();
        Table table = tableOf(head);
        long key = readKey(in);
        switch (kindOf(head)) {
            case ADD_TO_INDEX -> store.addToIndex(key, in.varint());
            case REMOVE_FROM_INDEX -> store.removeFromIndex(key, in.varint());
            case MOVE_IN_INDEX -> store.moveInIndex(key, in.varint(), in.varint());
            case PUT, PUT_MARKED -> {
                int length = in.count();
                int start = in.skip(length);
                if (table == Table.LOOKUP && length > 0 && in.array()[start] > Mutations.LOOKUP_NAME_BYTES) {
                    for (var bucket = new ByteReader(in.array(), start, length); bucket.hasMore(); ) {
                        putEntry(table, key, bucket, store);
                    }
                } else {
                    store.put(table, key, in.array(), start, length);
                }
            }
            case DELETE -> store.delete(table, key);
            case PUT_ENTRY -> putEntry(table, key, in, store);
            case DELETE_ENTRY -> store.setEntry(table, key, readName(table, in), null);
            case DROP_RANGE -> store.dropRange(key, in.varint());
            case RAISE_MARKS -> store.raiseMarks(key, in.nested());
            case EXPECT -> store.expect(table, key, in.varint(), Math.min(in.smallVarint(), EXPECTED_MAX));
        }
    }
}
