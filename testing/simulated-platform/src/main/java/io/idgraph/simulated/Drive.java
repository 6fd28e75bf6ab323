package io.idgraph.simulated;

import io.idgraph.platform.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A machine's storage, which outlives its processes, and the faults it can have. */
public final class Drive {
    private static final long CAPACITY_BYTES = 8L << 30;
    private static final int SYNC_MICROS_MIN = 300;
    private static final int SYNC_MICROS_MAX = 2_000;

    private final World world;

    /** The directories of the node's further loops, which share this one's faults. */
    private final List<Drive> further = new ArrayList<>();

    private SortedMap<String, Inode> files = new TreeMap<>();

    /** The durable directory, then the directory after each unsynced change. A power loss keeps any one of them. */
    private final List<SortedMap<String, Inode>> directoryHistory = new ArrayList<>();

    private long directoryChanges;
    private long capacityBytes = CAPACITY_BYTES;
    private double syncFailureChance;
    private int syncMicrosMin = SYNC_MICROS_MIN;
    private int syncMicrosMax = SYNC_MICROS_MAX;
    private long syncs;

    /** Kept in the machine's memory, so only a power loss touches it. */
    byte[] note = new byte[Disk.NOTE_BYTES];

    byte[] noteAtOtherPath = new byte[Disk.NOTE_BYTES];

    boolean isOtherPathInUse;
    int era;

    long changesOnLoop;
    long bytesReadOnLoop;

    Drive(World world) {
        this.world = world;
        replaceFiles(new TreeMap<>());
    }

    void addDirectory(Drive ofLoop) {
        further.add(ofLoop);
    }

    /** Writes that need more than this many further bytes fail, having written what fits. */
    public void fill(long bytesLeft) {
        further.forEach(part -> part.fill(bytesLeft));
        capacityBytes = usedBytes() + bytesLeft;
    }

    public void makeRoom() {
        further.forEach(Drive::makeRoom);
        capacityBytes = CAPACITY_BYTES;
    }

    /** As on Linux, the writes of a failed sync stay readable but never become durable. */
    public void failSyncs(double chance) {
        further.forEach(part -> part.failSyncs(chance));
        syncFailureChance = chance;
    }

    public void setSyncMicros(int min, int max) {
        further.forEach(part -> part.setSyncMicros(min, max));
        syncMicrosMin = min;
        syncMicrosMax = max;
    }

    /** Ends fullness, failing syncs and slowness. */
    public void mend() {
        makeRoom();
        failSyncs(0);
        setSyncMicros(SYNC_MICROS_MIN, SYNC_MICROS_MAX);
    }

    /** Flips one bit of one file, and returns its name, or null if all files are empty. */
    public @Nullable String corrupt() {
        return damageAnywhere(this::corrupt);
    }

    /** The same, but a whole sector becomes unreadable. */
    public @Nullable String breakSector() {
        return damageAnywhere(this::breakSector);
    }

    private @Nullable String damageAnywhere(ObjIntConsumer<String> damage) {
        List<String> names =
                fileNames().stream().filter(name -> file(name).size() > 0).toList();
        if (names.isEmpty()) {
            return null;
        }
        String name = world.pick(names);
        damage.accept(name, world.random().nextInt(file(name).size()));
        return name;
    }

    public void corrupt(String name, int position) {
        file(name).flipBit(position, world.random().nextInt(Byte.SIZE));
    }

    /** Every read of the sector that holds this position fails from now on. */
    public void breakSector(String name, int position) {
        file(name).breakSector(position);
    }

    /** Where a file's content ends, whatever room was reserved after it. */
    public int lastNonZeroByte(String name) {
        byte[] bytes = contentOf(name);
        int position = bytes.length - 1;
        while (position > 0 && bytes[position] == 0) {
            position--;
        }
        return position;
    }

    /** For a machine that is not running. */
    public void wipe() {
        further.forEach(Drive::wipe);
        wipeOwnDirectory();
    }

    /** Leaves those of the other loops. */
    public void wipeOwnDirectory() {
        replaceFiles(new TreeMap<>());
    }

    /** The files as a process would read them now. */
    public Image copy() {
        return new Image(copyOf(files, true), further.stream().map(Drive::copy).toList());
    }

    /**
     * Puts an old copy back, on a machine that is not running.
     *
     * @param sameIdentities true for a restored volume snapshot, false for copied files
     */
    public void restore(Image image, boolean sameIdentities) {
        further.forEach(Drive::wipe);
        for (int i = 0; i < image.further.size(); i++) {
            further.get(i).restore(image.further.get(i), sameIdentities);
        }
        replaceFiles(copyOf(image.files, sameIdentities));
    }

