package io.idgraph.cluster.request;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some consecutive events of a request. A change of policy counts as one event.
 *
 * @param id null for the system's own repairs, which are never sent twice
 */
public record RequestPart(@Nullable RequestId id, int firstEvent, int count) {
    public static RequestPart read(ByteReader in) {
        return new RequestPart(in.optional(RequestId::read), in.smallVarint(), in.smallVarint());
    }

    /** Gives each part its outcomes, which come in order and in pieces that never span two parts. */
    public static List<Outcomes> share(List<RequestPart> parts, List<Outcomes> pieces) {
        List<Outcomes> shares = new ArrayList<>(parts.size());
        int next = 0;
        for (RequestPart part : parts) {
            int first = next;
            for (int events = 0; events < part.count; next++) {
                events += pieces.get(next).count();
            }
            shares.add(Outcomes.concat(pieces.subList(first, next)));
        }
        return shares;
    }

    public void writeTo(ByteWriter out) {
        out.optional(id, RequestId::writeTo).varint(firstEvent).varint(count);
    }

    public RequestPart slice(int from, int to) {
        return new RequestPart(id, firstEvent + from, to - from);
    }
}
