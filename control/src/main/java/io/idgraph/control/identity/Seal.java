package io.idgraph.control.identity;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * A node's part in a restore. Until it has a plan, the node is sealed: it exchanges only the restore's own messages.
 *
 * @param source the cluster that is being restored
 * @param number drawn at the first start, so that no plan from another use of the token can name this disk
 * @param isStandIn whether the node came empty, and was not marked
 * @param gone the nodes that an operator has given up. It only grows
 * @param loops how many the node ran when it was copied. Any that it gained later have no copy to wait for
 */
public record Seal(RestoreMark mark, ClusterId source, long number, boolean isStandIn, List<String> gone, int loops) {
    static final long UNDRAWN = 0;

    static Seal read(ByteReader in) {
        return new Seal(
                RestoreMark.read(in),
                ClusterId.read(in),
                in.i64(),
                in.bool(),
                in.list(ByteReader::string),
                in.smallVarint());
    }

    public void writeTo(ByteWriter out) {
        out.add(mark::writeTo)
                .add(source::writeTo)
                .i64(number)
                .bool(isStandIn)
                .strings(gone)
                .varint(loops);
    }

    /** A directory that has lost its cluster's ID is taken on the operator's word. */
    boolean gathersWith(Seal other) {
        return mark.token().equals(other.mark.token())
                && (!source.isKnown() || !other.source.isKnown() || source.agreesWith(other.source));
    }

    /** @param era that of the last restore which this machine remembers */
    Seal begun(long drawn, int era) {
        return new Seal(mark.after(era), source, drawn, isStandIn, gone, loops);
    }

    Seal withGone(List<String> nodes) {
        return new Seal(
                mark,
                source,
                number,
                isStandIn,
                nodes.stream().distinct().sorted().toList(),
                loops);
    }

    Seal forStandIn(long drawn) {
        return new Seal(new RestoreMark(mark.token(), true, 0), source, drawn, true, List.of(), 0);
    }
}
