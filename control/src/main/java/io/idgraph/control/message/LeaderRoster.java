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

/**
 * Who leads each shard and which nodes are not up. It comes with the reply to a heartbeat whenever it has changed, so
 * no node has to ask for it.
 */
public final class LeaderRoster {
    public static final LeaderRoster NONE = of(Observations.NONE);

    private final byte[] bytes;
    private final int checksum;

    private LeaderRoster(byte[] bytes) {
        this.bytes = bytes;
        checksum = Checksum.of(bytes, 0, bytes.length);
    }

    public static LeaderRoster of(Observations seen) {
        var unwell = new TreeMap<>(seen.health());
        unwell.values().removeIf(Health.UP::equals);
        return new LeaderRoster(new ByteWriter()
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
    public LeaderRoster updatedBy(ByteReader in) {
        byte[] newer = in.optional(ByteReader::blob);
        return newer == null ? this : new LeaderRoster(newer);
    }

    public Observations observations(Catalog catalog) {
        var in = new ByteReader(bytes);
        Map<String, Health> health = new HashMap<>();
        if (in.bool()) {
            catalog.nodes().forEach(node -> health.put(node.id(), Health.UP));
        }
        in.list(node -> Map.entry(node.string(), node.constant(Health.values())))
                .forEach(node -> health.put(node.getKey(), node.getValue()));
        Map<Integer, Observations.Leadership> leaders = new HashMap<>();
        in.list(lead -> Map.entry(lead.smallVarint(), lead.string()))
                .forEach(lead -> leaders.put(lead.getKey(), new Observations.Leadership(lead.getValue(), false)));
        return Observations.ofNodes(health, leaders);
    }
}
