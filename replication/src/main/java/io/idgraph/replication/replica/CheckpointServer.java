package io.idgraph.replication.replica;

import io.idgraph.replication.model.Message.Chunk;
import io.idgraph.replication.model.Message.Fetch;
import io.idgraph.replication.storage.CheckpointReader;
import io.idgraph.replication.storage.CorruptFileException;
import io.idgraph.replication.storage.GroupStore;
import io.idgraph.replication.storage.StoredEntry;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives one replica's checkpoint to those who fetch it, checking every frame on the way out. */
final class CheckpointServer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int IDLE_SILENCES_MAX = 10;

    private record Transfer(CheckpointReader reader, long usedAtMillis) {}

    private final NodeContext context;
    private final GroupStore store;
    private final Map<String, Transfer> transfers = new TreeMap<>();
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
        for (Transfer transfer : transfers.values()) {
            oldest = Math.min(oldest, transfer.reader().position().index());
        }
        return oldest;
    }

    void serve(String node, Fetch fetch) {
        try {
            if (fetch.offset() == 0) {
                open(node, fetch.minIndex());
                return;
            }
            Transfer transfer = transfers.get(node);
            if (transfer != null && transfer.reader().fileId() == fetch.fileId()) {
                byte[] frame = transfer.reader().readFrame(fetch.offset());
                send(
                        node,
                        transfer.reader(),
                        fetch.offset(),
                        CheckpointReader.offsetAfter(fetch.offset(), frame),
                        frame);
            }
        } catch (IOException e) {
            LOG.warn("Cannot read the checkpoint of group {}: {}", store.id(), e.toString());
            end(node);
            if (e instanceof CorruptFileException) {
                store.checkpointDamaged();
            }
        }
    }

    void heartbeat() {
        long oldest = context.now() - IDLE_SILENCES_MAX * context.settings().silenceMillis();
        transfers.entrySet().stream()
                .filter(transfer -> transfer.getValue().usedAtMillis() < oldest)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::end);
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
        send(
                node,
                reader,
                0,
                reader.firstOffset(),
                reader.position().write(new ByteWriter()).toBytes());
    }

    private void send(String node, CheckpointReader reader, long offset, long nextOffset, byte[] frame) {
        transfers.put(node, new Transfer(reader, context.now()));
        context.send(node, store.id(), new Chunk(reader.fileId(), offset, nextOffset, frame));
    }

    private void end(String node) {
        Transfer transfer = transfers.remove(node);
        if (transfer != null) {
            transfer.reader().close();
        }
    }
}
