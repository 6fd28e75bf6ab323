package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Member;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.model.DiskMark;
import io.idgraph.replication.model.Doubt;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that replication keeps on one node's disk. */
public final class NodeStore {
    private static final Logger LOG = LoggerFactory.getLogger(NodeStore.class);
    private static final String DAMAGED_PREFIX = "damaged-";

    /** Nothing is ever added to a formatted disk's first segment, so its salt need not be secret. */
    private static final long FORMAT_SALT = 0x1D6A_4F00_D15CL;

    private static final int SHORT_BELOW_RESERVES = 4;
    private static final int RESERVES_KEPT_FROM_CHECKPOINTS = 2;

    /** Reads the files that lie beside the log, once the log has been read. */
    public interface OtherFiles {
        void recover(boolean logIsSound) throws IOException;
    }

    private final Loop loop;
    private final Disk disk;
    private final ReplicationSettings settings;
    private final SharedLog log;
    private final DiskHistory history;
    private final Map<Integer, GroupStore> groups = new TreeMap<>();

    private boolean hasDamagedFiles;
    private long freeBytes;
    private boolean isFull;

    public NodeStore(Platform platform, ReplicationSettings settings) {
        this.loop = platform.loop();
        this.disk = platform.disk();
        this.settings = settings;
        this.log = new SharedLog(platform, settings, this::writeAllStates);
        // Stands unless recovery finds a history.
        this.history = new DiskHistory(loop.random().nextLong(Member.FOUNDER + 1, Long.MAX_VALUE), loop.wallMillis());
    }

    public static CompletableFuture<Void> format(Disk disk, Predicate<String> isOtherFile) {
        return IoSteps.start(() -> {
            for (String name : disk.list()) {
                if (Segment.numberOf(name) != Segment.NO_NUMBER || isOtherFile.test(name)) {
                    throw new IOException("the data directory is already in use: it holds " + name);
                }
            }
            ByteWriter frame = FrameFile.newFrame();
            new DiskHistory(Member.FOUNDER, 0).write(frame);
            Segment first = Segment.draft(disk, 0, FORMAT_SALT, Segment.NO_NUMBER, 0);
            return first.publish(disk, frame).whenComplete((done, failure) -> first.file.close());
        });
    }

    /**
     * Reads the disk without holding up the loop, and calls back once the new run is on record. A disk that cannot be
     * read at all stops the node.
     */
    public void recover(OtherFiles others, Runnable whenDone) {
        LogRecovery recovery = new LogRecovery(disk, history, this::group);
        try {
            recovery.open();
        } catch (IOException e) {
            throw unreadable(e);
        }
        loop.execute(() -> replay(recovery, others, whenDone));
    }

    public SharedLog log() {
        return log;
    }

    public DiskHistory history() {
        return history;
    }

    public GroupStore group(int id) {
        return groups.computeIfAbsent(id, key -> new GroupStore(id, log));
    }

    public Collection<GroupStore> groups() {
        return groups.values();
    }

    public boolean canWrite() {
        return !log.isFailing() && freeBytes >= settings.reservedDiskBytes();
    }

    /** Whether the reserve is near, though writes may still be taken. */
    public boolean isShortOfSpace() {
        return freeBytes < SHORT_BELOW_RESERVES * settings.reservedDiskBytes();
    }

    /** A checkpoint stops well before the log would have to. */
    public boolean hasSpaceForCheckpoints() {
        return canWrite() && freeBytes >= RESERVES_KEPT_FROM_CHECKPOINTS * settings.reservedDiskBytes();
    }

    public void saveHistory() {
        history.write(log.record());
    }

    public void saveWitnesses(LastWitnesses witnesses) {
        if (!witnesses.equals(history.witnesses)) {
            history.witnesses = witnesses;
            witnesses.write(log.record());
        }
    }

    /** Raises the disk's mark, and calls back once that is durable. */
    public void saveNextMark(Consumer<DiskMark> whenSynced) {
        history.advance(loop.wallMillis());
        saveHistory();
        DiskMark mark = history.mark();
        long markedMillis = history.markedMillis;
        log.afterSync(() -> {
            OverwriteGuard.markSynced(disk, markedMillis, loop.wallMillis());
            whenSynced.accept(mark);
        });
    }

    /** Puts every group in doubt, and starts a generation of marks that is at least this one. */
    public void distrust(Doubt level, long generation) {
        history.startGeneration(
                Math.max(generation, loop.wallMillis()), loop.random().nextLong());
        saveHistory();

        groups.values().forEach(group -> group.raiseDoubt(level));
    }

    /** Puts these groups on record, so that none is founded here again, and trusts the disk with any later one. */
    public void recordPastGroups(Collection<Integer> ids) {
        ids.stream().map(this::group).filter(group -> !group.isSaved()).forEach(GroupStore::save);
        history.mayLackGroups = false;
        saveHistory();
    }

