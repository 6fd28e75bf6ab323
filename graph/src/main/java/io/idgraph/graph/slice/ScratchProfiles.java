package io.idgraph.graph.slice;

import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The profiles of a {@link ScratchSlice}. They last for one epoch, so they are not packed into tables: a record stays
 * where it lies in the read set until it is written.
 */
final class ScratchProfiles {
    private static final byte[] NOTHING = {};

    private final Keys keys;
    private final Long2ObjectOpenHashMap<Slot> slots;
    private final List<Slot> changed = new ArrayList<>();

    ScratchProfiles(Keys keys, int expected) {
        this.keys = keys;
        slots = new Long2ObjectOpenHashMap<>(expected, 0.5f);
    }

    boolean read(long key, ByteWriter into) {
        Slot slot = slots.get(key);
        return slot != null && slot.read(into);
    }

    @Nullable
    LargeRecord live(long key) {
        Slot slot = slots.get(key);
        return slot == null ? null : slot.live;
    }

    int size(Slot slot) {
        if (slot.live instanceof Profile live) {
            return live.size();
        }
        if (slot.length == 0) {
            return 0;
        }
        return PackedProfile.isPacked(slot.array, slot.offset)
                ? PackedProfile.size(slot.array, slot.offset)
                : Profile.read(keys, new ByteReader(slot.array, slot.offset, slot.length))
                        .size();
    }

    /** Not a change. The array is kept, and never written to. An empty record stands for none. */
    void load(long key, ByteReader record) {
        slot(key).set(record.array(), record.position(), record.remaining());
    }

    /** Not a change. */
    void loadMarks(long key, ByteReader marks) {
        Slot slot = slot(key);
        if (slot.live == null && !PackedProfile.isPacked(slot.array, slot.offset)) {
            slot.live = Profile.read(keys, new ByteReader(slot.array, slot.offset, slot.length));
        }
        if (slot.live instanceof Profile live) {
            Marks.raise(live, marks);
        } else {
            Marks.raise(slot.setCopy(slot.array, slot.offset, slot.length), 0, marks);
        }
    }

    /** Not a change. */
    void keepLive(long key, LargeRecord live) {
        slot(key).live = live;
    }

    void put(long key, byte[] record, int offset, int length) {
        noteChange(key, true).setCopy(record, offset, length);
    }

    void patch(long key, int at, byte[] source, int offset, int length) {
        Slot slot = noteChange(key, false);
        System.arraycopy(source, offset, slot.setCopy(slot.array, slot.offset, slot.length), at, length);
    }

    void delete(long key) {
        noteChange(key, true).set(NOTHING, 0, 0);
    }

    /** A change that does not reshape the profile only raises marks. */
    Slot noteChange(long key, boolean reshapes) {
        Slot slot = slot(key);
        if (!slot.isChanged) {
            slot.isChanged = true;
            changed.add(slot);
        }
        slot.isReshaped |= reshapes;
        return slot;
    }

    List<Slot> changed() {
        return changed;
    }

    Iterable<Slot> all() {
        return slots.values();
    }

    private Slot slot(long key) {
        return slots.computeIfAbsent(key, Slot::new);
    }

    static final class Slot {
        final long key;
        boolean isReshaped;
        private byte[] array = NOTHING;
        private int offset;
        private int length;
        private @Nullable LargeRecord live;
        private boolean isChanged;

        private Slot(long key) {
            this.key = key;
        }

        /** Roughly, and too little for a live one. */
        int mutationBytes() {
            return length + Long.BYTES;
        }

        /** Writes the mutation that gives a slice this profile as it is now. */
        void writeTo(ByteWriter out) {
            int start = out.size();
            if (live != null) {
                ByteWriter record = new ByteWriter().add(live::writeTo);
                Mutations.put(out, Table.PROFILES, key, record.array(), 0, record.size());
            } else if (length > 0) {
                Mutations.put(out, Table.PROFILES, key, array, offset, length);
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
                into.raw(array, offset, length);
            }
            return live != null || length > 0;
        }

        private void set(byte[] newArray, int newOffset, int newLength) {
            array = newArray;
            offset = newOffset;
            length = newLength;
            live = null;
        }

        private byte[] setCopy(byte[] source, int from, int count) {
            set(Arrays.copyOfRange(source, from, from + count), 0, count);
            return array;
        }
    }
}
