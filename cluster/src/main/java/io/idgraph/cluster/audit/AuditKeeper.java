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
 * Serves a node's files, on its first loop. A node that is leaving takes no more lines, and sees to it that two others have each of its own.
 */
final class AuditKeeper {
    private static final long PRUNE_MILLIS = 3_600_000;

    private final Loop loop;
    private final Disk disk;
    private final Directory directory;
    private final String node;
    private final AuditPeers peers;
    private final AuditRefill refill;
    private final AuditStore store;
    private final AuditRepair repair;

    /** Null unless the node is leaving. */
    private @Nullable Deque<AuditFile> toHandOn;

    private boolean isStuck;
    private boolean isWatching;

    AuditKeeper(
            Platform platform, Calls calls, Directory directory, AuditPeers peers, AuditCopier copier, long bytesMax)
            throws IOException {
        loop = platform.loop();
        disk = platform.disk();
        this.directory = directory;
        node = calls.localNode();
        this.peers = peers;
        store = new AuditStore(disk, bytesMax, directory::sureMillis);
        repair = new AuditRepair(loop, disk, calls, store, copier, peers);
        refill = new AuditRefill(loop, calls, directory, peers, store);
    }

    void serve(Calls calls) {
        var scans = new AuditScans(disk, store);
        calls.serve(
                Method.READ_AUDIT,
                (_, request) -> scans.answer(AuditSearch.read(request)).thenApply(this::ifWhole));
        calls.serve(
                Method.REPAIR_AUDIT, (_, request) -> CompletableFuture.completedFuture(refill.answer(request, repair)));
        calls.serve(Method.FIND_AUDIT_LINES, (_, request) -> scans.answer(LineQuestion.read(request)));
        calls.serve(Method.APPEND_AUDIT, (_, request) -> {
            if (!peers.isActive(node)) {
                throw new ServiceException(Failure.UNAVAILABLE, "this node is leaving, or has yet to join");
            }
            toHandOn = null;
            CompletableFuture<Void> synced = store.append(Lines.read(request));
            watchIfUsed();
            return synced.thenApply(_ -> new ByteWriter());
        });
        watchIfUsed();
    }

    /** A node that lacks lines counts as missing, so that a search knows if it may have missed both copies. */
    private ByteWriter ifWhole(ByteWriter reply) {
        refill.tellOfBadSectors();
        if (refill.isAwaited()) {
            throw new ServiceException(
                    Failure.UNAVAILABLE, "the audit entries that this node lost are being copied again");
        }
        return reply;
    }

    boolean awaitsRefillOfNewDisk() {
        return refill.isAwaitedForNewDisk();
    }

    /** Whether the node must not be retired yet. */
    boolean holdsAny() {
        return isOn() && !store.isEmpty() && (toHandOn == null || !toHandOn.isEmpty());
    }

    List<Problem> problems() {
        if (refill.isAwaited() && store.badSectors() > 0) {
            return List.of(
                    new Problem(
                            "audit_gap",
                            "sectors of its audit files are unreadable. Keep the other nodes running until they have copied those entries again"));
        }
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
        refill.tellOfBadSectors();
        boolean isLeaving =
                isOn() && !peers.isActive(node) && !directory.activeNodes().isEmpty();
        if (!isLeaving) {
            toHandOn = null;
        } else if (toHandOn == null && !store.isWriting()) {
            toHandOn = new ArrayDeque<>(store.files());
        }
        Deque<AuditFile> left = toHandOn;
        if (left == null || left.isEmpty()) {
            isStuck = false;
            loop.schedule(AuditCopier.RETRY_MILLIS, this::watch);
            return;
        }
        var _ = repair.handOn(left.element()).whenComplete((succeeded, thrown) -> {
            isStuck = thrown != null || !succeeded;
            if (!isStuck) {
                left.remove();
            }
            loop.schedule(isStuck ? AuditCopier.RETRY_MILLIS : 0, this::watch);
        });
    }

    private boolean isOn() {
        return Feature.AUDIT.isOnAt(directory.level());
    }
}
