package io.idgraph.cluster.audit;

import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node that has lost lines, with its disk or in bad sectors, waits until each other node has made a pass of repair. */
final class AuditRefill {
    private static final long POLL_MILLIS = 250;
    private static final long CALL_MILLIS = 2_000;
    private static final int SILENCES_MAX = 12;
    private static final long NO_DAMAGE = 0;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final AuditPeers peers;
    private final AuditStore store;

    /** By node, the name of its damage for which a pass was last begun here. */
    private final Map<String, Long> damageHeard = new HashMap<>();

    private boolean hasAskedForNewDisk;
    private int badSectorsTold;
    private int awaited;

    AuditRefill(Loop loop, Calls calls, Directory directory, AuditPeers peers, AuditStore store) {
        this.loop = loop;
        this.calls = calls;
        this.directory = directory;
        this.peers = peers;
        this.store = store;
    }

    /** Whether some entries may have only one copy, on another node. */
    boolean isAwaited() {
        return awaited > 0;
    }

    /** The same for a node that began on an empty disk, which the catalog now names. */
    boolean isAwaitedForNewDisk() {
        if (!hasAskedForNewDisk) {
            hasAskedForNewDisk = true;
            askAll(NO_DAMAGE);
        }
        return isAwaited();
    }

    void tellOfBadSectors() {
        if (store.badSectors() > badSectorsTold && !isAwaited()) {
            badSectorsTold = store.badSectors();
            askAll(loop.random().nextLong() | 1);
        }
    }

    /** Says whether this node knows of the asker's present disk, and has copied all that the asker has lost. */
    ByteWriter answer(ByteReader request, AuditRepair repair) {
        String asker = request.string();
        long disk = request.i64();
        long damage = request.i64();
        boolean isNewDamage = damage != NO_DAMAGE && !Long.valueOf(damage).equals(damageHeard.put(asker, damage));
        boolean isDone = store.isEmpty()
                || !peers.isSelfActive()
                || (repair.hasMadeGood(isNewDamage)
                        && directory.diskIncarnations().getOrDefault(asker, disk) == disk);
        return new ByteWriter().bool(isDone);
    }

    private void askAll(long damage) {
        if (!Feature.AUDIT_REFILL.isOnAt(directory.level())) {
            return;
        }
        Set<String> down = peers.down();
        for (NodeInfo peer : directory.activeNodes()) {
            if (!peer.id().equals(calls.localNode()) && !down.contains(peer.id())) {
                awaited++;
                Futures.whenDone(ask(peer.id(), damage, 0), loop, (_, _) -> awaited--);
            }
        }
    }

    /** A node that stays silent makes its pass when it is back. */
    private CompletableFuture<Boolean> ask(String peer, long damage, int silences) {
        String node = calls.localNode();
        var request = new ByteWriter()
                .string(node)
                .i64(directory.diskIncarnations().getOrDefault(node, 0L))
                .i64(damage);
        return calls.call(peer, Method.REPAIR_AUDIT, request, CALL_MILLIS)
                .handle((reply, thrown) -> thrown != null ? Heard.NOTHING : reply.bool() ? Heard.DONE : Heard.NOT_YET)
                .thenCompose(heard -> {
                    boolean isSilent = heard == Heard.NOTHING;
                    if (heard == Heard.DONE
                            || (isSilent
                                    && (silences >= SILENCES_MAX || peers.down().contains(peer)))) {
                        return CompletableFuture.completedFuture(true);
                    }
                    return Futures.sleep(loop, POLL_MILLIS)
                            .thenCompose(_ -> ask(peer, damage, isSilent ? silences + 1 : 0));
                });
    }

    private enum Heard {
        NOTHING,
        NOT_YET,
        DONE
    }
}