    /** The log's size limit, lowered when the disk is short of space. */
    public long logBytesMax() {
        long share = Math.max(2 * settings.segmentBytes(), freeBytes / 3 + bytesFrom(0) / 3);
        return Math.min(settings.logBytesMax(), share);
    }

    /** How much of the log must stay on disk for the sake of this group's entries after the index. */
    public long bytesPinnedBy(GroupStore group, long index) {
        return bytesFrom(group.log().segmentAfter(index));
    }

    /** Deletes the segments that hold no entry after the index that each group names. */
    public void tidy(ToLongFunction<GroupStore> keepAfter) {
        measureFreeSpace();
        List<Segment> segments = log.segments();
        if (segments.size() < 2 || log.isFailing()) {
            return;
        }
        long first = segments.getLast().number;
        for (GroupStore group : groups.values()) {
            first = Math.min(first, group.log().segmentAfter(keepAfter.applyAsLong(group)));
        }
        if (first > Math.max(history.firstSegment, segments.getFirst().number)) {
            deleteSegmentsBefore(first);
        }
        if (hasDamagedFiles && hasMadeGoodAllDamage()) {
            deleteDamagedFiles();
        }
    }

    /** Deletes a file that nothing depends on. If that fails, the next start deletes it. */
    public void discard(String name) {
        try {
            disk.delete(name);
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", name, e.toString());
        }
    }

    private void replay(LogRecovery recovery, OtherFiles others, Runnable whenDone) {
        try {
            if (recovery.step()) {
                loop.execute(() -> replay(recovery, others, whenDone));
                return;
            }
            log.resume(recovery.chain(), recovery.firstFreeNumber());
            history.firstSegment = recovery.chain().isEmpty()
                    ? recovery.firstFreeNumber()
                    : recovery.chain().getFirst().number;
            groups.values().forEach(GroupStore::recovered);
            hasDamagedFiles = disk.list().stream().anyMatch(name -> name.startsWith(DAMAGED_PREFIX));
            others.recover(recovery.doubt() == Doubt.NONE);
        } catch (IOException e) {
            throw unreadable(e);
        }
        history.startRun(loop.random().nextLong());
        // Without a fresh mark, this run's first segment would look like a restored one.
        history.advance(loop.wallMillis());
        saveHistory();
        if (recovery.doubt() != Doubt.NONE) {
            distrust(recovery.doubt(), 0);
        }
        log.afterSync(() -> recovery.strays().forEach(name -> setAside(name, recovery.doubt() == Doubt.LOST)));
        measureFreeSpace();
        log.afterSync(whenDone);
    }

    private void measureFreeSpace() {
        boolean wasFull = isFull;
        freeBytes = disk.freeBytes();
        isFull = freeBytes < settings.reservedDiskBytes();
        if (isFull && !wasFull) {
            LOG.warn("The disk has only {} MiB free, so this node saves no events until it has more", freeBytes >> 20);
        }
    }

    private static UncheckedIOException unreadable(IOException cause) {
        return new UncheckedIOException("cannot read the data directory", cause);
    }

    /** What follows damage may be the last copy of something, so it stays until the groups have caught up. */
    private void setAside(String name, boolean keep) {
        if (!keep) {
            discard(name);
            return;
        }
        try {
            disk.rename(name, DAMAGED_PREFIX + name);
            hasDamagedFiles = true;
        } catch (IOException e) {
            LOG.warn("Cannot rename {}: {}", name, e.toString());
        }
    }

    private boolean hasMadeGoodAllDamage() {
        List<GroupStore> held =
                groups.values().stream().filter(GroupStore::hasLog).toList();
        return !held.isEmpty() && held.stream().allMatch(group -> group.doubt() == Doubt.NONE && group.floor() == null);
    }

    private void deleteDamagedFiles() {
        try {
            disk.list().stream().filter(name -> name.startsWith(DAMAGED_PREFIX)).forEach(this::discard);
            hasDamagedFiles = false;
        } catch (IOException e) {
            LOG.warn("Cannot list the data directory: {}", e.toString());
        }
    }

    private void deleteSegmentsBefore(long number) {
        groups.values().forEach(group -> group.log().dropSegmentsBefore(number));
        history.firstSegment = number;
        saveHistory();
        log.afterSync(() -> {
            while (log.segments().getFirst().number < number) {
                Segment oldest = log.segments().removeFirst();
                discard(Segment.name(oldest.number));
                oldest.file.close();
            }
        });
    }

    /** Each start leaves a short segment. Giving those a least size keeps their number bounded too. */
    private long bytesFrom(long number) {
        long bytes = 0;
        for (Segment segment : log.segments()) {
            bytes += segment.number >= number ? Math.max(segment.length, settings.segmentBytes() / 4) : 0;
        }
        return bytes;
    }

    private void writeAllStates(ByteWriter out) {
        history.write(out);
        history.witnesses.write(out);
        groups.values().stream().filter(GroupStore::isSaved).forEach(group -> group.write(out));
    }
}
