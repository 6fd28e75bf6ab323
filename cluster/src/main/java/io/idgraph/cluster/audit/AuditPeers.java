package io.idgraph.cluster.audit;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Feature;
import io.idgraph.platform.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The other nodes whose copies of the audit count. One that is down stops counting when its replicas do. */
final class AuditPeers {
    private final Loop loop;
    private final Directory directory;
    private final Supplier<ClusterView> cluster;
    private final String node;
    private final long rebuildAfterMillis;
    private final Map<String, Long> downSince = new HashMap<>();
    private Map<String, Long> disks = Map.of();

    AuditPeers(Loop loop, Directory directory, Supplier<ClusterView> cluster, String node, long rebuildAfterMillis) {
        this.loop = loop;
        this.directory = directory;
        this.cluster = cluster;
        this.node = node;
        this.rebuildAfterMillis = rebuildAfterMillis;
    }

    /** As of the last call of {@link #noteLosses}. */
    Set<String> others() {
        return disks.keySet();
    }

    boolean isSelfActive() {
        return Feature.AUDIT.isOnAt(directory.level()) && isActive(node);
    }

    /** Whether it has joined, and is not leaving. */
    boolean isActive(String id) {
        return directory.activeNodes().stream().anyMatch(each -> each.id().equals(id));
    }

    Set<String> down() {
        return cluster.get().nodes().stream()
                .filter(ClusterView.Node::isDown)
                .map(ClusterView.Node::id)
                .collect(Collectors.toSet());
    }

    /** Whether a node has stopped counting since the last call, or has come back with another disk. */
    boolean noteLosses() {
        Set<String> down = down();
        downSince.keySet().retainAll(down);
        down.forEach(peer -> downSince.putIfAbsent(peer, loop.millis()));

        Map<String, Long> before = disks;
        disks = new TreeMap<>(directory.diskIncarnations());
        disks.keySet()
                .removeIf(peer -> peer.equals(node)
                        || (down.contains(peer)
                                && loop.millis() - downSince.getOrDefault(peer, 0L) >= rebuildAfterMillis));
        return !disks.entrySet().containsAll(before.entrySet());
    }
}
