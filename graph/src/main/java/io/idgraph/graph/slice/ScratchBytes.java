package io.idgraph.graph.slice;

import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Items that an epoch writes end to end. No item spans two parts, and all but the first few parts lie outside the heap. */
final class ScratchBytes {
    private final int partBytes;
    private final List<byte[]> onHeap = new ArrayList<>(0);
    private final ByteWriter last = new ByteWriter();
    private @Nullable Stash stashed;

    ScratchBytes(int partBytes) {
        this.partBytes = partBytes;
    }

    /** The last part, to which the next item is to be added. */
    ByteWriter forNextItem() {
        if (last.size() < partBytes) {
            return last;
        }
        if (onHeap.size() < Stash.PARTS_ON_HEAP) {
            onHeap.add(last.toBytes());
            last.resize(0);
        } else {
            stashed = stashed == null ? new Stash() : stashed;
            stashed.take(last);
        }
        return last;
    }

    boolean outgrewHeap() {
        return stashed != null;
    }

    int lastPart() {
        return onHeap.size() + (stashed == null ? 0 : stashed.count());
    }

    /** Valid until the next item. */
    ByteReader read(int part) {
        if (part < onHeap.size()) {
            return new ByteReader(onHeap.get(part));
        }
        return stashed != null && part < lastPart() ? new ByteReader(stashed.get(part - onHeap.size())) : last.reader();
    }

    /** Valid until the next item. */
    ByteReader read(int part, int offset, int length) {
        if (part < onHeap.size()) {
            return new ByteReader(onHeap.get(part), offset, length);
        }
        return stashed != null && part < lastPart()
                ? new ByteReader(stashed.get(part - onHeap.size(), offset, length))
                : new ByteReader(last.array(), offset, length);
    }

    void close() {
        if (stashed != null) {
            stashed.release();
        }
    }
}
