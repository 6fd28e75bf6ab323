package io.idgraph.simulator.run;

import io.idgraph.replication.Group;
import io.idgraph.simulated.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fails a run in which a group has two leaders. A deposed one may still believe that it leads, but cannot prove it. */
final class LeaderWatch {
    /** More than clocks drift apart while two leaders overlap. */
    private static final long MARGIN_MILLIS = 250;

    /** Only a round that began within this time counts, so that drift cannot add up. */
    private static final long RECENT_MILLIS = 1_000;

    private record Rivals(int group, List<String> nodes) {}

    private final World world;
    private final Observer observer;
    private Map<Rivals, Long> rivalsSince = Map.of();
    private long excusedUntilMillis;

    LeaderWatch(World world, Observer observer) {
        this.world = world;
        this.observer = observer;
    }

    void excuseFor(long millis) {
        excusedUntilMillis = world.millis() + millis;
    }

    void look(List<SimulatedNode> nodes) {
        Map<Integer, Map<String, Group>> leaders = new TreeMap<>();
        nodes.forEach(node -> node.groups().stream()
                .filter(Group::isLeader)
                .forEach(group -> leaders.computeIfAbsent(group.id(), _ -> new TreeMap<>())
                        .put(node.name(), group)));
        Map<Rivals, Long> found = new HashMap<>();
        leaders.forEach((id, groups) -> {
            if (groups.size() > 1 && world.millis() >= excusedUntilMillis) {
                var rivals = new Rivals(id, List.copyOf(groups.keySet()));
                long since = rivalsSince.getOrDefault(rivals, world.millis());
                found.put(rivals, since);
                long within = Math.min(RECENT_MILLIS, world.millis() - since - MARGIN_MILLIS);
                if (groups.values().stream()
                                .filter(group -> group.stalenessMillis() < within)
                                .count()
                        > 1) {
                    observer.fail("a promise was broken: group " + id + " is led by each of " + rivals.nodes(), null);
                }
            }
        });
        rivalsSince = found;
    }
}
