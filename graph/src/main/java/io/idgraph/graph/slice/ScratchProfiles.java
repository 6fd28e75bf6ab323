package io.idgraph.graph.slice;

import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.RecordTable;
import io.idgraph.graph.table.RecordView;
import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The profiles of a {@link ScratchSlice}. They last for one epoch, so they are not packed into tables: a record stays
 * where it lies in the read set until it is written. Once the epoch has made many, further new ones leave the heap.
 */
final class ScratchProfiles {
    private static final byte[] NOTHING = {};

    private static final int ON_HEAP = -1;

    private final Keys keys;
    private final ScratchBytes stashed;
    private final Long2ObjectOpenHashMap<Slot> slots;
    private final LongArrayList changedKeys;
    /** Where each stashed record lies. Such a profile has no slot until it is used again. */
    private final RecordTable places;

    private final ByteWriter place = new ByteWriter();

    /** An event asks for the same one several times. */
    private @Nullable Slot lastUsed;

    /** How many more bytes of new profiles may stay on the heap. */
    private long roomForNew;

    ScratchProfiles(Keys keys, Memory memory, int expected, int partBytes) {
        this.keys = keys;
        places = new RecordTable(memory);
        stashed = new ScratchBytes(partBytes);
        roomForNew = (long) partBytes * Stash.PARTS_ON_HEAP;
        slots = new Long2ObjectOpenHashMap<>(expected, 0.5f);
        changedKeys = new LongArrayList(expected);
    }

    boolean read(long key, ByteWriter into) {
        Slot slot = find(key);
        return slot != null && slot.read(into);
    }

    @Nullable
    LargeRecord live(long key) {
        Slot slot = find(key);
        return slot == null ? null : slot.live;
    }

    int size(Slot slot) {
        if (slot.live instanceof Profile live) {
            return live.size();
        }
        if (slot.length == 0) {
            return 0;
        }
        ByteReader record = slot.record();
        return PackedProfile.isPacked(record.array(), record.position())
                ? PackedProfile.size(record.array(), record.position())
                : Profile.read(keys, record).size();
    }

    /** Not a change. The array is kept, and never written to. An empty record stands for none. */
    void load(long key, ByteReader record) {
        slot(key).set(record.array(), record.position(), record.remaining());
    }

    /** Not a change. */
    void loadMarks(long key, ByteReader marks) {
        Slot slot = slot(key);
        ByteReader record = slot.record();
        if (slot.live == null && !PackedProfile.isPacked(record.array(), record.position())) {
            slot.live = Profile.read(keys, record);
        }
        if (slot.live instanceof Profile live) {
            Marks.raise(live, marks);
        } else {
            Marks.raise(new RecordView().of(slot.ownCopy(), 0, slot.length), marks);
        }
    }

    /** Not a change. */
    void keepLive(long key, LargeRecord live) {
        slot(key).live = live;
    }

    void put(long key, byte[] record, int offset, int length) {
        if (staysOnHeap(key, length)) {
            noteChange(key, true).setCopy(record, offset, length);
        } else {
            stash(key, out -> out.raw(record, offset, length));
        }
    }

    void put(long key, LargeRecord live) {
        if (staysOnHeap(key, live.bytes())) {
            noteChange(key, true).live = live;
        } else {
            stash(key, live::writeTo);
        }
    }

    boolean outgrewHeap() {
        return roomForNew < 0;
    }

    void close() {
        stashed.close();
        places.clear();
    }

    private void stash(long key, Consumer<ByteWriter> record) {
        ByteWriter out = stashed.forNextItem();
        int start = out.size();
        place.resize(0);
        place.varint(stashed.lastPart()).varint(start).varint(out.add(record).size() - start);
        places.put(key, place.array(), 0, place.size());
        changedKeys.add(key);
    }

