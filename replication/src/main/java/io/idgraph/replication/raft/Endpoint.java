package io.idgraph.replication.raft;

import io.idgraph.replication.model.Membership;
import io.microraft.RaftEndpoint;
import java.util.List;
import java.util.stream.Stream;

/** A node, as MicroRaft names it. */
record Endpoint(String node) implements RaftEndpoint {
    /**
     * MicroRaft commits with two of four voters, which can lose writes. So it is told of a fifth that never answers,
     * and needs three for everything. No node can have this ID.
     */
    static final Endpoint PHANTOM = new Endpoint("(phantom)");

    @Override
    public Object getId() {
        return node;
    }

    static String nodeOf(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).node;
    }

    static List<RaftEndpoint> membersOf(Membership members) {
        return all(members.nodes(), members);
    }

    static List<RaftEndpoint> votersOf(Membership members) {
        return all(members.voters(), members);
    }

    private static List<RaftEndpoint> all(List<String> nodes, Membership members) {
        Stream<Endpoint> phantom = members.voters().size() == 4 ? Stream.of(PHANTOM) : Stream.empty();
        return Stream.<RaftEndpoint>concat(nodes.stream().map(Endpoint::new), phantom)
                .toList();
    }
}