    /** Puts one file back, as if it had never been deleted. */
    public void undelete(String name, Image image) {
        SortedMap<String, Inode> all = new TreeMap<>(files);
        all.put(name, image.files.get(name));
        replaceFiles(copyOf(all, true));
    }

    /** The calls for which a frozen volume would have held up the loop. */
    public long changesOnLoop() {
        return changesOnLoop;
    }

    /** What a stalled device would have held up the loop for, besides those. */
    public long bytesReadOnLoop() {
        return bytesReadOnLoop;
    }

    /** What the machine's memory holds for this drive. */
    public byte[] note() {
        return note.clone();
    }

    /** There are two paths, each with its own note. */
    public void mountAtOtherPath() {
        byte[] left = note;
        note = noteAtOtherPath;
        noteAtOtherPath = left;
    }

    public void useOtherPath(boolean isInUse) {
        isOtherPathInUse = isInUse;
    }

    public byte[] contentOf(String name) {
        byte[] bytes = new byte[file(name).size()];
        file(name).read(0, bytes, 0, bytes.length);
        return bytes;
    }

    /** Up to the last that has left any file. */
    public int loopsWithFiles() {
        int count = further.size();
        while (count > 0 && further.get(count - 1).files.isEmpty()) {
            count--;
        }
        return count + 1;
    }

    public List<String> fileNames() {
        return new ArrayList<>(files.keySet());
    }

    public long usedBytes() {
        long used = 0;
        for (Inode file : files.values()) {
            used += file.size();
        }
        return used;
    }

    /** How many syncs have been asked for, of files and of the directory. */
    public long syncs() {
        return syncs;
    }

    /** A copy of a drive at one moment. */
    public static final class Image {
        private final SortedMap<String, Inode> files;

        private final List<Image> further;

        private Image(SortedMap<String, Inode> files, List<Image> further) {
            this.further = further;
            this.files = files;
        }
    }

    long totalBytes() {
        return capacityBytes;
    }

    long freeBytes() {
        return Math.max(0, capacityBytes - usedBytes());
    }

    @Nullable
    Inode find(String name) {
        return files.get(name);
    }

    Inode newInode() {
        return new Inode(world, world.random().nextLong());
    }

    /** Removes one name and gives the file another, in one step. */
    void changeDirectory(@Nullable String removed, @Nullable String added, Inode file) {
        files = new TreeMap<>(files);
        if (removed != null) {
            files.remove(removed);
        }
        if (added != null) {
            files.put(added, file);
        }
        directoryHistory.add(files);
        directoryChanges++;
    }

    long directoryChanges() {
        return directoryChanges;
    }

    void persistDirectory(long throughChange) {
        int statesKept = (int) (directoryChanges - throughChange) + 1;
        directoryHistory
                .subList(0, Math.max(0, directoryHistory.size() - statesKept))
                .clear();
    }

    void afterSyncDelay(SyncOutcome outcome) {
        syncs++;
        long delayNanos = world.random().nextLong(syncMicrosMin, syncMicrosMax + 1L) * 1_000;
        world.at(
                world.nanos() + delayNanos,
                () -> outcome.finish(world.chance(syncFailureChance) ? new IOException("Input/output error") : null));
    }

    /** Reads and writes mostly meet the page cache, so they take a fraction of a sync. */
    void afterAccessDelay(Runnable access) {
        world.at(world.nanos() + world.random().nextLong(syncMicrosMax / 8 + 1L) * 1_000, access);
    }

    interface SyncOutcome {
        void finish(@Nullable IOException failure);
    }

    void losePower() {
        era = 0;
        note = new byte[Disk.NOTE_BYTES];
        noteAtOtherPath = new byte[Disk.NOTE_BYTES];
        replaceFiles(world.pick(directoryHistory));
        files.values().forEach(Inode::losePower);
    }

    private Inode file(String name) {
        Inode file = files.get(name);
        if (file == null) {
            throw new IllegalArgumentException("no file is named " + name);
        }
        return file;
    }

    private void replaceFiles(SortedMap<String, Inode> replacement) {
        files = replacement;
        directoryHistory.clear();
        directoryHistory.add(files);
    }

    private SortedMap<String, Inode> copyOf(SortedMap<String, Inode> originals, boolean sameIdentities) {
        SortedMap<String, Inode> copies = new TreeMap<>();
        for (Map.Entry<String, Inode> entry : originals.entrySet()) {
            Inode original = entry.getValue();
            copies.put(
                    entry.getKey(),
                    original.copy(
                            sameIdentities
                                    ? original.identity()
                                    : world.random().nextLong()));
        }
        return copies;
    }
}
