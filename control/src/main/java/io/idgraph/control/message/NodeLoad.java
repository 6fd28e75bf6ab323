package io.idgraph.control.message;

import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.catalog.Lists;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a node has measured since it last said.
 *
 * @param shards those that it leads
 * @param busyPercent how much its loop used of the CPU that it could have had
 * @param starved whether its machine kept its loop waiting for a core
 * @param starvedSeconds for how long it has lately, or 0 if the heartbeat does not say
 * @param lookupsPerSecond what came in through it, for its busiest tenants
 */
public record NodeLoad(
        List<ShardLoad> shards,
        NodeMemory memory,
        int busyPercent,
        boolean starved,
        int starvedSeconds,
        Map<Integer, Integer> lookupsPerSecond) {
    static NodeLoad read(ByteReader in) {
        List<ShardLoad> shards = in.list(load -> new ShardLoad(
                load.smallVarint(), load.varint(), load.list(NodeLoad::readTenant), Footprint.read(load)));
        Map<Integer, Integer> lookups = new TreeMap<>();
        in.list(item -> lookups.put(item.smallVarint(), item.smallVarint()));
        return new NodeLoad(shards, NodeMemory.read(in), in.smallVarint(), in.bool(), 0, lookups);
    }

    void writeTo(ByteWriter out) {
        out.list(
                shards,
                (load, item) -> item.varint(load.shard())
                        .varint(load.bytes())
                        .list(load.tenants(), NodeLoad::writeTenant)
                        .add(load.unlisted()::writeTo));
        out.list(
                lookupsPerSecond.entrySet(),
                (tenant, item) -> item.varint(tenant.getKey()).varint(tenant.getValue()));
        out.add(memory::writeTo).varint(busyPercent).bool(starved);
    }

    /** These end a heartbeat, but for {@link #starvedSeconds} from level 3. */
    public void writeIdentifiers(ByteWriter out) {
        shards.forEach(shard -> shard.tenants().forEach(tenant -> out.varint(tenant.identifiers())));
    }

    public NodeLoad withEndFrom(ByteReader in) {
        List<ShardLoad> counted = new ArrayList<>();
        for (ShardLoad shard : shards) {
            List<TenantLoad> tenants = new ArrayList<>();
            shard.tenants().forEach(tenant -> tenants.add(tenant.withIdentifiers(in.varint())));
            counted.add(new ShardLoad(shard.shard(), shard.bytes(), tenants, shard.unlisted()));
        }
        int seconds = in.hasMore() ? in.smallVarint() : 0;
        return new NodeLoad(counted, memory, busyPercent, starved, seconds, lookupsPerSecond);
    }

    private static TenantLoad readTenant(ByteReader in) {
        return new TenantLoad(
                in.smallVarint(),
                Footprint.read(in),
                in.varint(),
                (int) in.zigzag(),
                in.varint(),
                Lists.readShards(in),
                0);
    }

    private static void writeTenant(TenantLoad load, ByteWriter out) {
        out.varint(load.tenant())
                .add(load.size()::writeTo)
                .varint(load.homeBytes())
                .zigzag(load.homeMoves())
                .varint(load.events());
        Lists.writeShards(load.slices(), out);
    }
}
