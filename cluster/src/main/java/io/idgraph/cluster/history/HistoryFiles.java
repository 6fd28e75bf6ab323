package io.idgraph.cluster.history;

import io.idgraph.cluster.history.HistoryFile.Frames;
import io.idgraph.replication.log.CorruptFileException;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one {@link History}, oldest first. It writes them again without what has been dropped. */
final class HistoryFiles {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryFiles.class);
    private static final long RETRY_MILLIS = 3_000;

    /** Many tenants' purges could otherwise keep a disk busy writing the same files again. */
    private static final long REWRITE_BYTES_PER_MILLI = 32 << 10;

    /** Applying the retention reads every extent, so it waits for this many new files. */
    private static final int FILES_PER_RETENTION = 4;

    private final HistoryContext context;
    private final Feed feed;
    private final byte[] label;
    private final Retention retention;
    private final Int2LongMap droppedThrough;
    private final List<HistoryFile> files = new ArrayList<>();
    private final Deque<List<HistoryFile>> merges = new ArrayDeque<>();
    private final Int2LongMap purgingThrough = new Int2LongOpenHashMap();
    private List<HistoryFile> rewriting = List.of();
    private long bytesSinceRetention;
    private boolean isFailing;
    private boolean isClosed;

    HistoryFiles(HistoryContext context, Feed feed, byte[] label, Int2LongMap droppedThrough) {
        this.context = context;
        this.feed = feed;
        this.label = label;
        this.retention = context.retentionOf(feed);
        this.droppedThrough = droppedThrough;
    }

    List<HistoryFile> all() {
        return files;
    }

    /** Whether the last attempt to write failed. */
    boolean isFailing() {
        return isFailing;
    }

    void attach(HistoryFile file) {
        context.attachments().hold(List.of(file.attachment()));
        files.add(file);
    }

    /** Calls back with whether the records, which must not change until then, are now the newest file. */
    void add(Tail records, Consumer<Boolean> then) {
        write(records, file -> {
            if (file != null) {
                files.add(file);
                bytesSinceRetention += file.bytes();
                if (bytesSinceRetention >= (long) FILES_PER_RETENTION * retention.fileBytes()) {
                    applyRetention();
                }
            }
            then.accept(file != null);
        });
    }

    /** Returns whether no file has these dropped positions, and else sees to it. */
    boolean purge(int tenant, long position) {
        if (files.stream().noneMatch(file -> file.extents().hasAnyThrough(tenant, position))) {
            return true;
        }
        purgingThrough.mergeLong(tenant, position, Math::max);
        rewriteNext();
        return false;
    }

    /** The result is made off the loop, by a reading that is given the frames' records. */
    <T> void read(List<Frames> frames, T into, BiConsumer<T, HistoryRecord> take, Consumer<@Nullable T> then) {
        context.attachments()
                .read(
                        frames.stream().map(Frames::attachment).toList(),
                        opened -> {
                            HistoryFile.readRecords(frames, opened, label.length, record -> take.accept(into, record));
                            return into;
                        },
                        then,
                        failure -> {
                            LOG.warn("Cannot read the history of shard {}: {}", context.shard(), failure.toString());
                            if (failure instanceof CorruptFileException && !isClosed) {
                                context.onDamage().run();
                            }
                            then.accept(null);
                        });
    }

    void close() {
        isClosed = true;
        remove(List.copyOf(files));
    }

    private void applyRetention() {
        bytesSinceRetention = 0;
        List<HistoryFile> old = new ArrayList<>(files.subList(0, retention.apply(files, droppedThrough)));
        List<HistoryFile> dead = old.stream()
                .filter(file -> isDead(file) && !rewriting.contains(file))
                .toList();
        remove(dead);
        old.removeAll(dead);
        merges.clear();
        merges.addAll(retention.merges(old, droppedThrough));
        rewriteNext();
    }

    private void rewriteNext() {
        if (!rewriting.isEmpty() || isClosed) {
            return;
        }
        List<HistoryFile> row = nextToRewrite();
        rewriting = row;
        if (row.isEmpty()) {
            return;
        }
        List<Frames> live =
                row.stream().map(file -> file.liveFrames(droppedThrough)).toList();
        read(live, new Tail(0), Tail::add, records -> {
            if (records == null) {
                context.loop().schedule(RETRY_MILLIS, () -> rewritten(row, null));
            } else if (!isClosed) {
                write(records, file -> rewritten(row, file));
            }
        });
    }

    /** Empty if there is nothing to do. */
    private List<HistoryFile> nextToRewrite() {
        merges.removeIf(row -> !files.containsAll(row));
        if (!merges.isEmpty()) {
            return merges.remove();
        }
        for (HistoryFile file : purgingThrough.isEmpty() ? List.<HistoryFile>of() : List.copyOf(files)) {
            if (purgingThrough.int2LongEntrySet().stream()
                    .anyMatch(purge -> file.extents().hasAnyThrough(purge.getIntKey(), purge.getLongValue()))) {
                if (!isDead(file)) {
                    return List.of(file);
                }
                remove(List.of(file));
            }
        }
        purgingThrough.clear();
        return List.of();
    }

    private void rewritten(List<HistoryFile> row, @Nullable HistoryFile replacement) {
        if (replacement != null) {
            files.add(files.indexOf(row.getFirst()), replacement);
            remove(row);
        }
        context.loop().schedule(replacement == null ? 0 : replacement.bytes() / REWRITE_BYTES_PER_MILLI, () -> {
            rewriting = List.of();
            rewriteNext();
        });
    }

    /** Calls back with the file, or after a pause with null, unless this has been closed. */
    private void write(Tail records, Consumer<@Nullable HistoryFile> then) {
        var writer = new HistoryFile.Writer(feed, label, records, droppedThrough);
        context.attachments()
                .write(
                        context.shard() + "-" + feed.name().toLowerCase(Locale.ROOT),
                        writer,
                        attachment -> {
                            isFailing = false;
                            if (isClosed) {
                                context.attachments().release(List.of(attachment));
                            } else {
                                then.accept(writer.written(attachment));
                            }
                        },
                        failure -> {
                            if (!isFailing) {
                                LOG.warn(
                                        "Cannot write the history of shard {}: {}",
                                        context.shard(),
                                        failure.getMessage());
                            }
                            isFailing = true;
                            context.loop().schedule(RETRY_MILLIS, () -> {
                                if (!isClosed) {
                                    then.accept(null);
                                }
                            });
                        });
    }

    private boolean isDead(HistoryFile file) {
        return file.liveExtents(droppedThrough).findAny().isEmpty();
    }

    private void remove(List<HistoryFile> unwanted) {
        files.removeAll(unwanted);
        context.attachments()
                .release(unwanted.stream().map(HistoryFile::attachment).toList());
    }
}
