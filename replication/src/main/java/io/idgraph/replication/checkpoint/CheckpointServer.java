package io.idgraph.replication.checkpoint;

import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.StoredEntry;
import io.idgraph.replication.model.Message.CheckpointChunk;
import io.idgraph.replication.model.Message.FetchCheckpoint;
import io.idgraph.replication.node.NodeContext;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives one replica's checkpoint to those who fetch it, checking every frame on the way out. */
final class CheckpointServer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int IDLE_SILENCES_MAX = 10;

    private final NodeContext context;
    private final GroupStore store;
    private final CheckpointOwner owner;
    private final Map<String, Download> downloads = new TreeMap<>();
    private long wantedIndex;

    CheckpointServer(NodeContext context, GroupStore store, CheckpointOwner owner) {
        this.owner = owner;
        this.context = context;
        this.store = store;
    }

    /** The index that someone needs a checkpoint to reach. */
    long wantedIndex() {
        return wantedIndex;
    }

    /** The oldest checkpoint being fetched. Its receiver will need the entries after it. */
    long oldestServedIndex() {
        long oldest = Long.MAX_VALUE;
        for (Download download : downloads.values()) {
            oldest = Math.min(oldest, download.reader().position().index());
        }
        return oldest;
    }

    void serve(String node, FetchCheckpoint fetch) {
        try {
            if (fetch.offset() == 0) {
                open(node, fetch.minIndex());
                return;
            }
            Download download = downloads.get(node);
            if (download != null && download.reader().fileId() == fetch.fileId()) {
                sendPiece(node, download, fetch.offset());
            }
        } catch (IOException e) {
            failed(node, e);
        }
    }

    void heartbeat() {
        long oldest = context.now() - IDLE_SILENCES_MAX * context.settings().silenceMillis();
        downloads.entrySet().stream()
                .filter(download -> download.getValue().usedAtMillis < oldest)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::end);
    }

    void endAll() {
        List.copyOf(downloads.keySet()).forEach(this::end);
    }

    private void sendPiece(String node, Download download, long offset) {
        download.read(
                offset,
                whileServing(node, download, piece -> send(node, download, offset, piece)),
                whileServing(node, download, failure -> attachmentFailed(node, failure)),
                whileServing(node, download, failure -> failed(node, failure)));
    }

    private <T> Consumer<T> whileServing(String node, Download download, Consumer<T> callback) {
        return result -> {
            if (download.equals(downloads.get(node))) {
                callback.accept(result);
            }
        };
    }

    /** A new checkpoint would name the same file. */
    private void attachmentFailed(String node, IOException cause) {
        LOG.warn("Cannot read an attachment of group {}: {}", store.id(), cause.toString());
        end(node);
        if (cause instanceof CorruptFileException) {
            owner.reloadState();
        }
    }

    private void failed(String node, IOException cause) {
        LOG.warn("Cannot read the checkpoint of group {}: {}", store.id(), cause.toString());
        end(node);
        if (cause instanceof CorruptFileException) {
            store.checkpointDamaged();
        }
    }

    private void open(String node, long minIndex) throws IOException {
        // A checkpoint from before the last change of members could make its receiver believe it is the only voter.
        StoredEntry change = store.log().lastMemberChange(store.commitIndex());
        long needed =
                Math.max(Math.max(minIndex, 1), Math.max(store.log().baseIndex(), change == null ? 0 : change.index()));
        if (store.checkpointIndex() < needed) {
            wantedIndex = needed;
            return;
        }
        end(node);
        CheckpointReader reader = CheckpointReader.open(context.platform().disk(), store.id());
        var download = new Download(context.store(), reader);
        downloads.put(node, download);
        byte[] position = reader.position().write(new ByteWriter()).toBytes();
        send(node, download, 0, new Download.Piece(position, Download.FIRST_OFFSET));
    }

    private void send(String node, Download download, long offset, Download.Piece piece) {
        download.usedAtMillis = context.now();
        context.send(
                node,
                store.id(),
                new CheckpointChunk(download.reader().fileId(), offset, piece.nextOffset(), piece.chunks()));
    }

    private void end(String node) {
        Download download = downloads.remove(node);
        if (download != null) {
            download.close();
        }
    }
}
