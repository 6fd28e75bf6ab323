package io.idgraph.simulated;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/** A file's contents twice over: as the page cache shows them, and as the device holds them. */
final class Inode {
    private static final int SECTOR_BYTES = 512;

    private final World world;
    private final long identity;
    private final Queue<Change> unsynced = new ArrayDeque<>();
    private Contents cached = new Contents();
    private Contents durable = new Contents();
    private long changes;
    private boolean hasLostChanges;
    private boolean wasSynced;
    private int badPosition = -1;

    Inode(World world, long identity) {
        this.world = world;
        this.identity = identity;
    }

    long identity() {
        return identity;
    }

    int size() {
        return cached.size;
    }

    void read(int position, byte[] target, int offset, int length) {
        System.arraycopy(cached.bytes, position, target, offset, length);
    }

    boolean isReadable(long position, int length) {
        long badSector = Math.floorDiv(badPosition, SECTOR_BYTES) * (long) SECTOR_BYTES;
        return length == 0 || position >= badSector + SECTOR_BYTES || position + length <= badSector;
    }

    void breakSector(int position) {
        badPosition = position;
    }

    void write(int position, byte[] bytes) {
        world.trace(Arrays.hashCode(bytes));
        change(new Write(position, bytes));
    }

    void truncate(int size) {
        change(new Truncation(size));
    }

    long changes() {
        return changes;
    }

    /** Ends the wait of the changes up to this one: they reach the device, or never will. */
    void settle(long throughChange, boolean persisted) {
        while (unsynced.size() > changes - throughChange) {
            Change change = unsynced.remove();
            if (persisted) {
                change.applyTo(durable);
            }
            hasLostChanges |= !persisted;
        }
        if (unsynced.isEmpty() && !hasLostChanges && !wasSynced) {
            durable = cached.copy(); // Many files are synced only once, and then take half the memory.
        }
        wasSynced = true;
    }

    void losePower() {
        switch (world.random().nextInt(4)) {
            case 0 -> {}
            case 1 -> settle(changes, true);
            case 2 -> persistPrefix();
            default -> persistSomeSectors();
        }
        unsynced.clear();
        cached = durable.copy();
    }

    void flipBit(int position, int bit) {
        cached.flipBit(position, bit);
        durable.flipBit(position, bit);
    }

    Inode copy(long copyIdentity) {
        Inode copy = new Inode(world, copyIdentity);
        copy.cached = cached.copy();
        copy.durable = cached.copy();
        return copy;
    }

    private void change(Change change) {
        change.applyTo(cached);
        unsynced.add(change);
        changes++;
    }

    private void persistPrefix() {
        settle(changes - world.random().nextInt(unsynced.size() + 1), true);
        if (unsynced.peek() instanceof Write(int position, byte[] bytes)) {
            // A write into the middle of a file tears between sectors. An append can end anywhere.
            int end = position + world.random().nextInt(bytes.length + 1);
            int tornEnd = end < durable.size ? end - end % SECTOR_BYTES : end;
            durable.write(position, bytes, 0, Math.max(0, tornEnd - position));
        }
    }

    private void persistSomeSectors() {
        for (Change change : unsynced) {
            if (change instanceof Write(int position, byte[] bytes)) {
                for (int done = 0; done < bytes.length; ) {
                    int length = Math.min(bytes.length - done, SECTOR_BYTES - (position + done) % SECTOR_BYTES);
                    if (world.chance(0.6)) {
                        durable.write(position + done, bytes, done, length);
                    }
                    done += length;
                }
            } else if (world.chance(0.5)) {
                change.applyTo(durable);
            }
        }
    }

    private sealed interface Change {
        void applyTo(Contents contents);
    }

    private record Write(int position, byte[] bytes) implements Change {
        @Override
        public void applyTo(Contents contents) {
            contents.write(position, bytes, 0, bytes.length);
        }
    }

    private record Truncation(int size) implements Change {
        @Override
        public void applyTo(Contents contents) {
            contents.truncate(size);
        }
    }

    /** Bytes past the size are always zero, so a write beyond the end leaves a hole. */
    private static final class Contents {
        byte[] bytes = new byte[0];
        int size;
        /** Whether a copy may have the same array. */
        boolean isShared;

        void write(int position, byte[] source, int offset, int length) {
            if (length == 0) {
                return;
            }
            own();
            size = Math.max(size, position + length);
            if (size > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length * 2));
            }
            System.arraycopy(source, offset, bytes, position, length);
        }

        void truncate(int newSize) {
            if (newSize < size) {
                own();
                Arrays.fill(bytes, newSize, size, (byte) 0);
                size = newSize;
            }
        }

        void flipBit(int position, int bit) {
            if (position < size) {
                own();
                bytes[position] ^= (byte) (1 << bit);
            }
        }

        Contents copy() {
            Contents copy = new Contents();
            copy.bytes = bytes;
            copy.size = size;
            copy.isShared = true;
            isShared = true;
            return copy;
        }

        private void own() {
            bytes = isShared ? bytes.clone() : bytes;
            isShared = false;
        }
    }
}
