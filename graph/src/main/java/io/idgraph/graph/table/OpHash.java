package io.idgraph.graph.table;

/** The 128 bits by which an event that is not a link is remembered. */
public record OpHash(long high, long low) {
    public long key() {
        return high >>> (Long.SIZE - Keys.BITS);
    }
}
