package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.AbstractCollection;
import java.util.Arrays;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values in numbered slots, kept in their encoded form, which takes a fifth of the heap that objects would. Slots are never
 * used again, so their order is that of creation. Only the loop changes the list, but any thread may {@link #get}.
 */
final class PackedList<T> extends AbstractCollection<T> {
    /** A page never changes, so each write copies one. */
    private static final int PAGE_SLOTS = 8;

    private static final int DECODED_MAX = 16_384;

    /** Each slot is a length and that many bytes. */
    private static final byte[] EMPTY_PAGE = new byte[PAGE_SLOTS];

    private static final byte[] HOLE = {};

    private final Function<ByteReader, T> reader;
    private final BiConsumer<T, ByteWriter> writer;
    private volatile AtomicReferenceArray<byte[]> pages = new AtomicReferenceArray<>(1);

    /** The values in use, so that requests decode nothing. */
    private volatile AtomicReferenceArray<Decoded<T>> decoded = new AtomicReferenceArray<>(PAGE_SLOTS);

    private int slots;
    private int size;

    /** Holds for as long as the page is the slot's. */
    private record Decoded<T>(Object page, T value) {}

    PackedList(Function<ByteReader, T> reader, BiConsumer<T, ByteWriter> writer) {
        this.reader = reader;
        this.writer = writer;
    }

    @Override
    public int size() {
        return size;
    }

    /** Later changes do not show in it. */
    @Override
    public Iterator<T> iterator() {
        return stream().iterator();
    }

    @Override
    public Stream<T> stream() {
        return freeze().values();
    }

    /** Null if it has been removed. */
    @Nullable
    T get(int slot) {
        byte[] page = pages.get(slot / PAGE_SLOTS);
        var cache = decoded;
        int place = slot & (cache.length() - 1);
        Decoded<T> known = cache.get(place);
        if (known == null || !known.page().equals(page)) {
            ByteReader bytes = bytesOf(page, slot);
            if (!bytes.hasMore()) {
                return null;
            }
            known = new Decoded<>(page, reader.apply(bytes));
            cache.set(place, known);
        }
        return known.value();
    }

    /** Gives its slot. */
    int append(T value) {
        if (slots == pages.length() * PAGE_SLOTS) {
            pages = new AtomicReferenceArray<>(Arrays.copyOf(freeze().pages, 2 * pages.length()));
            decoded = slots < DECODED_MAX ? new AtomicReferenceArray<>(2 * slots) : decoded;
        }
        if (slots % PAGE_SLOTS == 0) {
            pages.set(slots / PAGE_SLOTS, EMPTY_PAGE);
        }
        set(slots, value);
        size++;
        return slots++;
    }

    void set(int slot, T value) {
        var out = new ByteWriter();
        writer.accept(value, out);
        store(slot, out.toBytes());
    }

    void removeAt(int slot) {
        store(slot, HOLE);
        size--;
    }

    Frozen<T> freeze() {
        var copy = new byte[Math.ceilDiv(slots, PAGE_SLOTS)][];
        Arrays.setAll(copy, pages::get);
        return new Frozen<>(copy, reader);
    }

    private void store(int slot, byte[] bytes) {
        byte[] old = pages.get(slot / PAGE_SLOTS);
        ByteReader in = atSlot(old, slot);
        var out = new ByteWriter(old.length + bytes.length + Integer.BYTES)
                .raw(old, 0, in.position())
                .blob(bytes);
        in.skip(in.count());
        byte[] page = out.followedBy(in);
        pages.set(slot / PAGE_SLOTS, page.length == PAGE_SLOTS ? EMPTY_PAGE : page);
    }

    private static ByteReader bytesOf(byte[] page, int slot) {
        return atSlot(page, slot).nested();
    }

    private static ByteReader atSlot(byte[] page, int slot) {
        var in = new ByteReader(page);
        for (int before = slot % PAGE_SLOTS; before > 0; before--) {
            in.skip(in.count());
        }
        return in;
    }

    /** The list at one moment, for any thread. */
    static final class Frozen<T> {
        private final byte[][] pages;
        private final Function<ByteReader, T> reader;

        private Frozen(byte[][] pages, Function<ByteReader, T> reader) {
            this.pages = pages;
            this.reader = reader;
        }

        int slots() {
            return pages.length * PAGE_SLOTS;
        }

        Stream<T> values() {
            return encoded(0, slots()).map(reader);
        }

        /** Writes the values in these slots as a list. The range may reach past either end. */
        void writeTo(ByteWriter out, int from, int to) {
            out.varint(encoded(from, to).count());
            encoded(from, to).forEach(value -> out.raw(value.array(), value.position(), value.remaining()));
        }

        private Stream<ByteReader> encoded(int from, int to) {
            return IntStream.range(Math.max(0, from), Math.min(to, slots()))
                    .mapToObj(slot -> bytesOf(pages[slot / PAGE_SLOTS], slot))
                    .filter(ByteReader::hasMore);
        }
    }
}
