package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.VendorTypes;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Distinct packed identifiers, end to end in one array and numbered from 0. Removing one leaves a hole, so that the
 * others keep their numbers. A short list is searched from the start; a long one builds a hash index when first asked.
 */
public final class IdentifierList {
    public static final int ABSENT = -1;

    private static final int LONGEST_UNINDEXED = 64;
    /** Set in a removed identifier's first byte, where no identifier has it, so that nothing equals it any more. */
    private static final byte HOLE = (byte) 0x80;

    private static final int FREE = 0;
    private static final int LONG_INDEX_CELLS = 4096;
    private static final int ENTERED_PER_ADDITION = 8;

    private Keys keys;
    private byte[] bytes;
    private int[] offsets;
    private int slots;
    private int holes;
    /** Open addressing; each cell is FREE or an identifier's number plus one. */
    private int @Nullable [] index;

    /** A long index is not outgrown at one stroke: its successor is filled a little with each addition. */
    private int @Nullable [] nextIndex;

    private int inNextIndex;

    public IdentifierList(Keys keys, int capacity, int byteCapacity) {
        this.keys = keys;
        bytes = new byte[byteCapacity];
        offsets = new int[capacity + 1];
    }

    /** Lets another tenant use the list, once it has been cleared or restored. */
    public void useKeys(Keys others) {
        keys = others;
    }

    Keys keys() {
        return keys;
    }

    public int size() {
        return slots - holes;
    }

    /** One more than the highest number given out. */
    public int slots() {
        return slots;
    }

    public boolean isHole(int number) {
        return (bytes[offsets[number]] & HOLE) != 0;
    }

    /** The first number from this one on that is no hole, or else {@link #slots}. */
    int skipHoles(int from) {
        int number = from;
        while (number < slots && (bytes[offsets[number]] & HOLE) != 0) {
            number++;
        }
        return number;
    }

    public byte[] array() {
        return bytes;
    }

    public int offset(int number) {
        return offsets[number];
    }

    public int length(int number) {
        return offsets[number + 1] - offsets[number];
    }

    public Kind kind(int number) {
        return PackedIdentifier.kind(bytes, offsets[number]);
    }

    public Kind countsAs(int number) {
        return PackedIdentifier.countsAs(bytes, offsets[number]);
    }

    /** For an identifier of a type that is not built in: what a vendor means by it, or null. */
    @Nullable
    Kind vendorsKind(int number) {
        return VendorTypes.kindOf(PackedIdentifier.type(bytes, offsets[number]));
    }

    public long hash(int number) {
        return keys.identifier(bytes, offsets[number], length(number));
    }

    public Identifier get(int number) {
        return Identifier.at(bytes, offsets[number]);
    }

    public int indexOf(Identifier identifier) {
        return indexOf(identifier.packed(), 0, identifier.packed().length);
    }

    /** The identifier's number, in whichever spelling it is here, or {@link #ABSENT}. */
    public int indexOf(byte[] array, int offset, int length) {
        if (slots <= LONGEST_UNINDEXED) {
            for (int number = 0; number < slots; number++) {
                if (matches(number, array, offset, length)) {
                    return number;
                }
            }
            return HashedEmails.isEither(array, offset) || Fingerprint.isAt(array, offset)
                    ? indexOfOtherSpelling(array, offset)
                    : ABSENT;
        }
        int[] cells = index == null ? buildIndex() : index;
        int mask = cells.length - 1;
        for (int at = (int) keys.identifier(array, offset, length) & mask; cells[at] != FREE; at = at + 1 & mask) {
            if (matches(cells[at] - 1, array, offset, length) || isOtherSpelling(cells[at] - 1, array, offset)) {
                return cells[at] - 1;
            }
        }
        return ABSENT;
    }

    /** Whether {@link #indexOf} would find the listed identifier for the other one. */
    public static boolean isAnySpelling(Keys keys, byte[] listed, int at, byte[] array, int offset, int length) {
        return PackedIdentifier.isAt(listed, at, array, offset, length)
                || isOtherSpelling(keys, listed, at, array, offset);
    }

    /** Appends an identifier that is not in the list, and returns its number. */
    public int add(byte[] array, int offset, int length) {
        reserve(1, length);
        int number = slots++;
        System.arraycopy(array, offset, bytes, offsets[number], length);
        offsets[slots] = offsets[number] + length;
        if (index != null) {
            enter(number, index);
            prepareNextIndex(index);
        } else if (slots == LONG_INDEX_CELLS) {
            buildIndex(); // So that a giant that is filled in steps does not need one long step at its first use.
        }
        return number;
    }

    /** Puts an address in the place of its hash. The two have one key, so the index stands. */
    public void respell(int number, byte[] array, int offset, int length) {
        int growth = length - length(number);
        reserve(0, growth);
        int next = offsets[number + 1];
        System.arraycopy(bytes, next, bytes, next + growth, byteSize() - next);
        System.arraycopy(array, offset, bytes, offsets[number], length);
        for (int later = number + 1; later <= slots; later++) {
            offsets[later] += growth;
        }
    }

