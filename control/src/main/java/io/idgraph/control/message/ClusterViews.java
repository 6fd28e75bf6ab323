package io.idgraph.control.message;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ClusterView.Node;
import io.idgraph.control.api.ClusterView.NodeProblem;
import io.idgraph.control.api.ClusterView.Shard;
import io.idgraph.control.api.ClusterView.State;
import io.idgraph.control.api.Levels;
import io.idgraph.control.catalog.Lists;
import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The encoding of a {@link ClusterView}. */
public final class ClusterViews {
    private ClusterViews() {}

    public static ClusterView read(ByteReader in) {
        return new ClusterView(
                in.list(node -> new Node(
                        node.string(),
                        node.string(),
                        node.string(),
                        node.smallVarint(),
                        node.constant(State.values()),
                        node.constant(State.values()),
                        node.varint(),
                        Levels.read(node))),
                in.list(shard -> new Shard(
                        shard.smallVarint(),
                        shard.optional(ByteReader::string),
                        Lists.readNodes(shard),
                        shard.varint())),
                in.optional(ByteReader::string),
                Lists.readNodes(in),
                in.list(item -> new NodeProblem(item.string(), Problem.read(item))));
    }

    public static ByteWriter write(ClusterView view, ByteWriter out) {
        out.list(
                view.nodes(),
                (node, item) -> item.string(node.id())
                        .string(node.url())
                        .string(node.zone())
                        .varint(node.cell())
                        .constant(node.state())
                        .constant(node.health())
                        .varint(node.bytes())
                        .add(node.levels()::writeTo));
        out.list(view.shards(), (shard, item) -> {
            item.varint(shard.id()).optionalString(shard.leader());
            item.strings(shard.replicas()).varint(shard.bytes());
        });
        return out.optionalString(view.controlLeader())
                .strings(view.controlReplicas())
                .list(view.problems(), (found, item) -> found.problem().writeTo(item.string(found.node())));
    }
}
