package io.idgraph.testkit.traffic;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Every visit of every person, once, so nothing is a repeat. People come in windows, and each window
 * is passed once for every kind of visit. Each person starts at a different kind, so their pieces appear
 * apart and really merge. Batches are therefore about, not exactly, the size asked for.
 */
public final class Backfill implements Traffic {
    static final long FIRST_TS = 1_400_000_000_000L;
    static final long SPAN_MILLIS = 90L * 24 * 3600 * 1000;

    /** The same events either way. */
    public enum Order {
        SCATTERED,

        /** Each person's visits come together, as in a sorted export, so no profile is touched by two batches. */
        BY_PERSON
    }

    /** How many windows are passed before any of them is passed again. */
    private static final int WINDOWS_PER_GROUP = 256;

    private final Population population;
    private final List<Tenant> tenants;
    private final int batchSize;
    private final int windowPeople;
    private final long[] windowsUpTo;
    private final int windows;
    private final Order order;

    public Backfill(Population population, int batchSize) {
        this(population, batchSize, Order.SCATTERED);
    }

    public Backfill(Population population, int batchSize, Order order) {
        this.order = order;
        this.population = population;
        this.tenants = population.tenants();
        this.batchSize = batchSize;
        this.windowPeople = (int) Math.round(batchSize * (Person.VISITS / Person.MEAN_VISITS));
        this.windowsUpTo = new long[tenants.size()];
        long total = 0;
        for (int i = 0; i < tenants.size(); i++) {
            total += Math.ceilDiv(tenants.get(i).people(), windowPeople);
            windowsUpTo[i] = total;
        }
        this.windows = Math.toIntExact(total);
    }

    @Override
    public long size() {
        return (long) windows * Person.VISITS;
    }

    @Override
    public Batch batch(long number) {
        int groupStart = (int) (number / Person.VISITS / WINDOWS_PER_GROUP * WINDOWS_PER_GROUP);
        int groupSize = Math.min(WINDOWS_PER_GROUP, windows - groupStart);
        int inGroup = (int) (number - (long) groupStart * Person.VISITS);
        int window = Scramble.shuffle(groupStart + inGroup % groupSize, windows);
        int tenantIndex = Population.indexOf(window, windowsUpTo);
        int first = (int) (window - (tenantIndex == 0 ? 0 : windowsUpTo[tenantIndex - 1])) * windowPeople;
        return pass(number, tenants.get(tenantIndex), first, inGroup / groupSize);
    }

    @Override
    public Probe probe(long number) {
        var random = new SplittableRandom(Scramble.mix(population.seed(), number));
        Tenant tenant = population.pick(random.nextLong());
        return new Probe(tenant.name(), tenant.identifier(random.nextInt(tenant.people()), Person.FIRST_COOKIE));
    }

    private Batch pass(long number, Tenant tenant, int first, int pass) {
        int end = Math.min(tenant.people(), first + windowPeople);
        var writer = new BatchWriter(tenant, batchSize);
        if (order == Order.SCATTERED) {
            for (int i = first; i < end; i++) {
                visit(writer, tenant.person(i), pass);
            }
        } else {
            for (int i = first + pass; i < end; i += Person.VISITS) {
                for (int turn = 0; turn < Person.VISITS; turn++) {
                    visit(writer, tenant.person(i), turn);
                }
            }
        }
        var random = new SplittableRandom(Scramble.mix(tenant.key(), number));
        return writer.finish(number, () -> tenant.identifier(random.nextInt(first, end), Person.FIRST_COOKIE));
    }

    private static void visit(BatchWriter writer, Person person, int turn) {
        int visit = (turn + Math.floorMod(person.traits(), Person.VISITS)) % Person.VISITS;
        int slots = person.slotsOf(visit);
        if (slots != 0) {
            long id = Scramble.mix(person.traits(), visit);
            writer.link(id, FIRST_TS + Math.floorMod(id, SPAN_MILLIS), person, slots, BatchWriter.NO_PASSING_COOKIE);
        }
    }
}
