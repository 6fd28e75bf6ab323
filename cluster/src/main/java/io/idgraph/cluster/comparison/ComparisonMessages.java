package io.idgraph.cluster.comparison;

import io.idgraph.cluster.api.Comparison;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The bodies of the calls that compare replicas, each named after its {@code Method}. */
final class ComparisonMessages {
    private ComparisonMessages() {}

    record CompareReplicas(int shard, long id) {
        static CompareReplicas read(ByteReader in) {
            return new CompareReplicas(in.smallVarint(), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).i64(id);
        }
    }

    record NoteDifference(long id, Comparison found) {
        static NoteDifference read(ByteReader in) {
            return new NoteDifference(in.i64(), Comparison.read(in));
        }

        ByteWriter encode() {
            return new ByteWriter().i64(id).add(found::writeTo);
        }
    }

    /** Also for {@code REBUILD_REPLICA}, which names the round in which the replica was the odd one. */
    record AskDigest(int shard, long round) {
        static AskDigest read(ByteReader in) {
            return new AskDigest(in.smallVarint(), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).i64(round);
        }
    }
}
