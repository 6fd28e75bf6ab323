package io.idgraph.control.placement;

/** What something costs the place that holds it: memory, work in events a second, and simply being one more. */
record Weight(double bytes, double work, double count) {
    static final Weight NONE = new Weight(0, 0, 0);

    Weight plus(Weight other) {
        return new Weight(bytes + other.bytes, work + other.work, count + other.count);
    }

    Weight withoutCount() {
        return new Weight(bytes, work, 0);
    }

    Weight minus(Weight other) {
        return new Weight(bytes - other.bytes, work - other.work, count - other.count);
    }
}
