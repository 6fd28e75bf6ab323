package io.idgraph.control.placement;

import java.util.Collection;

/**
 * A place that holds weights, and the one measure of balance behind every move.
 *
 * <p>A bin's strain is the sum of the squares of its bytes, work and count, each relative to its fair share. A move is
 * made only if it lowers the total strain by a margin. So moves cannot form a cycle, and small changes in load cannot
 * undo one.
 */
final class Bin {
    private static final double MARGIN = 0.5;

    /** The shares of a bin's load that may be passing, and so are no reason to move anything out of it. */
    private static final double BYTES_DOUBT = 0.05;

    private static final double WORK_DOUBT = 0.15;

    /** Count matters least: it settles ties, and keeps empty shards spread for when they fill. */
    private static final double COUNT_IMPORTANCE = 0.25;

    private final Weight capacity;
    private Weight load = Weight.NONE;
    private Weight price = Weight.NONE;

    /** Only the ratios between the capacities of bins matter. */
    Bin(Weight capacity) {
        this.capacity = capacity;
    }

    /** Sets fair shares from the present loads. Averages below the floor are too small to be worth evening out. */
    static void share(Collection<Bin> bins, Weight floor) {
        Weight load = bins.stream().map(Bin::load).reduce(Weight.NONE, Weight::plus);
        Weight room = bins.stream().map(bin -> bin.capacity).reduce(Weight.NONE, Weight::plus);
        int count = bins.size();
        for (Bin bin : bins) {
            bin.price = new Weight(
                    price(load.bytes() / count, floor.bytes(), bin.capacity.bytes() * count / room.bytes()),
                    price(load.work() / count, floor.work(), bin.capacity.work() * count / room.work()),
                    price(load.count() / count, floor.count(), bin.capacity.count() * count / room.count())
                            * COUNT_IMPORTANCE);
        }
    }

    Weight load() {
        return load;
    }

    void add(Weight weight) {
        load = load.plus(weight);
    }

    void remove(Weight weight) {
        load = load.minus(weight);
    }

    double strain() {
        return strainOf(load);
    }

    /** The strain if this weight were all that the bin held. */
    double strainOf(Weight weight) {
        return product(weight, weight);
    }

    /** The strain that taking this weight would add. */
    double costOf(Weight weight) {
        return 2 * product(load, weight) + product(weight, weight);
    }

    /** The most that another bin may charge for this weight if moving it there is to be worthwhile. */
    double offerFor(Weight weight) {
        var surely = new Weight(load.bytes() * (1 - BYTES_DOUBT), load.work() * (1 - WORK_DOUBT), load.count());
        return 2 * product(surely, weight) - (1 + MARGIN) * product(weight, weight);
    }

    private double product(Weight one, Weight other) {
        return price.bytes() * one.bytes() * other.bytes()
                + price.work() * one.work() * other.work()
                + price.count() * one.count() * other.count();
    }

    private static double price(double average, double floor, double relativeCapacity) {
        double unit = Math.max(average, floor);
        return 1 / (unit * unit * relativeCapacity);
    }
}
