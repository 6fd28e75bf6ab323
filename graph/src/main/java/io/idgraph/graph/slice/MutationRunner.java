package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;

/** Applies {@link Mutations} to a slice's tables. */
final class MutationRunner {

    /** Far more than a scan announces at once. The records come later, so their bytes cannot vouch for the count. */
    private static final int EXPECTED_MAX = 1 << 18;

    private MutationRunner() {}

    static void applyApartFromProfiles(ByteReader in, Store store, ScratchProfiles profiles) {
        for (var mutation = new MutationCursor(in); mutation.next(); ) {
            if (mutation.table() != Table.PROFILES) {
                applyOne(mutation, store);
            } else if (mutation.replacesProfile()) {
                profiles.load(mutation.key(), mutation.record());
            } else if (mutation.kind() == Mutations.Kind.RAISE_MARKS) {
                profiles.loadMarks(mutation.key(), mutation.record());
            }
        }
    }

    /** Stops at the end, or soon after {@code aboutBytes}. */
    static void apply(ByteReader in, Store store, long aboutBytes) {
        var ahead = new MutationCursor(in);
        var mutation = new MutationCursor(in);
        int start = in.position();
        while (in.hasMore() && in.position() - start < aboutBytes) {
            Table table = Mutations.tableOf(in.array()[in.position()]);
            for (int i = 0, count = touchRun(table, ahead, store); i < count; i++) {
                mutation.next();
                store.recall(table, i);
                applyOne(mutation, store);
            }
            in.skip(mutation.end() - in.position());
        }
    }

    /** Passes over a run of mutations to one table, loads what they will change into the cache, and counts them. */
    private static int touchRun(Table table, MutationCursor ahead, Store store) {
        long[] keys = store.keysToTouch();
        int count = 0;
        while (count < keys.length && ahead.goesOnIn(table)) {
            ahead.next();
            keys[count++] = ahead.key();
        }
        store.touch(table, keys, count);
        return count;
    }

    private static void applyOne(MutationCursor mutation, Store store) {
        Table table = mutation.table();
        long key = mutation.key();
        switch (mutation.kind()) {
            case ADD_TO_INDEX -> store.addToIndex(key, mutation.first);
            case REMOVE_FROM_INDEX -> store.removeFromIndex(key, mutation.first);
            case MOVE_IN_INDEX -> store.moveInIndex(key, mutation.first, mutation.second);
            case PUT, PUT_MARKED -> put(table, mutation, store);
            case DELETE -> store.delete(table, key);
            case PUT_ENTRY -> putEntry(table, mutation, store);
            case DELETE_ENTRY -> store.setEntry(table, key, name(table, mutation.record()), null);
            case DROP_RANGE -> store.dropRange(key, mutation.first);
            case RAISE_MARKS -> store.raiseMarks(key, mutation.record());
            case EXPECT -> store.expect(table, key, mutation.first, Math.clamp(mutation.second, 0, EXPECTED_MAX));
        }
    }

    private static void put(Table table, MutationCursor put, Store store) {
        if (table == Table.LOOKUP && put.first > 0 && put.bytes[put.firstAt] > Mutations.LOOKUP_NAME_BYTES) {
            for (ByteReader bucket = put.record(); bucket.hasMore(); ) {
                store.setEntry(table, put.key(), name(table, bucket.nested()), bucket.nested());
            }
        } else {
            store.put(table, put.key(), put.bytes, put.firstAt, (int) put.first);
        }
    }

    private static void putEntry(Table table, MutationCursor put, Store store) {
        int body = put.start() + Mutations.START_BYTES;
        if (table == Table.LOOKUP && put.bytes[body] == Mutations.LOOKUP_NAME_BYTES) {
            store.putLookupEntry(put.key(), put.bytes, body, put.end() - body);
        } else {
            var value = new ByteReader(put.bytes, put.secondAt, (int) put.second);
            store.setEntry(table, put.key(), name(table, put.record()), value);
        }
    }

    /** Up to version 4, the names of lookup entries had four more bytes. */
    private static ByteReader name(Table table, ByteReader stated) {
        return table == Table.LOOKUP && stated.remaining() > Mutations.LOOKUP_NAME_BYTES
                ? new ByteReader(stated.array(), stated.position(), Mutations.LOOKUP_NAME_BYTES)
                : stated;
    }
}
