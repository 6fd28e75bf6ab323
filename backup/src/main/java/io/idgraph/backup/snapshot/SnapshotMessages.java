package io.idgraph.backup.snapshot;

import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.placement.Placement;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The bodies of the calls that save and load snapshots, each named after its {@code Method}. */
final class SnapshotMessages {
    private SnapshotMessages() {}

    record PinSnapshot(Address address, long epoch, long position) {
        static PinSnapshot read(ByteReader in) {
            return new PinSnapshot(Address.read(in), in.varint(), in.varint());
        }

        ByteWriter encode() {
            return new ByteWriter().add(address::writeTo).varint(epoch).varint(position);
        }
    }

    /** @param isFenced never before {@code Feature.FENCED_UPLOADS}, nor for a lone snapshot */
    record UploadSnapshot(long pin, String url, SnapshotId snapshot, boolean isFenced) {
        static UploadSnapshot read(ByteReader in) {
            return new UploadSnapshot(in.i64(), in.string(), SnapshotId.read(in), in.hasMore() && in.bool());
        }

        ByteWriter encode() {
            ByteWriter out = new ByteWriter().i64(pin).string(url).add(snapshot::writeTo);
            return isFenced ? out.bool(true) : out;
        }
    }

    /** An object of an archive, and where it goes. */
    record ObjectLoad(int shard, TenantRef standIn, String url, SnapshotObject object) {
        static ObjectLoad read(ByteReader in) {
            return new ObjectLoad(in.smallVarint(), TenantRef.read(in), in.string(), SnapshotObject.read(in));
        }

        ByteWriter writeTo(ByteWriter out) {
            return out.varint(shard).add(standIn::writeTo).string(url).add(object::writeTo);
        }
    }

    record LoadRecords(ObjectLoad load, long epoch, long position, Placement placement) {
        static LoadRecords read(ByteReader in) {
            return new LoadRecords(ObjectLoad.read(in), in.varint(), in.varint(), Placement.read(in));
        }

        ByteWriter encode() {
            return new ByteWriter()
                    .add(load::writeTo)
                    .varint(epoch)
                    .varint(position)
                    .add(placement::writeTo);
        }
    }

    record LoadHome(ObjectLoad load, int firstChunk, boolean isLastObject, View view, byte[] continuity) {
        static LoadHome read(ByteReader in) {
            return new LoadHome(ObjectLoad.read(in), in.smallVarint(), in.bool(), View.read(in, null), in.blob());
        }

        ByteWriter encode() {
            return new ByteWriter()
                    .add(load::writeTo)
                    .varint(firstChunk)
                    .bool(isLastObject)
                    .add(out -> view.writeTo(out, View.NO_PLACEMENT_KNOWN))
                    .blob(continuity);
        }
    }
}
