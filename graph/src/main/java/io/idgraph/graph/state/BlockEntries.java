package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.SlotTable;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The entries of a {@link Blocklist}, by number and by identifier. They lie outside the Java heap, since a log can add any number. */
final class BlockEntries {
    private final Keys keys;
    private final RecordTable byNumber;
    private final SlotTable numbersByKey;
    private final LongArrayList candidates = new LongArrayList(0);
    private final ByteWriter record = new ByteWriter(0);

    /**
     * @param position at which its last block began. 0 under earlier editions of the rules
     * @param time the highest that a block has had since then, or 0
     */
    record Entry(Identifier identifier, long position, long time) {}

    BlockEntries(Keys keys, Memory memory) {
        this.keys = keys;
        byNumber = new RecordTable(memory);
        numbersByKey = new SlotTable(memory);
    }

    /** The number of the identifier with this key, in whichever spelling it is here, or {@link IdentifierList#ABSENT}. */
    int numberOf(long key, byte[] array, int offset, int length) {
        numbersByKey.getAll(key, candidates);
        for (int i = 0; i < candidates.size(); i++) {
            int number = (int) candidates.getLong(i);
            if (load(number) && IdentifierList.isAnySpelling(keys, record.array(), 0, array, offset, length)) {
                return number;
            }
        }
        return IdentifierList.ABSENT;
    }

    @Nullable
    Entry get(int number) {
        if (!load(number)) {
            return null;
        }
        ByteReader in = record.reader();
        return new Entry(Identifier.read(in), in.varint(), in.zigzag());
    }

    void add(int number, Entry entry) {
        numbersByKey.add(keys.identifier(entry.identifier.packed()), number);
        replace(number, entry);
    }

    /** The identifier may change only its spelling. */
    void replace(int number, Entry entry) {
        record.resize(0);
        record.raw(entry.identifier.packed()).varint(entry.position).zigzag(entry.time);
        byNumber.put(keys.id(number), record.array(), 0, record.size());
    }

    void remove(int number, Identifier identifier) {
        numbersByKey.remove(keys.identifier(identifier.packed()), number);
        byNumber.delete(keys.id(number));
    }

    long bytes() {
        return byNumber.bytes() + numbersByKey.bytes();
    }

    void clear() {
        byNumber.clear();
        numbersByKey.clear();
    }

    private boolean load(int number) {
        record.resize(0);
        return byNumber.read(keys.id(number), record);
    }
}
