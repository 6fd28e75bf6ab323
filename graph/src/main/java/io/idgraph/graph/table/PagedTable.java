package io.idgraph.graph.table;

import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Records so small that a slot and a header each would double their size. Those whose keys start alike share a
 * <i>page</i>, which is one record of a {@link RecordTable}, and there each takes four bytes of key and one of length.
 *
 * <p>Pages are split in order of key, as in linear hashing, whenever they hold too many records on average. What does
 * not fit in its page is kept by itself, so keys that crowd together cost memory but no time.
 */
public final class PagedTable implements Records {
    /** A page's range of keys is never wider than this many bits, so the low four bytes tell its keys apart. */
    private static final int WIDEST_BITS = Integer.SIZE;

    /** A page's key needs some low bits of its own for the slot table. */
    private static final int NARROWEST_BITS = 16;

    private static final int HEADER_BYTES = Integer.BYTES + 1;
    private static final int RECORD_BYTES_MAX = 0xFF;
    private static final int PAGE_BYTES_MAX = CellStack.LARGEST_BYTES - Long.BYTES;
    private static final int USUAL_RECORDS_PER_PAGE = 20;
    private static final int PAGES_PER_SPLIT = 64;
    private static final int ABSENT = -1;

    private final SequenceLock lock;
    private final RecordTable pages;
    private final RecordTable singles;
    private final ByteWriter page = new ByteWriter(0);
    private final RecordView found = new RecordView();
    private long[] pageKeys = {};
    private long paged;

    // What the last search found. A record is mostly read just before it is replaced.
    private long foundKey = ABSENT;
    private int foundAt;

    // Pages from this key on are this many bits wide, and those below it one less.
    private long splitTo;
    private int widthBits = WIDEST_BITS;

    public PagedTable(Memory memory) {
        this(memory, memory.unshared);
    }

    public PagedTable(Memory memory, SequenceLock lock) {
        this.lock = lock;
        pages = new RecordTable(memory, lock);
        singles = new RecordTable(memory, lock);
    }

    @Override
    public long size() {
        return paged + singles.size();
    }

    @Override
    public long bytes() {
        return pages.bytes() + singles.bytes();
    }

    @Override
    public boolean contains(long key) {
        return find(key) != ABSENT || singles.contains(key);
    }

    @Override
    public boolean read(long key, ByteWriter out) {
        int at = find(key);
        if (at == ABSENT) {
            return singles.size() > 0 && singles.read(key, out);
        }
        found.copyTo(at + HEADER_BYTES, lengthIn(found.word(at)), out);
        return true;
    }

    /** {@link #read} for any thread. */
    public SharedRead.Result readShared(long key, SharedRead read) {
        SharedRead.Result ofPage = pages.readShared(pageKey(key), read);
        byte[] bytes = read.copy.array();
        int at = ofPage == SharedRead.Result.FOUND ? find(key, bytes, read.length) : ABSENT;
        if (at == ABSENT) {
            return singles.readShared(key, read);
        }
        read.start = at + HEADER_BYTES;
        read.length = end(bytes, at) - read.start;
        return ofPage;
    }

    @Override
    public void put(long key, byte[] source, int offset, int length) {
        lock.beforeWrite();
        int at = find(key);
        if (at != ABSENT && lengthIn(found.word(at)) == length && length >= Long.BYTES) {
            found.overwrite(at + HEADER_BYTES, source, offset, length);
            return;
        }
        takeOut(key);
        if (length <= RECORD_BYTES_MAX && page.size() + HEADER_BYTES + length <= PAGE_BYTES_MAX) {
            page.i32((int) key).u8(length).raw(source, offset, length);
            paged++;
        } else {
            singles.put(key, source, offset, length);
        }
        store(pageKey(key), page);
        if (paged > pages.size() * USUAL_RECORDS_PER_PAGE && widthBits > NARROWEST_BITS) {
            splitSome();
        }
    }