    /** The slot of a stashed profile is made anew each time, and not kept. */
    private @Nullable Slot find(long key) {
        Slot slot = kept(key);
        place.resize(0);
        if (slot == null && outgrewHeap() && places.read(key, place)) {
            ByteReader in = place.reader();
            slot = new Slot(key);
            slot.part = in.smallVarint();
            slot.offset = in.smallVarint();
            slot.length = in.smallVarint();
            slot.isChanged = true;
            slot.isReshaped = true;
        }
        return slot;
    }

    /** One that is written again does, since a stash would keep every version of it. */
    private boolean staysOnHeap(long key, long bytes) {
        if (find(key) != null) {
            return true;
        }
        roomForNew -= bytes;
        return !outgrewHeap();
    }

    void patch(long key, int at, byte[] source, int offset, int length) {
        Slot slot = noteChange(key, false);
        System.arraycopy(source, offset, slot.ownCopy(), at, length);
    }

    void delete(long key) {
        noteChange(key, true).set(NOTHING, 0, 0);
    }

    /** A change that does not reshape the profile only raises marks. */
    Slot noteChange(long key, boolean reshapes) {
        Slot slot = slot(key);
        if (!slot.isChanged) {
            slot.isChanged = true;
            changedKeys.add(key);
        }
        slot.isReshaped |= reshapes;
        return slot;
    }

    int changedCount() {
        return changedKeys.size();
    }

    Slot changed(int index) {
        return Objects.requireNonNull(find(changedKeys.getLong(index)));
    }

    Stream<Slot> changed() {
        return IntStream.range(0, changedCount()).mapToObj(this::changed);
    }

    Stream<Slot> all() {
        return Stream.concat(slots.values().stream(), changed().filter(slot -> !slots.containsKey(slot.key)));
    }

    private @Nullable Slot kept(long key) {
        if (lastUsed == null || lastUsed.key != key) {
            lastUsed = slots.get(key);
        }
        return lastUsed;
    }

    private Slot slot(long key) {
        Slot slot = kept(key);
        if (slot == null) {
            Slot found = outgrewHeap() ? find(key) : null;
            slot = found == null ? new Slot(key) : found;
            slots.put(key, slot);
        }
        return slot;
    }

    final class Slot {
        final long key;
        boolean isReshaped;
        private byte[] array = NOTHING;
        /** Unless it is {@link #ON_HEAP}, the offset is within this part of the stashed records. */
        private int part = ON_HEAP;

        private int offset;
        private int length;
        private @Nullable LargeRecord live;
        private boolean isChanged;
        private boolean isOwnArray;

        private Slot(long key) {
            this.key = key;
        }

        /** Writes the mutation that gives a slice this profile as it is now. */
        void writeTo(ByteWriter out) {
            int start = out.size();
            if (live != null) {
                ByteWriter record = new ByteWriter().add(live::writeTo);
                Mutations.put(out, Table.PROFILES, key, record.array(), 0, record.size());
            } else if (length > 0) {
                ByteReader record = record();
                Mutations.put(out, Table.PROFILES, key, record.array(), record.position(), length);
            } else {
                Mutations.delete(out, Table.PROFILES, key);
            }
            if (isChanged && !isReshaped) {
                Mutations.noteOnlyMarksChanged(out, start);
            }
        }

        private boolean read(ByteWriter into) {
            if (live != null) {
                live.writeTo(into);
            } else {
                ByteReader record = record();
                into.raw(record.array(), record.position(), length);
            }
            return live != null || length > 0;
        }

        private ByteReader record() {
            return part == ON_HEAP ? new ByteReader(array, offset, length) : stashed.read(part, offset, length);
        }

        private byte[] ownCopy() {
            if (isOwnArray && live == null) {
                return array;
            }
            ByteReader record = record();
            return setCopy(record.array(), record.position(), length);
        }

        private void set(byte[] newArray, int newOffset, int newLength) {
            part = ON_HEAP;
            array = newArray;
            offset = newOffset;
            length = newLength;
            live = null;
            isOwnArray = false;
        }

        private byte[] setCopy(byte[] source, int from, int count) {
            set(Arrays.copyOfRange(source, from, from + count), 0, count);
            isOwnArray = true;
            return array;
        }
    }
}