    /** Replaces the content with {@code count} identifiers that lie end to end. */
    public void restore(ByteReader in, int count) {
        clear();
        reserve(count, 0);
        byte[] source = in.array();
        int start = in.position();
        int length = 0;
        for (int number = 0; number < count; number++) {
            length += PackedIdentifier.length(source, start + length);
            offsets[number + 1] = length;
        }
        in.skip(length);
        reserve(0, length);
        System.arraycopy(source, start, bytes, 0, length);
        slots = count;
    }

    /** Writes the identifiers end to end, without their count. */
    public void writeTo(ByteWriter out) {
        writeTo(out, 0, slots);
    }

    void writeTo(ByteWriter out, int from, int to) {
        int runStart = offsets[from];
        for (int number = from; holes > 0 && number < to; number++) {
            if (isHole(number)) {
                if (offsets[number] > runStart) {
                    out.raw(bytes, runStart, offsets[number] - runStart);
                }
                runStart = offsets[number + 1];
            }
        }
        out.raw(bytes, runStart, offsets[to] - runStart);
    }

    public long heapBytes() {
        return bytes.length + (long) Integer.BYTES * (offsets.length + (index == null ? 2 * slots : index.length));
    }

    /** The bytes in use, holes included. */
    public int byteSize() {
        return offsets[slots];
    }

    public void remove(int number) {
        bytes[offsets[number]] |= HOLE;
        holes++;
    }

    /** Gives some identifiers the numbers from {@code first} on, and holes {@link #ABSENT}. Returns the next number. */
    int numberWithoutHoles(int from, int to, int first, int[] numbers) {
        int next = first;
        for (int number = from; number < to; number++) {
            numbers[number] = isHole(number) ? ABSENT : next++;
        }
        return next;
    }

    /** Closes the holes, and returns the new number of each identifier that is left. */
    int[] compact() {
        int[] numbers = new int[slots];
        numberWithoutHoles(0, slots, 0, numbers);
        int kept = 0;
        int end = 0;
        for (int number = 0; number < slots; number++) {
            if (numbers[number] != ABSENT) {
                int length = length(number);
                System.arraycopy(bytes, offsets[number], bytes, end, length);
                offsets[kept++] = end;
                end += length;
            }
        }
        offsets[kept] = end;
        clear();
        slots = kept;
        return numbers;
    }

    void clear() {
        slots = 0;
        holes = 0;
        index = null;
        nextIndex = null;
    }

    void reserve(int moreIdentifiers, int moreBytes) {
        if (slots + moreIdentifiers >= offsets.length) {
            offsets = Arrays.copyOf(offsets, Growth.capacity(offsets.length, slots + moreIdentifiers + 1));
        }
        if (byteSize() + moreBytes > bytes.length) {
            bytes = Arrays.copyOf(bytes, Growth.capacity(bytes.length, byteSize() + moreBytes));
        }
    }

    private boolean matches(int number, byte[] array, int offset, int length) {
        return PackedIdentifier.isAt(bytes, offsets[number], array, offset, length);
    }

    private int indexOfOtherSpelling(byte[] array, int offset) {
        int number = slots - 1;
        while (number != ABSENT && !isOtherSpelling(number, array, offset)) {
            number--;
        }
        return number;
    }

    private boolean isOtherSpelling(int number, byte[] array, int offset) {
        return !isHole(number) && isOtherSpelling(keys, bytes, offsets[number], array, offset);
    }

    private static boolean isOtherSpelling(Keys keys, byte[] listed, int at, byte[] array, int offset) {
        if (!Fingerprint.isAt(array, offset)) {
            return HashedEmails.areAddressAndHash(listed, at, array, offset);
        }
        Fingerprint asked = Fingerprint.of(keys, Identifier.at(array, offset));
        return keys.identifier(listed, at, PackedIdentifier.length(listed, at)) == asked.key()
                && Fingerprint.of(keys, Identifier.at(listed, at)).equals(asked);
    }

    private void prepareNextIndex(int[] cells) {
        if (cells.length >= LONG_INDEX_CELLS && nextIndex == null && slots > cells.length / 8 * 5) {
            nextIndex = new int[2 * cells.length];
            inNextIndex = 0;
        }
        int[] next = nextIndex;
        if (next == null) {
            index = slots > cells.length / 4 * 3 ? null : cells;
            return;
        }
        for (int end = Math.min(slots, inNextIndex + ENTERED_PER_ADDITION); inNextIndex < end; inNextIndex++) {
            if (!isHole(inNextIndex)) {
                enter(inNextIndex, next);
            }
        }
        if (inNextIndex == slots) {
            index = next;
            nextIndex = null;
        }
    }

    private int[] buildIndex() {
        int[] cells = new int[Integer.highestOneBit(slots + slots / 2) * 2];
        for (int number = 0; number < slots; number++) {
            if (!isHole(number)) {
                enter(number, cells);
            }
        }
        index = cells;
        return cells;
    }

    private void enter(int number, int[] cells) {
        int mask = cells.length - 1;
        int at = (int) hash(number) & mask;
        // Taking over a hole's cell keeps an identifier that comes and goes from piling up in one place.
        while (cells[at] != FREE && !(holes > 0 && isHole(cells[at] - 1))) {
            at = at + 1 & mask;
        }
        cells[at] = number + 1;
    }
}
