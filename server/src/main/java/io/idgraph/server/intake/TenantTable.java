package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds tenants by the bytes of their names. All that sorting needs of one lies in a row of numbers, since a request
 * names hundreds, and their objects would each be several cache misses. Each thread that parses has its own.
 */
public final class TenantTable {
    static final int ABSENT = -1;

    private static final int NAME_START = 0;
    private static final int NAME_LENGTH = 1;
    private static final int ID = 2;
    private static final int SHARD = 3;
    private static final int IS_WHOLE = 4;
    private static final int SPELLING = 5;
    private static final int LAST_PART = 6;
    private static final int ROW_INTS = 8;
    private static final int FIRST_SLOTS = 16;
    private static final int CACHE_LINE_BYTES = 64;

    /** Reading a tenant's share of the table in order is about this much cheaper than an event's cache misses. */
    private static final int TENANTS_PER_EVENT_MAX = 8;

    private final Source source;
    private final ByteWriter names = new ByteWriter();
    private final List<String> spellings = new ArrayList<>();

    /** Each is a row plus 1, or 0. */
    private int[] slots = new int[FIRST_SLOTS];

    private int[] rows = {};
    private TenantEntry[] entries = {};
    private Recipient[] recipients = {};
    private int size;
    private long version;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int prefetched;

    /** What the node knows of tenants. */
    public interface Source {
        /** Changes just after an answer of {@link #known} has ceased to hold. */
        long version();

        /** Null if finding it would take a call to another node. */
        @Nullable
        Known known(String name);
    }

    /** A tenant whose spelling can no longer change. */
    public record Known(TenantEntry entry, String spellingCode, Upgrades upgrades) {}

    public TenantTable(Source source) {
        this.source = source;
    }

    /** To be called before each request. Rows last until the next call. */
    void refresh() {
        long latest = source.version();
        if (latest != version) {
            version = latest;
            size = 0;
            names.resize(0);
            spellings.clear();
            Arrays.fill(slots, 0);
        }
    }

    /** The table leaves the processor's cache between requests. A large one does best to fetch it whole. */
    void prefetchFor(int events) {
        if (size > TENANTS_PER_EVENT_MAX * events) {
            return;
        }
        int sum = sumOfLines(slots, Math.min(slots.length, 4 * size)) + sumOfLines(rows, size * ROW_INTS);
        for (int at = 0; at < names.size(); at += CACHE_LINE_BYTES) {
            sum += names.array()[at];
        }
        prefetched = sum;
    }

    /** A row, or {@link #ABSENT}. */
    int find(byte[] text, int start, int length) {
        for (int slot = hash(text, start, length); ; slot++) {
            int row = slots[slot & (slots.length - 1)] - 1;
            if (row == ABSENT || hasName(row, text, start, length)) {
                return row;
            }
        }
    }

    /** Gives a row to a tenant that has none, or returns {@link #ABSENT} if the node does not know it. */
    int load(String name) {
        Known known = source.known(name);
        if (known == null) {
            return ABSENT;
        }
        if (!spellings.contains(known.spellingCode)) {
            spellings.add(known.spellingCode);
        }
        int row = size++;
        rows = IntArrays.grow(rows, size * ROW_INTS);
        entries = ObjectArrays.grow(entries, size);
        recipients = ObjectArrays.grow(recipients, size);
        entries[row] = known.entry;
        recipients[row] = new Recipient(name, Normalisation.of(known.spellingCode), known.upgrades);
        int at = row * ROW_INTS;
        rows[at + NAME_START] = names.size();
        rows[at + NAME_LENGTH] = name.length();
        rows[at + ID] = known.entry.id();
        rows[at + SHARD] = ShardWrite.shardOf(known.entry);
        rows[at + IS_WHOLE] = known.entry.isMeantToBeWhole() ? 1 : 0;
        rows[at + SPELLING] = spellings.indexOf(known.spellingCode);
        names.raw(name.getBytes(US_ASCII)).reserve(Long.BYTES);
        boolean isCrowded = 2 * size > slots.length;
        if (isCrowded) {
            slots = new int[2 * slots.length];
        }
        for (int each = isCrowded ? 0 : row; each < size; each++) {
            index(each);
        }
        return row;
    }

    boolean hasName(int row, byte[] text, int start, int length) {
        if (rows[row * ROW_INTS + NAME_LENGTH] != length) {
            return false;
        }
        int own = rows[row * ROW_INTS + NAME_START];
        long difference = 0;
        for (int at = 0; at < length; at += Long.BYTES) {
            difference |= wordAt(names.array(), own + at, length - at) ^ wordAt(text, start + at, length - at);
        }
        return difference == 0;
    }

    int id(int row) {
        return rows[row * ROW_INTS + ID];
    }

    int shard(int row) {
        return rows[row * ROW_INTS + SHARD];
    }

    boolean isMeantToBeWhole(int row) {
        return rows[row * ROW_INTS + IS_WHOLE] != 0;
    }

    /** A small number, the same for all tenants that spell alike. */
    int spellingNumber(int row) {
        return rows[row * ROW_INTS + SPELLING];
    }

    String spellingCode(int row) {
        return spellings.get(spellingNumber(row));
    }

    TenantEntry entry(int row) {
        return entries[row];
    }

    Recipient recipient(int row) {
        return recipients[row];
    }

    /** What {@link #notePart} was last given, perhaps for another request. */
    int lastPart(int row) {
        return rows[row * ROW_INTS + LAST_PART];
    }

    void notePart(int row, int part) {
        rows[row * ROW_INTS + LAST_PART] = part;
    }

    private void index(int row) {
        int slot = hash(names.array(), rows[row * ROW_INTS + NAME_START], rows[row * ROW_INTS + NAME_LENGTH]);
        while (slots[slot & (slots.length - 1)] != 0) {
            slot++;
        }
        slots[slot & (slots.length - 1)] = row + 1;
    }

    private static int sumOfLines(int[] ints, int length) {
        int sum = 0;
        for (int at = 0; at < length; at += CACHE_LINE_BYTES / Integer.BYTES) {
            sum += ints[at];
        }
        return sum;
    }

    /** Only operators choose the names that are stored. */
    private static int hash(byte[] text, int start, int length) {
        long hash = 0;
        for (int at = 0; at < length; at += Long.BYTES) {
            hash = HashCommon.mix(hash + wordAt(text, start + at, length - at));
        }
        return (int) HashCommon.mix(hash);
    }

    /** Up to eight of the bytes that are left. */
    private static long wordAt(byte[] text, int at, int left) {
        return LittleEndian.getPadded(text, at) & -1L >>> (Byte.SIZE * Math.max(0, Long.BYTES - left));
    }
}
