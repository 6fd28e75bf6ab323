package io.idgraph.replication.checkpoint;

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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives one replica's checkpoint to those who fetch it, checking every frame on the way out. */
final class CheckpointServer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int IDLE_SILENCES_MAX = 10;

    private record Download(CheckpointReader reader, long usedAtMillis) {}

    private final NodeContext context;
    private final GroupStore store;
    private final Map<String, Download> downloads = new TreeMap<>();
    private final Set<String> opening = new HashSet<>();
    private long wantedIndex;

    CheckpointServer(NodeContext context, GroupStore store) {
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
        if (fetch.offset() == 0) {
            open(node, fetch.minIndex());
            return;
        }
        Download download = downloads.get(node);
        if (download != null && download.reader().fileId() == fetch.fileId()) {
            sendFrame(node, download.reader(), fetch.offset());
        }
    }

    void heartbeat() {
        long oldest = context.now() - IDLE_SILENCES_MAX * context.settings().silenceMillis();
        downloads.entrySet().stream()
                .filter(download -> download.getValue().usedAtMillis() < oldest)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::end);
    }

    private void sendFrame(String node, CheckpointReader reader, long offset) {
        context.store()
                .io()
                .run(
                        () -> reader.readFrame(offset),
                        frame -> {
                            if (isServing(node, reader)) {
                                send(node, reader, offset, CheckpointReader.offsetAfter(offset, frame), frame);
                            }
                        },
                        failure -> {
                            if (isServing(node, reader)) {
                                failed(node, failure);
                            }
                        });
    }

    private boolean isServing(String node, CheckpointReader reader) {
        Download download = downloads.get(node);
        return download != null && download.reader().equals(reader);
    }

    private void failed(String node, IOException cause) {
        LOG.warn("Cannot read the checkpoint of group {}: {}", store.id(), cause.toString());
        end(node);
        if (cause instanceof CorruptFileException) {
            store.checkpointDamaged();
        }
    }

    private void open(String node, long minIndex) {
        // A checkpoint from before the last change of members could make its receiver believe it is the only voter.
        StoredEntry change = store.log().lastMemberChange(store.commitIndex());
        long needed =
                Math.max(Math.max(minIndex, 1), Math.max(store.log().baseIndex(), change == null ? 0 : change.index()));
        if (store.checkpointIndex() < needed) {
            wantedIndex = needed;
            return;
        }
        if (opening.contains(node)) {
            return;
        }
        end(node);
        opening.add(node);
        context.store()
                .io()
                .await(
                        CheckpointReader.open(context.store(), CheckpointFiles.name(store.id()), store.id()),
                        reader -> {
                            opening.remove(node);
                            byte[] position =
                                    reader.position().write(new ByteWriter()).toBytes();
                            send(node, reader, 0, reader.firstOffset(), position);
                        },
                        failure -> {
                            opening.remove(node);
                            failed(node, failure);
                        });
    }

    private void send(String node, CheckpointReader reader, long offset, long nextOffset, byte[] frame) {
        downloads.put(node, new Download(reader, context.now()));
        context.send(node, store.id(), new CheckpointChunk(reader.fileId(), offset, nextOffset, frame));
    }

    private void end(String node) {
        Download download = downloads.remove(node);
        if (download != null) {
            download.reader().close();
        }
    }
}
