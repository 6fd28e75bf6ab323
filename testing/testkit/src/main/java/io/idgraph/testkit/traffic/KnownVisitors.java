package io.idgraph.testkit.traffic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;

/** The backfill before field traffic: each person's login, linked to a few cookies. */
public final class KnownVisitors implements Traffic {
    public static final int BROWSERS_EACH = 4;

    private static final int EVENTS_PER_BATCH = 500;

    private record Slice(Tenant tenant, int first, int end, int firstBrowser, int endBrowser) {}

    private final Population population;
    private final Backfill.Order order;
    private final boolean isReal;
    private final List<Slice> slices = new ArrayList<>();

    public KnownVisitors(Population population, FieldTraffic.Mix mix) {
        this(population, mix, population.tenants(), _ -> 0, Backfill.Order.SCATTERED);
    }

    /**
     * For some of the tenants, which already have {@code sent} people each. By person, they grow in step and each one's
     * people come in order, so whatever has been sent is the backfill of a smaller population.
     */
    public KnownVisitors(
            Population population,
            FieldTraffic.Mix mix,
            List<Tenant> tenants,
            ToIntFunction<Tenant> sent,
            Backfill.Order order) {
        this.population = population;
        this.order = order;
        isReal = mix == FieldTraffic.Mix.REAL;
        int browsersAtOnce = isReal && order == Backfill.Order.SCATTERED ? 1 : BROWSERS_EACH;
        int people = EVENTS_PER_BATCH / browsersAtOnce;
        for (Tenant tenant : tenants) {
            for (int first = sent.applyAsInt(tenant); first < tenant.people(); first += people) {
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
        if (order == Backfill.Order.BY_PERSON) {
            slices.sort(Comparator.comparingDouble(
                    slice -> (double) slice.first() / slice.tenant().people()));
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
        Slice slice = slices.get(
                order == Backfill.Order.BY_PERSON ? (int) number : Scramble.shuffle((int) number, slices.size()));
        var lines = new Text(EVENTS_PER_BATCH * Visitor.EVENT_BYTES);
        for (int person = slice.first(); person < slice.end(); person++) {
            for (int browser = slice.firstBrowser(); browser < slice.endBrowser(); browser++) {
                Visitor visitor = Visitor.known(slice.tenant(), person, browser);
                visitor.spellEvent(
                        lines, Backfill.FIRST_TS, isReal ? RealVisits.stepOfBackfill(visitor) : Visit.Step.LOGIN);
            }
        }
        int events = (slice.end() - slice.first()) * (slice.endBrowser() - slice.firstBrowser());
        return new Batch(slice.tenant().name(), lines.toBytes(), events, List.of());
    }

    @Override
    public Probe probe(long number) {
        Visitor visitor = any(population, new SplittableRandom(Scramble.mix(population.seed(), number)));
        return new Probe(visitor.tenant().name(), visitor.cookie());
    }
}
