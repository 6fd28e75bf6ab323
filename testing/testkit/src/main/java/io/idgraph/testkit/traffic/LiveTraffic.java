package io.idgraph.testkit.traffic;

import java.util.SplittableRandom;

/**
 * What follows a {@link Backfill}. Of 1,000 events, 100 bring a new cookie, 20 are redelivered, 20 are
 * late and one is an unlink. The rest repeat a known link with a newer time, mostly for a few busy people.
 */
public final class LiveTraffic implements Traffic {
    public static final int ROUNDS = 50;

    private static final long EVENTS_PER_ROUND = 6_000_000_000L;
    private static final long FIRST_TS = Backfill.FIRST_TS + Backfill.SPAN_MILLIS;
    private static final int LATENESS_MILLIS_MAX = 3_600_000;
    private static final int REDELIVERY_BATCHES_BACK_MAX = 64;

    private final Population population;
    private final int batchSize;
    private final long firstSerial;
    private final double hotKeyShare;

    /**
     * Traffic of one round, from 0. A later round has later times and other new cookies, so it is new to a
     * cluster that has seen an earlier one. {@code hotKeyShare} of each tenant's events go to one link.
     */
    public LiveTraffic(Population population, int batchSize, int round, double hotKeyShare) {
        if (round < 0 || round >= ROUNDS) {
            throw new IllegalArgumentException("the round must be below " + ROUNDS);
        }
        this.population = population;
        this.batchSize = batchSize;
        this.firstSerial = round * EVENTS_PER_ROUND;
        this.hotKeyShare = hotKeyShare;
    }

    @Override
    public long size() {
        return EVENTS_PER_ROUND / batchSize;
    }

    @Override
    public Batch batch(long number) {
        Tenant tenant = tenantOf(number);
        var shoppers = new Shoppers(tenant);
        var writer = new BatchWriter(tenant, batchSize);
        long earlier = earlierBatchOf(tenant, number);
        for (int i = 0; i < batchSize; i++) {
            long serial = serial(number, i);
            write(writer, shoppers, isRedelivery(serial) ? serial(earlier, i) : serial);
        }
        var random = new SplittableRandom(Scramble.mix(~tenant.key(), serial(number, 0)));
        return writer.finish(number, () -> shoppers.busyIdentifier(random));
    }

    @Override
    public Probe probe(long number) {
        var random = new SplittableRandom(Scramble.mix(population.seed(), number));
        Tenant tenant = population.pick(random.nextLong());
        return new Probe(tenant.name(), new Shoppers(tenant).busyIdentifier(random));
    }

    private void write(BatchWriter writer, Shoppers shoppers, long serial) {
        long id = Scramble.mix(shoppers.tenant.key(), serial);
        var random = new SplittableRandom(id);
        long ts = FIRST_TS + serial;
        int dice = random.nextInt(1000);
        Person anyone = shoppers.anyone(random);
        if (random.nextDouble() < hotKeyShare) {
            Person person = shoppers.tenant.person(0);
            writer.link(id, ts, person, person.name() | Person.bit(Person.FIRST_COOKIE), BatchWriter.NO_PASSING_COOKIE);
        } else if (dice < 100) {
            int slots = random.nextInt(10) < 3 ? 0 : anyone.name();
            writer.link(id, ts, anyone, slots, random.nextInt(Person.SLOTS, Integer.MAX_VALUE));
        } else if (dice == 100 && isPlain(anyone)) {
            writer.unlink(id, ts, anyone, anyone.name() | Person.bit(Person.FIRST_COOKIE));
        } else {
            Person person = shoppers.busy(random);
            long lateness = dice < 120 ? random.nextInt(LATENESS_MILLIS_MAX) : 0;
            writer.link(id, ts - lateness, person, anyVisit(person, random), BatchWriter.NO_PASSING_COOKIE);
        }
    }

    /** With no held pair nearby, a split sets off no repair, and the log holds only what clients sent. */
    private static boolean isPlain(Person person) {
        return !person.isGuest() && !person.sharesTablet();
    }

    private static int anyVisit(Person person, SplittableRandom random) {
        int slots = 0;
        while (slots == 0) {
            slots = person.slotsOf(random.nextInt(Person.VISITS));
        }
        return slots;
    }

    private boolean isRedelivery(long serial) {
        return Math.floorMod(Scramble.mix(population.seed(), ~serial), 50) == 0;
    }

    /** The tenant's previous batch, or this one if it has had none lately. */
    private long earlierBatchOf(Tenant tenant, long number) {
        for (long earlier = number - 1; earlier >= Math.max(0, number - REDELIVERY_BATCHES_BACK_MAX); earlier--) {
            if (tenantOf(earlier).equals(tenant)) {
                return earlier;
            }
        }
        return number;
    }

    private Tenant tenantOf(long number) {
        return population.pick(Scramble.mix(~population.seed(), serial(number, 0)));
    }

    private long serial(long number, int index) {
        return firstSerial + number * batchSize + index;
    }

    /** Draws people of one tenant. */
    private static final class Shoppers {
        final Tenant tenant;
        private final double fifthRootOfSize;

        Shoppers(Tenant tenant) {
            this.tenant = tenant;
            this.fifthRootOfSize = StrictMath.pow(tenant.people() + 1, 0.2);
        }

        Person anyone(SplittableRandom random) {
            return tenant.person(random.nextInt(tenant.people()));
        }

        /** Zipf with exponent 0.8, whose cumulative weight grows as the fifth root of the rank. */
        Person busy(SplittableRandom random) {
            double root = 1 + (fifthRootOfSize - 1) * random.nextDouble();
            int rank = (int) (root * root * root * root * root) - 1;
            return tenant.person(Scramble.shuffle(rank, tenant.people()));
        }

        String busyIdentifier(SplittableRandom random) {
            Person person = busy(random);
            int slots = anyVisit(person, random);
            int slot = random.nextBoolean() ? Integer.lowestOneBit(slots) : Integer.highestOneBit(slots);
            return tenant.identifier(person.number(), Integer.numberOfTrailingZeros(slot));
        }
    }
}
