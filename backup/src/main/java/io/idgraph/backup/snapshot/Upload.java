package io.idgraph.backup.snapshot;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.Fence;
import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.platform.Loop;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** One part of a snapshot on its way from a pinned scan to the archive. It fills an object while earlier ones are stored. */
final class Upload {
    private static final long PUT_PATIENCE_MILLIS = 5_000;
    private static final ByteWriter NO_REPLY = new ByteWriter(0);

    /**
     * What a node's uploads share.
     *
     * @param meter their own, so that together they take a share of the loop, and none of a tenant's share for reads
     */
    record Shared(Loop loop, ObjectBudget budget, ReadMeter meter, int objectBytes) {}

    private final Shared shared;
    private final long id;
    private final Snapshot scan;
    private final long memoryBytes;
    private final CompletableFuture<SnapshotPart> result = new CompletableFuture<>();
    private Fence fence = Fence.NONE;
    private boolean hasBegun;
    private boolean isScanned;
    private int objects;
    private int objectsUnsaved;
    private long bytes;

    Upload(Shared shared, long id, Snapshot scan, long memoryBytes) {
        this.shared = shared;
        this.id = id;
        this.scan = scan;
        this.memoryBytes = memoryBytes;
        Futures.whenDone(result, (_, _) -> scan.close());
    }

    /** Only the first call begins it. */
    CompletableFuture<SnapshotPart> into(Archive archive, SnapshotId snapshot, Fence fence) {
        if (!hasBegun) {
            hasBegun = true;
            this.fence = fence;
            addObject(archive, snapshot);
        }
        return result;
    }

    void abandon() {
        result.completeExceptionally(interrupted());
    }

    static ServiceException interrupted() {
        return new ServiceException(Failure.GONE, "the snapshot was interrupted, since a replica restarted or moved");
    }

    private void addObject(Archive archive, SnapshotId snapshot) {
        objectsUnsaved++;
        int aboutBytes = (int) Math.min(shared.objectBytes(), memoryBytes);
        CompletableFuture<Void> saved = shared.budget()
                .holding(
                        aboutBytes,
                        () -> fill(new ByteWriter()).thenCompose(content -> save(archive, snapshot, content)));
        Futures.whenDone(saved, (_, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (--objectsUnsaved == 0) {
                result.complete(new SnapshotPart(id, objects, bytes, memoryBytes));
            }
        });
    }

    private CompletableFuture<ByteWriter> fill(ByteWriter content) {
        return shared.meter()
                .runAfterRest(0, () -> {
                    addChunk(content);
                    return NO_REPLY;
                })
                .thenComposeAsync(
                        _ -> isScanned || content.size() >= shared.objectBytes()
                                ? CompletableFuture.completedFuture(content)
                                : fill(content),
                        shared.loop());
    }

    private void addChunk(ByteWriter content) {
        if (result.isDone()) {
            throw interrupted();
        }
        byte[] chunk;
        try {
            chunk = scan.next();
        } catch (IllegalStateException _) {
            throw interrupted();
        }
        isScanned = chunk == null;
        if (chunk != null) {
            content.raw(chunk);
        }
    }

    private CompletableFuture<Void> save(Archive archive, SnapshotId snapshot, ByteWriter content) {
        if (!isScanned) {
            addObject(archive, snapshot);
        }
        if (content.size() == 0 && objects > 0) {
            return CompletableFuture.completedFuture(null);
        }
        bytes += content.size();
        String name = SnapshotPart.objectName(snapshot, id, objects++);
        return new Patience(shared.loop(), PUT_PATIENCE_MILLIS).with(() -> archive.put(name, content, fence));
    }
}