    @Override
    public void delete(long key) {
        takeOut(key);
        store(pageKey(key), page);
    }

    @Override
    public void expect(long from, long to, int count) {
        // Pages are few, and their table grows in small steps.
    }

    @Override
    public long collect(long from, long to, int count, Entries out) {
        if (from >= to) {
            return to;
        }
        Entries found = new Entries();
        long limit = singles.collect(from, to, count, found);
        Entries inRange = new Entries();
        long end = Math.min(limit, collectPages(pages::collect, from, limit, pagesFor(count), inRange));
        for (int i = 0; i < inRange.size(); i++) {
            load(inRange.key(i));
            for (int at = 0; at < page.size(); at = end(at)) {
                found.add(keyAt(at, inRange.key(i)), 0);
            }
        }
        for (int i = 0; i < found.size(); i++) {
            if (found.key(i) >= from && found.key(i) < end) {
                out.add(found.key(i), 0);
            }
        }
        return end;
    }

    @Override
    public void touch(long[] keys, int count) {
        pageKeys = pageKeys.length < count ? new long[Prefetch.KEYS_MAX] : pageKeys;
        for (int i = 0; i < count; i++) {
            pageKeys[i] = pageKey(keys[i]);
        }
        pages.touchWhole(pageKeys, count);
    }

    @Override
    public void recall(int touched) {
        pages.recall(touched);
    }

    @Override
    public void clear() {
        foundKey = ABSENT;
        pages.clear();
        singles.clear();
        paged = 0;
        splitTo = 0;
        widthBits = WIDEST_BITS;
    }

    /** Lists about this many whole pages, from the one that has this key on. Returns where the last one's range ends. */
    private long collectPages(Lister lister, long from, long to, int count, Entries out) {
        long next = lister.collect(from & -width(from), pageEnd(to - 1), count, out);
        long start = next & -width(next);
        if (next > pageKey(next)) {
            return pageEnd(next);
        }
        if (start > from) {
            return start;
        }
        out.add(pageKey(next), 0);
        return pageEnd(next);
    }

    private static int pagesFor(int records) {
        return Math.ceilDiv(records, USUAL_RECORDS_PER_PAGE);
    }

    private void splitSome() {
        Entries whole = new Entries();
        long end = splitTo;
        // A listing reads a whole segment of the slot table, so it is only for crossing a gap.
        for (int i = 0; i < PAGES_PER_SPLIT && end < Keys.END; i++, end = pageEnd(end)) {
            if (pages.contains(pageKey(end))) {
                whole.add(pageKey(end), 0);
            }
        }
        while (whole.size() == 0 && end < Keys.END) {
            end = collectPages(pages::collect, end, Keys.END, PAGES_PER_SPLIT, whole);
        }
        long half = 1L << (widthBits - 1);
        splitTo = end;
        ByteWriter[] halves = {new ByteWriter(), new ByteWriter()};
        for (int i = 0; i < whole.size(); i++) {
            long key = whole.key(i);
            load(key);
            for (int at = 0; at < page.size(); at = end(at)) {
                halves[(keyAt(at, key) & half) == 0 ? 0 : 1].raw(page.array(), at, end(at) - at);
            }
            pages.delete(key);
            store(pageKey(key & ~half), halves[0]);
            store(pageKey(key | half), halves[1]);
            halves[0].resize(0);
            halves[1].resize(0);
        }
        if (splitTo == Keys.END) {
            splitTo = 0;
            widthBits--;
        }
    }

    /** Leaves the key's page loaded, without the key's record and not yet stored. */
    private void takeOut(long key) {
        int at = find(key);
        load(pageKey(key));
        if (at != ABSENT) {
            int end = end(at);
            System.arraycopy(page.array(), end, page.array(), at, page.size() - end);
            page.resize(page.size() - (end - at));
            paged--;
        } else if (singles.size() > 0) {
            singles.delete(key);
        }
    }

