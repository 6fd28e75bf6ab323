package io.idgraph.control.catalog;

import io.idgraph.replication.Member;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * A Raft group: a shard, or the control group itself. Lists of nodes are kept sorted.
 *
 * @param open whether a leader has ever reported in; until then the group may never come to life, and gets no tenant
 * @param replicas the voters last reported
 * @param wanted where the replicas should be
 * @param generation {@linkplain io.idgraph.replication.Group#generation that} of the leader who reported them
 * @param seenAt the catalog's version when they were reported, which orders the reports that two histories have
 */
public record ShardEntry(
        int id,
        List<Member> founders,
        boolean open,
        List<String> replicas,
        List<String> wanted,
        long generation,
        long seenAt) {
    public static final int REPLICAS = 3;

    /** The control group's ID. Shards are the groups from 1 up. */
    public static final int CONTROL_GROUP = 0;

    public ShardEntry {
        replicas = replicas.stream().sorted().toList();
        wanted = wanted.stream().sorted().toList();
    }

    public static ShardEntry foundedBy(int id, List<Member> founders) {
        List<String> nodes = founders.stream().map(Member::node).toList();
        return new ShardEntry(id, founders, false, nodes, nodes, 0, 0);
    }

    /** The control group as these nodes found it. */
    public static ShardEntry founding(List<String> founders) {
        return foundedBy(
                CONTROL_GROUP,
                founders.stream()
                        .sorted()
                        .map(node -> new Member(node, Member.FOUNDER))
                        .toList());
    }

    static ShardEntry read(ByteReader in) {
        return read(in, true);
    }

    /** As stored up to release 0.3.0. */
    static ShardEntry readWithoutGeneration(ByteReader in) {
        return read(in, false);
    }

    private static ShardEntry read(ByteReader in, boolean hasGeneration) {
        return new ShardEntry(
                in.smallVarint(),
                in.list(item -> new Member(item.string(), item.i64())),
                in.bool(),
                Lists.readNodes(in),
                Lists.readNodes(in),
                hasGeneration ? in.varint() : 0,
                hasGeneration ? in.varint() : 0);
    }

    void writeTo(ByteWriter out) {
        out.varint(id)
                .list(founders, (founder, item) -> item.string(founder.node()).i64(founder.incarnation()))
                .bool(open);
        Lists.writeNodes(replicas, out);
        Lists.writeNodes(wanted, out);
        out.varint(generation).varint(seenAt);
    }

    ShardEntry with(Change.ReplicasSeen seen) {
        return new ShardEntry(id, founders, true, seen.nodes(), wanted, seen.generation(), seen.seenAt());
    }

    ShardEntry withWanted(List<String> nodes) {
        return new ShardEntry(id, founders, open, replicas, nodes, generation, seenAt);
    }

    public boolean isMoving() {
        return !replicas.equals(wanted);
    }

    /** Every node that has a replica or is getting one. */
    public List<String> nodes() {
        return isMoving()
                ? Stream.concat(replicas.stream(), wanted.stream()).distinct().toList()
                : replicas;
    }

    /** Whether the node has a replica and is to keep it. */
    public boolean staysOn(String node) {
        return replicas.contains(node) && wanted.contains(node);
    }
}
