package io.idgraph.replication.log;

import io.idgraph.platform.Appender;
import io.idgraph.platform.Disk;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one log that all of a node's groups write to. Records gather in a frame while the previous frame is being synced,
 * so one fsync serves them all, and only the very last frame can ever be torn.
 *
 * <p>A write never fails towards its caller. It stays in memory and is written again, whole, until the disk takes it.
 */
public final class SharedLog {
    private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
    private static final int KEPT_BUFFER_BYTES = 4 << 20;

    /** Records that become durable together, and those who wait for them. */
    private static final class Batch {
        ByteWriter frame = FrameFile.newFrame();
        final List<StoredEntry> entries = new ArrayList<>();
        final List<Runnable> waiters = new ArrayList<>();

        boolean isEmpty() {
            return frame.size() == FrameFile.FRAME_HEADER_BYTES;
        }
    }

    private final Loop loop;
    private final Disk disk;
    private final GroupCommit beat;
    private final ReplicationSettings settings;
    private final Consumer<ByteWriter> writeAllStates;
    private final SyncNote note;
    private final DirectoryChanges changes;
    private final EntryCache cache;
    private final SyncTimes syncTimes = new SyncTimes();
    private final List<LogSegment> segments = new ArrayList<>();
    private final List<Consumer<ByteWriter>> riders = new ArrayList<>();

    private Housekeeping housekeeping = (_, _) -> false;
    private Batch gathering = new Batch();
    private @Nullable Batch syncing;
    private @Nullable ByteWriter spareFrame;
    private @Nullable LogSegment draft;
    private @Nullable Appender appender;
    private long nextNumber;
    private long leftSegment = LogSegment.NO_NUMBER;
    private boolean hasOwnSegment;
    private boolean failing;
    private boolean crowded;
    private boolean watchesRiders;
    private long flushedAtMillis;
    private long failedAtMillis = Long.MIN_VALUE;
    private long failedBeforeMillis = Long.MIN_VALUE;

    /** The callback writes every state record into each new segment, so that older segments can be deleted. */
    SharedLog(
            Platform platform,
            ReplicationSettings settings,
            SyncNote note,
            DirectoryChanges changes,
            Consumer<ByteWriter> writeAllStates) {
        this.changes = changes;
        this.loop = platform.loop();
        this.disk = platform.disk();
        this.beat = platform.beat();
        this.settings = settings;
        this.note = note;
        this.writeAllStates = writeAllStates;
        this.cache = new EntryCache(settings.cacheBytes());
    }

    public void setHousekeeping(Housekeeping known) {
        housekeeping = known;
        note.watchUse();
    }

    /** Continues after recovered segments. They are never written to again. */
    void resume(List<LogSegment> recovered, long firstFreeNumber) {
        segments.addAll(recovered);
        nextNumber = firstFreeNumber;
    }

    /** Runs the task once every record so far is durable, which may be at once. */
    public void afterSync(Runnable task) {
        if (!gathering.isEmpty()) {
            gathering.waiters.add(task);
        } else if (syncing != null) {
            syncing.waiters.add(task);
        } else {
            task.run();
        }
    }

    /** Whether the last attempt to write failed. */
    public boolean isFailing() {
        return failing;
    }

    /** Whether two different writes have begun to fail since then. */
    public boolean hasFailedTwiceSince(long millis) {
        return failedBeforeMillis >= millis;
    }

    /** How long syncs have lately taken, or the age of one that has already taken longer than a heartbeat. */
    public long syncMillis() {
        long waitedMillis = stuckMillis();
        return Math.max(syncTimes.median(), waitedMillis > settings.heartbeatMillis() ? waitedMillis : 0);
    }

    /** For how long the present write has been failing or hanging. */
    public long stuckMillis() {
        return syncing == null ? 0 : loop.millis() - flushedAtMillis;
    }

    public long idleMillis() {
        return syncing == null ? loop.millis() - flushedAtMillis : 0;
    }

    public long unsyncedBytes() {
        long bytes = gathering.frame.size();
        return syncing == null ? bytes : bytes + syncing.frame.size();
    }

    /** Where to write the next record. All records of one loop task become durable together. */
    ByteWriter record() {
        if (gathering.isEmpty() && syncing == null) {
            flushSoon();
        }
        return gathering.frame;
    }

    /** For a record that is not worth a sync of its own, unless the log stays idle for a heartbeat. */
    void addToNextFrame(Consumer<ByteWriter> rider) {
        if (!watchesRiders) {
            watchesRiders = true;
            loop.schedule(settings.heartbeatMillis(), this::flushRidersIfIdle);
        }
        riders.add(rider);
    }

    private void flushRidersIfIdle() {
        long idleMillis = loop.millis() - flushedAtMillis;
        watchesRiders = !riders.isEmpty() && idleMillis < settings.heartbeatMillis();
        if (watchesRiders) {
            loop.schedule(settings.heartbeatMillis() - idleMillis, this::flushRidersIfIdle);
        } else if (!riders.isEmpty()) {
            writeRiders(record());
        }
    }

    private void writeRiders(ByteWriter frame) {
        riders.forEach(rider -> rider.accept(frame));
        riders.clear();
    }

