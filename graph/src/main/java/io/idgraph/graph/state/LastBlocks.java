package io.idgraph.graph.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The positions at which an identifier's last two blocks began.
 *
 * @param earlier 0 if it had none, and the last one's if that is not known
 * @param last {@link Blocklist#NO_BLOCK} if it is not listed
 */
public record LastBlocks(long earlier, long last) {
    public static LastBlocks read(ByteReader in) {
        return new LastBlocks(in.varint(), in.zigzag());
    }

    public void writeTo(ByteWriter out) {
        out.varint(earlier).zigzag(last);
    }

    public boolean lastIsFirstAfter(long position) {
        return earlier < position && position < last;
    }

    /**
     * Whether the last block stands in for the one at this position, which a pair names but neither of its ends had.
     * A salvaged home has lost that block. Had it never come, the next one of either end would have cut the pair.
     */
    public boolean standsInFor(long block, LastBlocks otherEnd) {
        return lastIsFirstAfter(block)
                && (otherEnd.last < block || (otherEnd.lastIsFirstAfter(block) && otherEnd.last >= last));
    }
}
