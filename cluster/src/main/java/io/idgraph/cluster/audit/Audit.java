package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.AuditService;
import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's part in the audit. */
public final class Audit implements AuditService {
    public static final long DEFAULT_BYTES = 1L << 30;
    public static final long BYTES_MIN = 1L << 20;

    private static final long SEARCH_MILLIS = 4_000;

    private final Calls calls;
    private final Directory directory;
    private final String node;
    private final AuditCopier copier;
    private final ForbiddenCalls forbidden;
    private final @Nullable AuditKeeper keeper;

    public Audit(
            Platform platform,
            Calls calls,
            Directory directory,
            Supplier<ClusterView> cluster,
            NodeInfo self,
            long bytesMax,
            long rebuildAfterMillis)
            throws IOException {
        this.calls = calls;
        this.directory = directory;
        node = LoopIds.nodeOf(self.id());
        copier = new AuditCopier(platform.loop(), calls, directory, node, self.zone());
        forbidden = new ForbiddenCalls(
                platform.loop(), entry -> Futures.detach(save(AuditEntry.Kind.FORBIDDEN, List.of(entry))));
        var peers = new AuditPeers(platform.loop(), directory, cluster, node, rebuildAfterMillis);
        keeper = LoopIds.isFirst(self.id())
                ? new AuditKeeper(platform, calls, directory, peers, copier, bytesMax)
                : null;
        if (keeper != null) {
            keeper.serve(calls);
        }
    }

    /** Whether the node has entries that it has not handed on. */
    public boolean holdsAny() {
        return keeper != null && keeper.holdsAny();
    }

    /** For a node that began on an empty disk. Whether the others have yet to copy again what its last disk had. */
    public boolean awaitsRefill() {
        return keeper != null && keeper.awaitsRefillOfNewDisk();
    }

    public List<Problem> problems() {
        return keeper == null
                ? copier.problems()
                : Stream.concat(copier.problems().stream(), keeper.problems().stream())
                        .toList();
    }

    @Override
    public boolean isOn() {
        return Feature.AUDIT.isOnAt(directory.level());
    }

    @Override
    public String node() {
        return node;
    }

    @Override
    public long nowMillis() {
        return directory.roughMillis();
    }

    @Override
    public CompletableFuture<?> save(AuditEntry.Kind kind, List<AuditEntry> entries) {
        return copier.save(Lines.of(kind, entries));
    }

    @Override
    public void countForbidden(AuditEntry entry, AuditEntry inBrief) {
        forbidden.count(entry, inBrief);
    }

    @Override
    public CompletableFuture<Page> list(Search search) {
        var found = new AuditSearch(search);
        SortedSet<String> missing =
                new TreeSet<>(LoopIds.nodesOf(directory.backups().nodes()));
        return Futures.allEnded(List.copyOf(missing).stream()
                        .map(peer -> calls.call(peer, Method.READ_AUDIT, AuditSearch.request(search), SEARCH_MILLIS)
                                .thenAccept(reply -> {
                                    found.take(reply);
                                    missing.remove(peer);
                                }))
                        .toList())
                .thenApply(_ -> found.page(List.copyOf(missing)));
    }
}
