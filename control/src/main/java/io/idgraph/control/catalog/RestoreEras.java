package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The eras that restores have taken the cluster and its tenants to. Since the second level. */
public final class RestoreEras {
    private final List<Long> cold = new ArrayList<>();
    private long highestClaimed;

    /** Oldest first. Copies of the disks take these along, so they tell which cluster stems from which. */
    public List<Long> cold() {
        return List.copyOf(cold);
    }

    public long highestClaimed() {
        return highestClaimed;
    }

    void addCold(long era) {
        cold.add(era);
    }

    void noteClaim(long era) {
        highestClaimed = Math.max(highestClaimed, era);
    }

    boolean isEmpty() {
        return cold.isEmpty() && highestClaimed == 0;
    }

    void restore(ByteReader in) {
        cold.addAll(in.list(ByteReader::varint));
        highestClaimed = in.varint();
    }

    void writeTo(ByteWriter out) {
        out.list(cold, (era, item) -> item.varint(era)).varint(highestClaimed);
    }
}
