package io.idgraph.graph.state;

import io.idgraph.graph.profile.Marks;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** All times up to one, and a later span that a fast clock has used. Without such a span the three are equal. */
public record Times(long allUpTo, long spanStart, long last) {
    public static final Times NONE = upTo(Marks.NONE);

    public Times {
        if (spanStart <= allUpTo) {
            last = Math.max(allUpTo, last);
            allUpTo = last;
            spanStart = last;
        }
    }

    public static Times upTo(long ts) {
        return new Times(ts, ts, ts);
    }

    public Times and(Times other) {
        long covered = Math.max(allUpTo, other.allUpTo);
        long end = Math.max(last, other.last);
        return new Times(
                covered, Math.min(last > covered ? spanStart : end, other.last > covered ? other.spanStart : end), end);
    }

    public boolean include(long ts) {
        return ts <= allUpTo || (spanStart <= ts && ts <= last);
    }

    boolean haveGap() {
        return allUpTo < last;
    }

    static Times read(ByteReader in) {
        return new Times(in.zigzag(), in.zigzag(), in.zigzag());
    }

    ByteWriter writeTo(ByteWriter out) {
        return out.zigzag(allUpTo).zigzag(spanStart).zigzag(last);
    }
}
