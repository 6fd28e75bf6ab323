package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A tenant's erasures whose values may still be in some replica's files. */
public final class Erasures {
    /** Those of one minute are purged together, so a week's take little room. */
    private static final long MILLIS_TOGETHER = 60_000;

    private record Erasure(long position, long receivedAt) {}

    private final List<Erasure> unpurged = new ArrayList<>(0);
    private long purgedTo;

    public void add(long position, long receivedAt) {
        // Gateways' clocks differ a little, and no erasure may fall due before one that it follows.
        long at = unpurged.isEmpty() ? receivedAt : Math.max(receivedAt, unpurged.getLast().receivedAt);
        if (!unpurged.isEmpty() && unpurged.getLast().receivedAt / MILLIS_TOGETHER == at / MILLIS_TOGETHER) {
            unpurged.removeLast();
        }
        unpurged.add(new Erasure(position, at));
    }

    public boolean isEmpty() {
        return unpurged.isEmpty();
    }

    /** The position of the last that has waited so long, or 0. */
    public long lastDue(int hours, long nowMillis) {
        long receivedBy = hours == 0 ? Long.MAX_VALUE : nowMillis - TimeUnit.HOURS.toMillis(hours);
        long due = 0;
        for (int i = 0; i < unpurged.size() && unpurged.get(i).receivedAt <= receivedBy; i++) {
            due = unpurged.get(i).position;
        }
        return due;
    }

    /** Every erasure up to this position has left the disks. */
    public long purgedTo() {
        return purgedTo;
    }

    public void purgedThrough(long position) {
        purgedTo = Math.max(purgedTo, position);
        unpurged.removeIf(erasure -> erasure.position <= position);
    }

    void writeTo(ByteWriter out) {
        out.varint(purgedTo)
                .list(unpurged, (erasure, to) -> to.varint(erasure.position).zigzag(erasure.receivedAt));
    }

    void restore(ByteReader in) {
        purgedTo = in.varint();
        unpurged.addAll(in.list(item -> new Erasure(item.varint(), item.zigzag())));
    }
}
