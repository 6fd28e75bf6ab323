package io.idgraph.backup.replay;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.StandIns;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** The bodies of the calls to a stand-in's home, each named after its {@code Method}. */
final class ReplayMessages {
    private ReplayMessages() {}

    record ReplayRecords(int shard, TenantRef standIn, List<Integer> slices, List<HistoryRecord> records) {
        static ReplayRecords read(ByteReader in) {
            return new ReplayRecords(
                    in.smallVarint(),
                    TenantRef.read(in),
                    in.list(ByteReader::smallVarint),
                    in.list(HistoryRecord::read));
        }

        ByteWriter encode() {
            return new ByteWriter()
                    .varint(shard)
                    .add(standIn::writeTo)
                    .list(slices, (id, out) -> out.varint(id))
                    .list(records, HistoryRecord::writeTo);
        }
    }

    record ReplayRepairs(int shard, TenantRef standIn, long repairedBefore) {
        static ReplayRepairs read(ByteReader in) {
            return new ReplayRepairs(in.smallVarint(), TenantRef.read(in), in.varint());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).add(standIn::writeTo).varint(repairedBefore);
        }
    }

    record BarStandIn(int shard, TenantRef standIn, long keptThrough, Tombstones bars) {
        static BarStandIn read(ByteReader in) {
            return new BarStandIn(in.smallVarint(), TenantRef.read(in), in.varint(), Tombstones.read(in));
        }

        ByteWriter encode() {
            return new ByteWriter()
                    .varint(shard)
                    .add(standIn::writeTo)
                    .varint(keptThrough)
                    .add(bars::writeTo);
        }
    }

    /** @param witness the tenant whose identifiers are spared, if any. Since the second cluster level */
    record SweepStandIn(int shard, TenantRef standIn, Horizons horizons, int witness) {
        static SweepStandIn read(ByteReader in) {
            return new SweepStandIn(
                    in.smallVarint(),
                    TenantRef.read(in),
                    Horizons.read(in),
                    in.hasMore() ? in.smallVarint() : StandIns.NO_TENANT);
        }

        ByteWriter encode() {
            ByteWriter out =
                    new ByteWriter().varint(shard).add(standIn::writeTo).add(horizons::writeTo);
            return witness == StandIns.NO_TENANT ? out : out.varint(witness);
        }
    }

    /** Asks for the members of the identifier's profile. Since the second cluster level. */
    record ListStandInMembers(int shard, TenantRef standIn, Identifier identifier) {
        static ListStandInMembers read(ByteReader in) {
            return new ListStandInMembers(in.smallVarint(), TenantRef.read(in), Identifier.read(in));
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).add(standIn::writeTo).add(identifier::writeTo);
        }
    }

    /** It is refused unless the stand-in has reached that position. */
    record FinishStandIn(int shard, TenantRef standIn, long end) {
        static FinishStandIn read(ByteReader in) {
            return new FinishStandIn(in.smallVarint(), TenantRef.read(in), in.varint());
        }

        ByteWriter encode() {
            return new ByteWriter().varint(shard).add(standIn::writeTo).varint(end);
        }
    }
}
