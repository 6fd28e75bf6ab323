package io.idgraph.cluster.control.message;

import io.idgraph.cluster.control.ClusterView;
import io.idgraph.cluster.control.ClusterView.Node;
import io.idgraph.cluster.control.ClusterView.Shard;
import io.idgraph.cluster.control.ClusterView.State;
import io.idgraph.cluster.control.catalog.Lists;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The encoding of a {@link ClusterView}. */
public final class Views {
    private Views() {}

    public static ClusterView read(ByteReader in) {
        return new ClusterView(
                in.list(node -> new Node(
                        node.string(), node.string(), node.string(), node.constant(State.values()), node.varint())),
                in.list(shard ->
                        new Shard(shard.smallVarint(), readLeader(shard), Lists.readNodes(shard), shard.varint())),
                readLeader(in),
                Lists.readNodes(in));
    }

    public static ByteWriter write(ClusterView view, ByteWriter out) {
        out.list(
                view.nodes(),
                (node, item) -> item.string(node.id())
                        .string(node.url())
                        .string(node.zone())
                        .constant(node.state())
                        .varint(node.bytes()));
        out.list(view.shards(), (shard, item) -> {
            writeLeader(shard.leader(), item.varint(shard.id()));
            Lists.writeNodes(shard.replicas(), item);
            item.varint(shard.bytes());
        });
        Lists.writeNodes(view.controlReplicas(), writeLeader(view.controlLeader(), out));
        return out;
    }

    private static @Nullable String readLeader(ByteReader in) {
        return in.bool() ? in.string() : null;
    }

    private static ByteWriter writeLeader(@Nullable String leader, ByteWriter out) {
        return leader == null ? out.bool(false) : out.bool(true).string(leader);
    }
}
