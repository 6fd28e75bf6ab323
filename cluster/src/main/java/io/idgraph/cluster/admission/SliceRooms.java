package io.idgraph.cluster.admission;

import io.idgraph.cluster.flow.Debt;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.rpc.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What a spread tenant's home knows of its room on the shards that have said that it is low. */
public final class SliceRooms {
    private final Capacity capacity;
    private final int tenant;
    private final Map<Integer, ShardRoom> low = new TreeMap<>();
    private final Set<Integer> asked = new HashSet<>();

    public SliceRooms(Capacity capacity, int tenant) {
        this.capacity = capacity;
        this.tenant = tenant;
    }

    public void noteLow(List<Integer> shards) {
        for (int shard : shards) {
            low.putIfAbsent(shard, ShardRoom.AMPLE);
            ask(shard);
        }
    }

    /** Nothing is delivered to a full shard, so it has to be asked whether it still is. */
    public void recheck() {
        List.copyOf(low.keySet()).forEach(this::ask);
    }

    /** The least room on any of the tenant's shards. */
    public Headroom least(HomeReplica home) {
        Headroom least = Headroom.AMPLE;
        if (!low.isEmpty()) {
            for (int shard : home.view().placement().shards()) {
                least = least.least(low.getOrDefault(shard, ShardRoom.AMPLE).room());
            }
        }
        return least;
    }

    /** The deepest debt of any of the tenant's shards. */
    public Debt debt(HomeReplica home) {
        Debt deepest = Debt.NONE;
        if (!low.isEmpty()) {
            for (int shard : home.view().placement().shards()) {
                deepest =
                        deepest.orMore(low.getOrDefault(shard, ShardRoom.AMPLE).debt());
            }
        }
        return deepest;
    }

    private void ask(int shard) {
        if (asked.add(shard)) {
            Futures.whenDone(capacity.ask(shard, tenant), (room, unanswered) -> {
                asked.remove(shard);
                if (unanswered == null) {
                    low.compute(shard, (_, _) -> room.equals(ShardRoom.AMPLE) ? null : room);
                }
            });
        }
    }
}
