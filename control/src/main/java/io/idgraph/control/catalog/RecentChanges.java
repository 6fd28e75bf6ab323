package io.idgraph.control.catalog;

import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The catalog's newest changes, for copies that are a little behind. They are kept as they are sent. */
final class RecentChanges {
    static final int KEPT = 16_384;

    private static final int BLOCK_CHANGES = 256;

    private final List<Block> blocks = new ArrayList<>();

    private static final class Block {
        final long[] versionsBefore = new long[BLOCK_CHANGES];
        final int[] offsets = new int[BLOCK_CHANGES];
        final ByteWriter bytes = new ByteWriter();
        int count;

        int offsetOf(int place) {
            return place < count ? offsets[Math.max(0, place)] : bytes.size();
        }
    }

    void add(long versionBefore, Change change) {
        if (blocks.isEmpty() || blocks.getLast().count == BLOCK_CHANGES) {
            if (blocks.size() * BLOCK_CHANGES > KEPT) {
                blocks.removeFirst();
            }
            blocks.add(new Block());
        }
        Block block = blocks.getLast();
        block.versionsBefore[block.count] = versionBefore;
        block.offsets[block.count++] = block.bytes.size();
        change.writeTo(block.bytes);
    }

    void clear() {
        blocks.clear();
    }

    /** How many changes lead from one version to the present one, or -1 if those that are kept do not. */
    int countBetween(long known, long version) {
        if (known >= version) {
            return 0;
        }
        int later = 0;
        for (Block block : blocks.reversed()) {
            later += block.count;
            if (block.versionsBefore[0] <= known) {
                int place = Arrays.binarySearch(block.versionsBefore, 0, block.count, known);
                return place < 0 ? -1 : later - place;
            }
        }
        return -1;
    }

    /** Writes a list of the first of so many last changes. */
    ByteWriter write(int last, int first, ByteWriter out) {
        out.varint(first);
        int skipped = blocks.stream().mapToInt(block -> block.count).sum() - last;
        for (Block block : blocks) {
            int from = block.offsetOf(skipped);
            out.raw(block.bytes.array(), from, block.offsetOf(skipped + first) - from);
            skipped -= block.count;
        }
        return out;
    }
}
