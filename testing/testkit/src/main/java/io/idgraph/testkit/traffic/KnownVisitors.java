package io.idgraph.testkit.traffic;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The backfill before field traffic: each person's login, linked to a few cookies. */
public final class KnownVisitors implements Traffic {
    public static final int BROWSERS_EACH = 4;

    private static final int PEOPLE_PER_BATCH = 125;

    private record Slice(Tenant tenant, int first, int end) {}

    private final Population population;
    private final List<Slice> slices = new ArrayList<>();

    public KnownVisitors(Population population) {
        this.population = population;
        for (Tenant tenant : population.tenants()) {
            for (int first = 0; first < tenant.people(); first += PEOPLE_PER_BATCH) {
                slices.add(new Slice(tenant, first, Math.min(tenant.people(), first + PEOPLE_PER_BATCH)));
            }
        }
    }

    /** Any browser of the backfill. A tenant's share is that of its people. */
    static Visitor any(Population population, SplittableRandom random) {
        Tenant tenant = population.pick(random.nextLong());
        return Visitor.known(tenant, random.nextInt(tenant.people()), random.nextInt(BROWSERS_EACH));
    }

    @Override
    public long size() {
        return slices.size();
    }

    @Override
    public Batch batch(long number) {
        Slice slice = slices.get(Scramble.shuffle((int) number, slices.size()));
        var lines = new ByteArrayOutputStream();
        for (int person = slice.first(); person < slice.end(); person++) {
            for (int browser = 0; browser < BROWSERS_EACH; browser++) {
                lines.writeBytes(
                        Visitor.known(slice.tenant(), person, browser).event(Backfill.FIRST_TS, Visit.Step.LOGIN));
            }
        }
        int events = (slice.end() - slice.first()) * BROWSERS_EACH;
        return new Batch(slice.tenant().name(), lines.toByteArray(), events, List.of());
    }

    @Override
    public Probe probe(long number) {
        Visitor visitor = any(population, new SplittableRandom(Scramble.mix(population.seed(), number)));
        return new Probe(visitor.tenant().name(), visitor.cookie());
    }
}
