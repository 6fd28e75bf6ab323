package io.idgraph.cluster.write.request;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Iterator;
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

    /** Gives each part its outcomes, which come in order and in pieces. */
    public static List<Outcomes> share(List<RequestPart> parts, List<Outcomes> pieces) {
        List<Outcomes> shares = new ArrayList<>(parts.size());
        Iterator<Outcomes> rest = pieces.iterator();
        Outcomes piece = Outcomes.NONE;
        Outcomes.Cutter cutter = null;
        int uncut = 0;
        for (RequestPart part : parts) {
            List<Outcomes> share = new ArrayList<>(1);
            for (int wanted = part.count; wanted > 0; ) {
                if (uncut == 0) {
                    piece = rest.next();
                    uncut = piece.count();
                    cutter = uncut > wanted ? new Outcomes.Cutter(piece) : null;
                }
                int count = Math.min(wanted, uncut);
                share.add(cutter == null ? piece : cutter.next(count));
                wanted -= count;
                uncut -= count;
            }
            shares.add(Outcomes.concat(share));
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
