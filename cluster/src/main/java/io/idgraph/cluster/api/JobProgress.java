package io.idgraph.cluster.api;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * How far a long piece of work on many tenants has got.
 *
 * @param finished how many of the tenants it has dealt with, well or not
 * @param results by tenant, once it is done
 * @param failures the first few
 */
public record JobProgress(boolean done, int tenants, int finished, List<Result> results, List<String> failures) {
    /** The position to which a tenant can be restored. */
    public record Result(String tenant, long position) {}

    public static JobProgress read(ByteReader in) {
        return new JobProgress(
                in.bool(),
                in.smallVarint(),
                in.smallVarint(),
                in.list(item -> new Result(item.string(), item.varint())),
                in.list(ByteReader::string));
    }

    public ByteWriter writeTo(ByteWriter out) {
        out.bool(done).varint(tenants).varint(finished);
        out.list(results, (result, item) -> item.string(result.tenant()).varint(result.position()));
        return out.strings(failures);
    }
}
