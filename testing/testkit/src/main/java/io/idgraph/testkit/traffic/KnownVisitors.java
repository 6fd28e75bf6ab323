package io.idgraph.testkit.traffic;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The backfill before field traffic: each person's login, linked to a few cookies. */
public final class KnownVisitors implements Traffic {
    public static final int BROWSERS_EACH = 4;

    private static final int EVENTS_PER_BATCH = 500;

    private record Slice(Tenant tenant, int first, int end, int firstBrowser, int endBrowser) {}

    private final Population population;
    private final boolean isReal;
    private final List<Slice> slices = new ArrayList<>();

    public KnownVisitors(Population population, FieldTraffic.Mix mix) {
        this.population = population;
        isReal = mix == FieldTraffic.Mix.REAL;
        int browsersAtOnce = isReal ? 1 : BROWSERS_EACH;
        int people = EVENTS_PER_BATCH / browsersAtOnce;
        for (Tenant tenant : population.tenants()) {
            for (int first = 0; first < tenant.people(); first += people) {
                for (int browser = 0; browser < BROWSERS_EACH; browser += browsersAtOnce) {
                    slices.add(new Slice(
                            tenant,
                            first,
                            Math.min(tenant.people(), first + people),
                            browser,
                            browser + browsersAtOnce));
                }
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
            for (int browser = slice.firstBrowser(); browser < slice.endBrowser(); browser++) {
                Visitor visitor = Visitor.known(slice.tenant(), person, browser);
                lines.writeBytes(visitor.event(
                        Backfill.FIRST_TS, isReal ? RealVisits.stepOfBackfill(visitor) : Visit.Step.LOGIN));
            }
        }
        int events = (slice.end() - slice.first()) * (slice.endBrowser() - slice.firstBrowser());
        return new Batch(slice.tenant().name(), lines.toByteArray(), events, List.of());
    }

    @Override
    public Probe probe(long number) {
        Visitor visitor = any(population, new SplittableRandom(Scramble.mix(population.seed(), number)));
        return new Probe(visitor.tenant().name(), visitor.cookie());
    }
}
