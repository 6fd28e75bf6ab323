package io.idgraph.cluster.audit;

import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves a node's files, on its first loop. A node that is leaving takes no more lines, and hands each file on to two others,
 * since it does not know which has the second copy.
 */
final class AuditKeeper {
    private static final long PRUNE_MILLIS = 3_600_000;

    private final Loop loop;
    private final Disk disk;
    private final Directory directory;
    private final String node;
    private final AuditCopier copier;
    private final AuditStore store;
    private final AuditRepair repair;

    /** Null unless the node is leaving. */
    private @Nullable Deque<AuditFile> toHandOn;

    private AuditCopier.@Nullable Copies underWay;
    private boolean isStuck;
    private boolean isWatching;

    AuditKeeper(
            Platform platform, Calls calls, Directory directory, AuditPeers peers, AuditCopier copier, long bytesMax)
            throws IOException {
        loop = platform.loop();
        disk = platform.disk();
        this.directory = directory;
        node = calls.localNode();
        this.copier = copier;
        store = new AuditStore(disk, bytesMax, directory::sureMillis);
        repair = new AuditRepair(loop, disk, calls, store, copier, peers);
    }

    void serve(Calls calls) {
        var scans = new AuditScans(disk, store);
        calls.serve(Method.READ_AUDIT, (_, request) -> scans.answer(AuditSearch.read(request)));
        calls.serve(Method.FIND_AUDIT_LINES, (_, request) -> scans.answer(LineQuestion.read(request)));
        calls.serve(Method.APPEND_AUDIT, (_, request) -> {
            if (!isActive()) {
                throw new ServiceException(Failure.UNAVAILABLE, "this node is leaving, or has yet to join");
            }
            toHandOn = null;
            CompletableFuture<Void> synced = store.append(Lines.read(request));
            watchIfUsed();
            return synced.thenApply(_ -> new ByteWriter());
        });
        watchIfUsed();
    }

    /** Whether the node must not be retired yet. */
    boolean holdsAny() {
        return isOn() && !store.isEmpty() && (toHandOn == null || !toHandOn.isEmpty());
    }

    List<Problem> problems() {
        return isStuck
                ? List.of(new Problem(
                        "audit_gap",
                        "it is leaving, but cannot hand its audit entries on to two other nodes. Keep it running, and bring back"
                                + " those that are down. If its own disk has failed, stop it"))
                : List.of();
    }

    private void watchIfUsed() {
        if (!isWatching && !store.isEmpty()) {
            isWatching = true;
            loop.every(PRUNE_MILLIS, store::prune);
            repair.start();
            watch();
        }
    }

    private void watch() {
        boolean isLeaving = isOn() && !isActive() && !directory.activeNodes().isEmpty();
        if (!isLeaving) {
            toHandOn = null;
            underWay = null;
        } else if (toHandOn == null && !store.isWriting()) {
            toHandOn = new ArrayDeque<>(store.files());
        }
        Deque<AuditFile> left = toHandOn;
        if (left == null || left.isEmpty()) {
            isStuck = false;
            loop.schedule(AuditCopier.RETRY_MILLIS, this::watch);
            return;
        }
        var _ = handOn(left.element()).whenComplete((succeeded, thrown) -> {
            isStuck = thrown != null || !succeeded;
            if (!isStuck) {
                left.remove();
                underWay = null;
            }
            loop.schedule(isStuck ? AuditCopier.RETRY_MILLIS : 0, this::watch);
        });
    }

    private CompletableFuture<Boolean> handOn(AuditFile file) {
        return underWay != null
                ? copier.tryOnce(underWay)
                : disk.offLoop(() -> file.read(disk)).thenCompose(bytes -> {
                    underWay = new AuditCopier.Copies(new Lines(file.kind(), file.day(), bytes));
                    return copier.tryOnce(underWay);
                });
    }

    private boolean isOn() {
        return Feature.AUDIT.isOnAt(directory.level());
    }

    private boolean isActive() {
        return directory.activeNodes().stream().anyMatch(each -> each.id().equals(node));
    }
}
