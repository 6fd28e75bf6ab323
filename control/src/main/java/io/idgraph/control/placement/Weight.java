package io.idgraph.control.placement;

import io.idgraph.control.api.Footprint;

/**
 * What something costs the place that holds it: memory, heap, work in events a second, and simply being one more.
 *
 * @param bytes counts the heap twice, as a node does when it admits writes, since the collector needs as much again
 */
record Weight(double bytes, double heap, double work, double count) {
    static final Weight NONE = new Weight(0, 0, 0);

    /** With nothing on the heap. */
    Weight(double bytes, double work, double count) {
        this(bytes, 0, work, count);
    }

    static Weight of(Footprint size) {
        return new Weight((double) size.bytes() + size.heapBytes(), (double) size.heapBytes(), 0, 0);
    }

    Weight plus(Weight other) {
        return new Weight(bytes + other.bytes, heap + other.heap, work + other.work, count + other.count);
    }

    Weight minus(Weight other) {
        return plus(other.times(-1));
    }

    Weight times(double factor) {
        return new Weight(bytes * factor, heap * factor, work * factor, count * factor);
    }

    Weight withoutCount() {
        return new Weight(bytes, heap, work, 0);
    }

    /** This one, with at least the other's memory. */
    Weight atLeast(Weight other) {
        return new Weight(Math.max(bytes, other.bytes), Math.max(heap, other.heap), work, count);
    }

    /** The memory by which it exceeds the other. */
    Weight beyond(Weight other) {
        return NONE.atLeast(minus(other));
    }

    /** Less than a byte is an error of rounding. */
    boolean takesMemory() {
        return bytes >= 1 || heap >= 1;
    }
}
