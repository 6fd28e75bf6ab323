package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * How far one shard's replicas have been compared, and what came of it.
 *
 * @param nodes those that differed from the others, or gave no digest
 */
public record Comparison(int shard, State state, List<String> nodes) {
    public enum State {
        RUNNING,
        EQUAL,
        /** If two agreed, the third is being rebuilt from them. */
        DIFFERENT,
        /** A replica or the leader did not answer in time. */
        INCOMPLETE
    }

    public static Comparison read(ByteReader in) {
        return new Comparison(in.smallVarint(), in.constant(State.values()), in.list(ByteReader::string));
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(shard).constant(state).list(nodes, (node, to) -> to.string(node));
    }
}
