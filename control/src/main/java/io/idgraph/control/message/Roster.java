package io.idgraph.control.message;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.placement.Health;
import io.idgraph.control.placement.Observations;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each shard and which nodes are not up. It comes with the reply to a heartbeat whenever it has changed, so
 * no node has to ask for it.
 */
public final class Roster {
    public static final Roster NONE = of(Observations.NONE);

    private final byte[] bytes;
    private final int checksum;

    private @Nullable Map<Integer, Observations.Leadership> leaders;

    private Roster(byte[] bytes) {
        this.bytes = bytes;
        checksum = Checksum.of(bytes, 0, bytes.length);
    }

    public static Roster of(Observations seen) {
        var unwell = new TreeMap<>(seen.health());
        unwell.values().removeIf(Health.UP::equals);
        return new Roster(new ByteWriter()
                .bool(!seen.health().isEmpty())
                .list(
                        unwell.entrySet(),
                        (node, out) -> out.string(node.getKey()).constant(node.getValue()))
                .list(
                        new TreeMap<>(seen.leaders()).entrySet(),
                        (lead, out) ->
                                out.varint(lead.getKey()).string(lead.getValue().node()))
                .toBytes());
    }

    public int checksum() {
        return checksum;
    }

    public ByteWriter writeUnlessKnown(int knownChecksum, ByteWriter out) {
        return out.optional(knownChecksum == checksum ? null : bytes, (content, item) -> item.blob(content));
    }

    /** This one, unless a newer was written. */
    public Roster updatedBy(ByteReader in) {
        byte[] newer = in.optional(ByteReader::blob);
        return newer == null ? this : new Roster(newer);
    }

    public @Nullable String leaderOf(int shard, Catalog catalog) {
        if (leaders == null) {
            leaders = observations(catalog).leaders();
        }
        Observations.Leadership lead = leaders.get(shard);
        return lead == null ? null : lead.node();
    }

    public Observations observations(Catalog catalog) {
        var in = new ByteReader(bytes);
        Map<String, Health> health = new HashMap<>();
        if (in.bool()) {
            catalog.nodes().forEach(node -> health.put(node.id(), Health.UP));
        }
        in.list(node -> Map.entry(node.string(), node.constant(Health.values())))
                .forEach(node -> health.put(node.getKey(), node.getValue()));
        Map<Integer, Observations.Leadership> leading = new HashMap<>();
        in.list(lead -> Map.entry(lead.smallVarint(), lead.string()))
                .forEach(lead -> leading.put(lead.getKey(), new Observations.Leadership(lead.getValue(), false)));
        return Observations.ofNodes(health, leading);
    }
}
