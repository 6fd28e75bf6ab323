package io.idgraph.testkit.traffic;

import java.util.SplittableRandom;

/** New cookies without end, each linked so that all of them would make one component. */
public final class Flood implements Traffic {
    private static final int BATCH_SIZE = 1000;
    /** A passing cookie, so that it is nobody's lasting identifier. */
    private static final int SLOT = Person.SLOTS;

    private final Tenant tenant;
    private final int identifiers;
    private final Anchor anchor;

    private interface Anchor {
        String of(int cookie, SplittableRandom random);
    }

    private Flood(Tenant tenant, int identifiers, Anchor anchor) {
        this.tenant = tenant;
        this.identifiers = identifiers;
        this.anchor = anchor;
    }

    public static Flood atHub(Tenant tenant, int identifiers, String hub) {
        return new Flood(tenant, identifiers, (_, _) -> hub);
    }

    /** Each cookie is linked to a random earlier one. None gets more than a few dozen partners. */
    public static Flood withoutHub(Tenant tenant, int identifiers) {
        return new Flood(tenant, identifiers, (cookie, random) -> tenant.identifier(random.nextInt(cookie), SLOT));
    }

    @Override
    public long size() {
        return Math.ceilDiv(identifiers, BATCH_SIZE);
    }

    @Override
    public Batch batch(long number) {
        var random = new SplittableRandom(Scramble.mix(tenant.key(), number));
        var writer = new BatchWriter(tenant, BATCH_SIZE);
        int first = (int) number * BATCH_SIZE + 1;
        int last = Math.min(identifiers, first + BATCH_SIZE - 1);
        for (int cookie = first; cookie <= last; cookie++) {
            writer.link(cookie, Backfill.FIRST_TS, anchor.of(cookie, random), tenant.identifier(cookie, SLOT));
        }
        return writer.finish(number, () -> tenant.identifier(random.nextInt(last + 1), SLOT));
    }

    @Override
    public Probe probe(long number) {
        return new Probe(tenant.name(), tenant.identifier((int) (number % identifiers), SLOT));
    }
}
