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
            for (int left = touchRun(ahead, store); left > 0; left--) {
                applyOne(in, store);
            }
        }
    }

    /** Passes over a run of mutations to one table, loads what they will change into the cache, and counts them. */
    private static int touchRun(ByteReader ahead, Store store) {
        long[] keys = store.keysToTouch();
        Table table = tableOf(ahead.array()[ahead.position()]);
        int count = 0;
        while (count < keys.length && ahead.hasMore() && tableOf(ahead.array()[ahead.position()]) == table) {
            Kind kind = kindOf(ahead.u8());
            keys[count++] = readKey(ahead);
            skipBody(kind, ahead);
        }
        store.touch(table, keys, count);
        return count;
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
                store.put(table, key, in.array(), in.skip(length), length);
            }
            case DELETE -> store.delete(table, key);
            case PUT_ENTRY -> store.setEntry(table, key, in.nested(), in.nested());
            case DELETE_ENTRY -> store.setEntry(table, key, in.nested(), null);
            case DROP_RANGE -> store.dropRange(key, in.varint());
            case RAISE_MARKS -> store.raiseMarks(key, in.nested());
            case EXPECT -> store.expect(table, key, in.varint(), Math.min(in.smallVarint(), EXPECTED_MAX));
        }
    }
}
