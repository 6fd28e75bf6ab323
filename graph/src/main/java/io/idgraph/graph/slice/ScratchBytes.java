package io.idgraph.graph.slice;

import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Items that an epoch writes end to end. They leave the heap in parts once there are many, and no item spans two. */
final class ScratchBytes {
    private final int partBytes;
    private final ByteWriter last = new ByteWriter();
    private @Nullable Stash earlier;

    ScratchBytes(int partBytes) {
        this.partBytes = partBytes;
    }

    /** The last part, to which the next item is to be added. */
    ByteWriter forNextItem() {
        if (last.size() >= (long) partBytes * (earlier == null ? Stash.PARTS_ON_HEAP : 1)) {
            if (earlier == null) {
                earlier = new Stash();
            }

            earlier.take(last);
        }
        return last;
    }

    int lastPart() {
        return earlier == null ? 0 : earlier.count();
    }

    /** Valid until the next item. */
    ByteReader read(int part) {
        return earlier != null && part < earlier.count() ? new ByteReader(earlier.get(part)) : last.reader();
    }

    /** Valid until the next item. */
    ByteReader read(int part, int offset, int length) {
        return earlier != null && part < earlier.count()
                ? new ByteReader(earlier.get(part, offset, length))
                : new ByteReader(last.array(), offset, length);
    }

    void close() {
        if (earlier != null) {
            earlier.release();
        }
    }
}
