package io.idgraph.replication.checkpoint;

import io.idgraph.replication.log.Confirmations;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Message.CheckpointChunk;
import io.idgraph.replication.model.Message.FetchCheckpoint;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives one replica's checkpoint to those who fetch it, checking every frame on the way out. One that had to be written for
 * them is sent as it grows.
 */
final class CheckpointServer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);
    static final int IDLE_SILENCES_MAX = 10;
    private static final int NEW_CHECKPOINT_SILENCES = 5;

    /** Frames that begin this far beyond the one asked for are sent too, which allows 100 MB/s at a round trip of 10 ms. */
    static final int BYTES_AHEAD = 1 << 20;

    private static final long NO_OFFSET = -1;
    private static final long ALL_SENT = Long.MAX_VALUE;

    private static final class Download {
        final CheckpointReader reader;

        /** Of a file that was a draft as it was opened. */
        final @Nullable CheckpointWriter writer;

        long usedAtMillis;

        /** The offsets of the furthest frame that was asked for, of the next to send, and of the one that is being read. */
        long asked = NO_OFFSET;

        long next;
        long reading = NO_OFFSET;

        Download(CheckpointReader reader, @Nullable CheckpointWriter writer) {
            this.reader = reader;
            this.writer = writer;
            next = reader.firstOffset();
        }
    }

    private final NodeContext context;
    private final GroupStore store;
    private final LogLeases leases;
    private final Map<String, Download> downloads = new TreeMap<>();
    private final Set<String> opening = new HashSet<>();

    /** Those who wait for a checkpoint to be begun, with the index that it must reach. */
    private final Map<String, Long> waiting = new TreeMap<>();

    private long wantedIndex;

    /** The last checkpoint that was found too old to send, and when it is sent all the same. */
    private long passedOverIndex;

    private long passedOverUntilMillis;

    CheckpointServer(NodeContext context, GroupStore store, LogLeases leases) {
        this.leases = leases;
        this.context = context;
        this.store = store;
    }

    /** The index that someone needs a checkpoint to reach. */
    long wantedIndex() {
        return wantedIndex;
    }

    /** @param newest of the last checkpoint that this replica began to write */
    void serve(String node, FetchCheckpoint fetch, @Nullable CheckpointWriter newest) {
        if (fetch.offset() == 0) {
            open(node, fetch.minIndex(), newest);
            return;
        }
        Download download = downloads.get(node);
        if (download == null || download.reader.fileId() != fetch.fileId() || fetch.offset() < download.asked) {
            return;
        }
        // A second request for a frame means that it was lost.
        if (fetch.offset() == download.asked || fetch.offset() > download.next) {
            download.next = fetch.offset();
            download.reading = NO_OFFSET;
        }
        if (fetch.offset() > download.asked) {
            keep(node, download, fetch.offset() - Math.max(download.asked, download.reader.firstOffset()));
        }
        download.asked = fetch.offset();
        sendMore(node, download);
    }

    /** To be called once a draft may be opened. */
    void offer(CheckpointWriter draft) {
        new TreeMap<>(waiting).forEach((node, minIndex) -> open(node, minIndex, draft));
    }

    void heartbeat() {
        long oldest = context.now() - IDLE_SILENCES_MAX * context.settings().silenceMillis();
        downloads.entrySet().stream()
                .filter(download -> download.getValue().usedAtMillis < oldest)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::end);
    }

    private void sendMore(String node, Download download) {
        long offset = download.next;
        int ahead = context.guide().maySendFramesAhead() ? BYTES_AHEAD : 0;
        if (offset > download.asked + ahead || offset == download.reading) {
            return;
        }
        download.reading = offset;
        if (download.writer == null) {
            sendFrame(node, download, offset);
        } else {
            download.writer.whenReadable(offset, () -> sendFrame(node, download, offset));
        }
    }

    private void sendFrame(String node, Download download, long offset) {
        CheckpointReader reader = download.reader;
        Consumer<byte[]> sendOn = frame -> {
            if (isServing(node, reader) && offset == download.next) {
                long after = CheckpointReader.offsetAfter(offset, frame);
                download.next = frame.length == 0 ? ALL_SENT : after;
                send(node, download, offset, after, frame);
                sendMore(node, download);
            }
        };
        context.store().io().run(() -> reader.readFrame(offset), sendOn, failure -> {
            if (isServing(node, reader)) {
                failed(node, reader.position().index(), failure);
            }
        });
    }

    private boolean isServing(String node, CheckpointReader reader) {
        Download download = downloads.get(node);
        return download != null && download.reader.equals(reader);
    }

    private void failed(String node, long index, IOException cause) {
        LOG.warn("Cannot read the checkpoint of group {}: {}", store.id(), cause.toString());
        end(node);
        if (cause instanceof CorruptFileException && index == store.checkpointIndex()) {
            store.checkpointDamaged();
        }
    }

    private void open(String node, long minIndex, @Nullable CheckpointWriter newest) {
        // A checkpoint from before the last change of members could make its receiver believe it is the only voter.
        // A change that cannot be applied yet does not count: its confirmation may need the receiver's vote.
        StoredEntry change = store.log().lastMemberChange(Confirmations.decidedIndex(store));
        long needed =
                Math.max(Math.max(minIndex, 1), Math.max(store.log().baseIndex(), change == null ? 0 : change.index()));
        if (prefersNewCheckpoint()) {
            needed = Math.max(needed, store.checkpointIndex() + 1);
        }
        if (store.checkpointIndex() >= needed) {
            begin(node, CheckpointFiles.name(store.id()), store.checkpointIndex(), null);
            return;
        }
        wantedIndex = needed;
        waiting.put(node, minIndex);
        if (newest != null && newest.mayBeOpened() && newest.position().index() >= needed) {
            begin(node, CheckpointFiles.draftName(store.id()), newest.position().index(), newest);
        }
    }

    /**
     * The log since a checkpoint must stay while it is copied, and writes stop once that fills the room for it. So a copy
     * starts with most of that room. It waits only briefly, since this replica may be unable to write a checkpoint.
     */
    private boolean prefersNewCheckpoint() {
        long index = store.checkpointIndex();
        if (index == 0
                || Confirmations.decidedIndex(store) <= index
                || context.store().bytesPinnedBy(store, index)
                        <= context.store().leasedLogBytesMax() / 4) {
            return false;
        }
        if (passedOverIndex != index) {
            passedOverIndex = index;
            passedOverUntilMillis =
                    context.now() + NEW_CHECKPOINT_SILENCES * context.settings().silenceMillis();
        }
        return context.now() < passedOverUntilMillis;
    }

    private void begin(String node, String file, long index, @Nullable CheckpointWriter writer) {
        waiting.remove(node);
        if (!opening.add(node)) {
            return;
        }
        end(node);
        Consumer<CheckpointReader> sendHead = reader -> {
            opening.remove(node);
            byte[] position = reader.position().write(new ByteWriter()).toBytes();
            send(node, new Download(reader, writer), 0, reader.firstOffset(), position);
        };
        context.store().io().await(CheckpointReader.open(context.store(), file, store.id()), sendHead, failure -> {
            opening.remove(node);
            failed(node, index, failure);
        });
    }

    private void send(String node, Download download, long offset, long nextOffset, byte[] frame) {
        keep(node, download, 0);
        context.send(node, store.id(), new CheckpointChunk(download.reader.fileId(), offset, nextOffset, frame));
    }

    private void keep(String node, Download download, long fetchedBytes) {
        download.usedAtMillis = context.now();
        downloads.put(node, download);
        leases.renew(node, download.reader.position().index(), fetchedBytes);
    }

    private void end(String node) {
        Download download = downloads.remove(node);
        if (download != null) {
            download.reader.close();
        }
    }
}
