package io.idgraph.simulator.run;

import io.idgraph.control.identity.ClusterId;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Group;
import io.idgraph.simulated.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fails a run in which a group has two leaders. A deposed one may still believe that it leads, but cannot prove it. */
final class LeaderWatch {
    /** More than clocks drift apart while two leaders overlap. */
    private static final long MARGIN_MILLIS = 250;

    /** Only a round that began within this time counts, so that drift cannot add up. */
    private static final long RECENT_MILLIS = 1_000;

    /** Founders learn their cluster's ID by parts, so only a restored cluster's tells it from another. */
    private record GroupId(String restoredCluster, int number) {}

    private record Rivals(GroupId group, List<String> nodes) {}

    private final World world;
    private final Observer observer;
    private Map<Rivals, Long> rivalsSince = Map.of();

    LeaderWatch(World world, Observer observer) {
        this.world = world;
        this.observer = observer;
    }

    void look(List<SimulatedNode> nodes) {
        Map<GroupId, Map<String, Group>> leaders = new LinkedHashMap<>();
        nodes.forEach(node -> node.groupsByLoop()
                .forEach((loop, own) -> own.stream()
                        .filter(Group::isLeader)
                        .forEach(group -> leaders.computeIfAbsent(
                                        new GroupId(restoredClusterOf(node, loop), group.id()), _ -> new TreeMap<>())
                                .put(loop, group))));
        Map<Rivals, Long> found = new HashMap<>();
        leaders.forEach((id, groups) -> {
            if (groups.size() > 1) {
                var rivals = new Rivals(id, List.copyOf(groups.keySet()));
                long since = rivalsSince.getOrDefault(rivals, world.millis());
                found.put(rivals, since);
                long within = Math.min(RECENT_MILLIS, world.millis() - since - MARGIN_MILLIS);
                if (groups.values().stream()
                                .filter(group -> group.stalenessMillis() < within)
                                .count()
                        > 1) {
                    observer.fail(
                            "a promise was broken: group " + id.number() + " is led by each of " + rivals.nodes(),
                            null);
                }
            }
        });
        rivalsSince = found;
    }

    private static String restoredClusterOf(SimulatedNode node, String loop) {
        ClusterId id = node.cluster(LoopIds.indexOf(loop));
        return id != null && id.marks().size() == 1 ? id.toString() : "";
    }
}
