package io.idgraph.cluster.shard;

import io.idgraph.node.Node;
import java.util.HashMap;
import java.util.Map;
import org.assertj.core.util.introspection.FieldSupport;

/** Stands in for a release with a bug, which the node's next start corrects. */
public final class FaultyRelease {
    private FaultyRelease() {}

    /** Makes a sound command fail on a node that has yet to load its shards. */
    @SuppressWarnings("unchecked")
    public static void failOn(Command command, int shard, Node node) {
        Map<Integer, Map<Integer, FailedCommand>> failed =
                FieldSupport.extraction().fieldValue("shards.failedByShard", Map.class, node);
        failed.computeIfAbsent(shard, _ -> new HashMap<>())
                .put(command.tenant().id(), FailedCommand.of(command, new IllegalStateException("a bug")));
    }
}
