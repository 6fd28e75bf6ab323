package io.idgraph.cluster.deletion;

import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** The body of {@code STOP_HOME} and of {@code FREE_RECORDS}. */
public record StopHome(Address address, long seed) {
    public static StopHome read(ByteReader in) {
        return new StopHome(Address.read(in), in.i64());
    }

    public ByteWriter encode() {
        return new ByteWriter().add(address::writeTo).i64(seed);
    }

    public TenantRef tenant() {
        return new TenantRef(address.tenant(), seed);
    }
}
