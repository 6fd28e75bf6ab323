package io.idgraph.cluster.home;

import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.shard.Commands.SetPolicy;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;

/** The bodies of calls to a tenant's home, each named after its {@code Method}. They follow its {@code Address}. */
public final class HomeMessages {
    private HomeMessages() {}

    public record ChangePolicy(long seed, boolean mayCreate, RequestId id, SetPolicy body) {
        public ChangePolicy {
            if (body.positionSeen() == SetPolicy.NO_POSITION) {
                throw new MalformedException("a change of policy has no position");
            }
        }

        public static ChangePolicy read(ByteReader in) {
            return new ChangePolicy(in.i64(), in.bool(), RequestId.read(in), SetPolicy.read(in));
        }

        public void writeTo(ByteWriter out) {
            out.i64(seed).bool(mayCreate).add(id::writeTo).add(body.under(Editions.COMMON)::writeTo);
        }
    }
}
