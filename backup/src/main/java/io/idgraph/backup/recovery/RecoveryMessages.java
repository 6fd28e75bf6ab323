package io.idgraph.backup.recovery;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The bodies of the calls of a tenant's recovery, each named after its {@code Method}. */
final class RecoveryMessages {
    private RecoveryMessages() {}

    record Recover(String tenant, RecoveryRequest request) {
        static Recover read(ByteReader in) {
            return new Recover(in.string(), RecoveryRequest.read(in));
        }

        ByteWriter encode() {
            return new ByteWriter().string(tenant).add(request::writeTo);
        }
    }

    /** The target is the stand-in's home. */
    record CopyRecords(Address home, int target, TenantRef standIn) {
        static CopyRecords read(ByteReader in) {
            return new CopyRecords(Address.read(in), in.smallVarint(), TenantRef.read(in));
        }

        ByteWriter encode() {
            return new ByteWriter().add(home::writeTo).varint(target).add(standIn::writeTo);
        }
    }

    record CopySlice(Address slice, TenantRef standIn, boolean isNeeded) {
        static CopySlice read(ByteReader in) {
            return new CopySlice(Address.read(in), TenantRef.read(in), in.bool());
        }

        ByteWriter encode() {
            return new ByteWriter().add(slice::writeTo).add(standIn::writeTo).bool(isNeeded);
        }
    }
}