    void append(RecordKind kind, int group, StoredEntry entry) {
        if (note.isUnusedClone() && !housekeeping.covers(group, entry.cached())) {
            note.noteUse();
        }
        ByteWriter out = record().constant(kind).i32(group).varint(entry.index());
        entry.cached().write(out);
        entry.offset = (long) out.size() - entry.length();
        gathering.entries.add(entry);
    }

    void evict(StoredEntry entry) {
        cache.evict(entry);
    }

    /** Oldest first. */
    List<LogSegment> segments() {
        return segments;
    }

    /** The next frame begins a new segment. */
    void leaveLastSegment() {
        leftSegment = segments.getLast().number;
    }

    /** A sync costs as much CPU as a hundred events, so while writers have company it pays to wait for more. */
    private void flushSoon() {
        long waitMillis = crowded ? flushedAtMillis + settings.syncIntervalMillis() - loop.millis() : 0;
        if (waitMillis > beat.periodMillis()) {
            loop.schedule(waitMillis, this::flush);
        } else {
            beat.at(GroupCommit.Step.SYNC, this::flush);
        }
    }

    private void flush() {
        if (syncing != null || gathering.isEmpty()) {
            return;
        }
        Batch batch = gathering;
        writeRiders(batch.frame);
        syncing = batch;
        flushedAtMillis = loop.millis();
        gathering = new Batch();
        if (spareFrame != null) {
            gathering.frame = spareFrame;
            spareFrame = null;
        }
        boolean startsSegment = !hasOwnSegment
                || segments.getLast().length >= settings.segmentBytes()
                || segments.getLast().number == leftSegment;
        if (startsSegment) {
            writeAllStates.accept(batch.frame);
        }
        write(batch, startsSegment);
    }

    private void write(Batch batch, boolean startsSegment) {
        IoSteps.start(() -> startsSegment ? writeNewSegment(batch) : writeLastSegment(batch))
                .whenComplete(
                        // A future would swallow what a waiter throws, so they run as a task of their own.
                        (done, failure) -> loop.execute(
                                failure == null ? () -> synced(batch) : () -> retry(batch, startsSegment, failure)));
    }

    private CompletableFuture<Void> writeLastSegment(Batch batch) throws IOException {
        LogSegment last = segments.getLast();
        if (appender == null) {
            appender = disk.appendTo(LogSegment.name(last.number), last.length);
        }
        last.file.seal(last.length, batch.frame);
        return appender.append(batch.frame.array(), batch.frame.size());
    }

    private CompletableFuture<Void> writeNewSegment(Batch batch) throws IOException {
        closeAppender();
        return hasOwnSegment || segments.isEmpty()
                ? publishSegment(batch)
                : IoSteps.then(segments.getLast().rewriteLastFrame(), () -> publishSegment(batch));
    }

    private CompletableFuture<Void> publishSegment(Batch batch) {
        LogSegment last = segments.isEmpty() ? null : segments.getLast();
        long number = nextNumber;
        long salt = loop.random().nextLong();
        long previousNumber = last == null ? LogSegment.NO_NUMBER : last.number;
        long previousLength = last == null ? 0 : last.length;
        return changes.run(() -> LogSegment.draft(disk, number, salt, previousNumber, previousLength))
                .thenCompose(made -> {
                    draft = made;
                    return made.publish(changes, batch.frame);
                });
    }

    private void retry(Batch batch, boolean startsSegment, @Nullable Throwable failure) {
        if (!failing) {
            LOG.warn("Cannot write the log, so this node acknowledges nothing: {}", IoSteps.describe(failure));
            failedBeforeMillis = failedAtMillis;
            failedAtMillis = loop.millis();
        }
        failing = true;
        if (draft != null) {
            draft.file.close();
            draft = null;
        } else if (!startsSegment) {
            closeAppender();
            cutUnsyncedTail();
        }
        loop.schedule(settings.heartbeatMillis(), () -> write(batch, startsSegment));
    }

    private void closeAppender() {
        if (appender != null) {
            appender.close();
            appender = null;
        }
    }

    /** After a failed sync the kernel may show bytes that it will never write. A restart must not believe them. */
    private void cutUnsyncedTail() {
        try {
            segments.getLast().file.truncate(segments.getLast().length);
        } catch (IOException e) {
            LOG.debug("Cannot cut the log's tail; the next attempt overwrites it", e);
        }
    }

    private void synced(Batch batch) {
        if (failing) {
            LOG.info("The log takes writes again");
            failing = false;
        }
        if (draft != null) {
            segments.add(draft);
            draft = null;
            nextNumber++;
            hasOwnSegment = true;
        }
        LogSegment segment = segments.getLast();
        for (StoredEntry entry : batch.entries) {
            entry.segment = segment;
            entry.offset += segment.length;
            cache.add(entry);
        }
        segment.length += batch.frame.size();
        note.write(segment);
        if (batch.frame.array().length <= KEPT_BUFFER_BYTES) {
            batch.frame.resize(FrameFile.FRAME_HEADER_BYTES);
            spareFrame = batch.frame;
        }
        syncing = null;
        if (appender != null) {
            syncTimes.add(appender.lastAppendMillis());
        }
        crowded = batch.entries.size() + gathering.entries.size() > 1;
        if (!gathering.isEmpty()) {
            flushSoon();
        }
        batch.waiters.forEach(Runnable::run);
        beat.synced();
    }
}
