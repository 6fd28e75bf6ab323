package io.idgraph.replication.raft;

import io.microraft.RaftEndpoint;
import java.util.List;

/** A node, as MicroRaft names it. */
record Endpoint(String node) implements RaftEndpoint {
    @Override
    public Object getId() {
        return node;
    }

    static String nodeOf(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).node;
    }

    static List<RaftEndpoint> all(List<String> nodes) {
        return nodes.stream().<RaftEndpoint>map(Endpoint::new).toList();
    }
}