    /** Points {@link #found} at the key's page, and gives where its record starts there. */
    private int find(long key) {
        if (key != foundKey) {
            foundAt = pages.view(pageKey(key), found) ? find(key, found) : ABSENT;
            foundKey = key;
        }
        return foundAt;
    }

    private static int find(long key, RecordView page) {
        for (int at = 0; at < page.length(); ) {
            long header = page.word(at);
            if ((int) header == (int) key) {
                return at;
            }
            at += HEADER_BYTES + lengthIn(header);
        }
        return ABSENT;
    }

    private static int lengthIn(long header) {
        return (int) (header >>> Integer.SIZE) & RECORD_BYTES_MAX;
    }

    private static int find(long key, byte[] page, int pageBytes) {
        for (int at = 0; at < pageBytes; at = end(page, at)) {
            if (LittleEndian.getInt(page, at) == (int) key) {
                return at;
            }
        }
        return ABSENT;
    }

    private void load(long pageKey) {
        foundKey = ABSENT;
        page.resize(0);
        pages.read(pageKey, page);
    }

    private void store(long pageKey, ByteWriter content) {
        if (content.size() == 0) {
            pages.delete(pageKey);
        } else {
            pages.put(pageKey, content.array(), 0, content.size());
        }
    }

    private int end(int recordStart) {
        return end(page.array(), recordStart);
    }

    private static int end(byte[] page, int recordStart) {
        return recordStart + HEADER_BYTES + (page[recordStart + Integer.BYTES] & 0xFF);
    }

    private long keyAt(int recordStart, long pageKey) {
        return pageKey >>> WIDEST_BITS << WIDEST_BITS
                | Integer.toUnsignedLong(LittleEndian.getInt(page.array(), recordStart));
    }

    /** Within the page's range, with low bits that look like a hash. */
    private long pageKey(long key) {
        long start = key & -width(key);
        return start | (HashCommon.murmurHash3(start) & (width(key) - 1));
    }

    private long pageEnd(long key) {
        return (key | (width(key) - 1)) + 1;
    }

    private long width(long key) {
        return 1L << (key < splitTo ? widthBits - 1 : widthBits);
    }

    private interface Lister {
        long collect(long from, long to, int count, Entries out);
    }

    /** Like a {@link SlotWalk}, but gives the records, and reads each page once. */
    public final class Walk {
        private final SlotWalk ofPages = pages.walk();
        private final SlotWalk ofSingles = singles.walk();
        private final Entries somePages = new Entries();
        private final Entries someSingles = new Entries();
        private final long[] keys = new long[Prefetch.KEYS_MAX];
        private long listedAtSplit;
        private int listedAtBits;

        /** Visits about this many records, and returns the key up to which it has visited all. */
        public long visit(long from, int count, RecordVisitor visitor) {
            // A split moves records to other pages without writing them.
            if (listedAtSplit != splitTo || listedAtBits != widthBits) {
                ofPages.forget();
                listedAtSplit = splitTo;
                listedAtBits = widthBits;
            }
            somePages.clear();
            someSingles.clear();
            long limit = ofSingles.collect(from, Keys.END, count, someSingles);
            long end = Math.min(limit, collectPages(ofPages::collect, from, limit, pagesFor(count), somePages));
            for (int i = 0; i < someSingles.size(); i++) {
                page.resize(0);
                if (someSingles.key(i) < end && singles.read(someSingles.key(i), page)) {
                    visitor.visit(someSingles.key(i), page.array(), 0, page.size());
                }
            }
            for (int i = 0; i < somePages.size(); i++) {
                if (i % keys.length == 0) {
                    pages.touchWhole(keys, somePages.copyKeys(i, keys));
                }
                load(somePages.key(i));
                for (int at = 0; at < page.size(); at = end(at)) {
                    long key = keyAt(at, somePages.key(i));
                    if (key >= from && key < end) {
                        visitor.visit(key, page.array(), at + HEADER_BYTES, end(at) - at - HEADER_BYTES);
                    }
                }
            }
            return end;
        }
    }
}
