package io.idgraph.testkit.traffic;

import java.util.List;
import java.util.SplittableRandom;

/** One very large profile, made of two halves and a bridge or two between them. Its batches build the halves. */
public final class Giant implements Traffic {
    /** How the members of a half are linked. */
    public enum Shape {
        /** Two chains, bridged at both ends. */
        RING,
        CHAIN,
        /** Two stars, bridged at their centres. */
        STARS,
        /** Seven links for each member, near the most that the rules allow. */
        DENSE
    }

    private static final int MEMBERS_PER_BATCH = 1000;
    private static final int DENSE_LINKS = 7;
    private static final int ARRIVALS_PER_BATCH = 10;

    private final Tenant tenant;
    private final Shape shape;
    private final int members;

    /** Even members are one half, and odd members the other. */
    public Giant(Tenant tenant, Shape shape, int members) {
        this.tenant = tenant;
        this.shape = shape;
        this.members = members;
    }

    @Override
    public long size() {
        return Math.ceilDiv(members, MEMBERS_PER_BATCH);
    }

    @Override
    public Batch batch(long number) {
        var random = new SplittableRandom(Scramble.mix(tenant.key(), number));
        var writer = new BatchWriter(tenant, MEMBERS_PER_BATCH);
        int first = (int) number * MEMBERS_PER_BATCH;
        for (int member = Math.max(2, first); member < Math.min(members, first + MEMBERS_PER_BATCH); member++) {
            for (int link = 0; link < (shape == Shape.DENSE ? DENSE_LINKS : 1); link++) {
                writer.link(member, Backfill.FIRST_TS, member(member), member(partnerOf(member, random)));
            }
        }
        return writer.finish();
    }

    @Override
    public Probe probe(long number) {
        return new Probe(tenant.name(), member(Scramble.shuffle((int) number, members)));
    }

    /** One member of each half. */
    public List<String> sides() {
        return List.of(member(0), member(1));
    }

    /** Builds the bridges. Each round's links are newer than the cut before. */
    public Batch join(int round) {
        var writer = new BatchWriter(tenant, 2);
        writer.link(round, Backfill.FIRST_TS + 1 + round, member(0), member(1));
        if (shape == Shape.RING) {
            writer.link(round, Backfill.FIRST_TS + 1 + round, member(members - 2), member(members - 1));
        }
        return writer.finish();
    }

    /** One unlink that leaves the two halves. */
    public Batch cut(int round) {
        var writer = new BatchWriter(tenant, 1);
        if (shape == Shape.RING) {
            writer.unlink(round, Backfill.FIRST_TS, member(0), member(1), member(members - 2), member(members - 1));
        } else {
            writer.unlink(round, Backfill.FIRST_TS, member(0), member(1));
        }
        return writer.finish();
    }

    /** Small batches of new cookies, each linked to some member. */
    public Traffic arrivals() {
        return new Traffic() {
            @Override
            public long size() {
                return ((long) Integer.MAX_VALUE - members) / ARRIVALS_PER_BATCH;
            }

            @Override
            public Batch batch(long number) {
                var random = new SplittableRandom(Scramble.mix(~tenant.key(), number));
                var writer = new BatchWriter(tenant, ARRIVALS_PER_BATCH);
                for (int i = 0; i < ARRIVALS_PER_BATCH; i++) {
                    int arrival = members + (int) number * ARRIVALS_PER_BATCH + i;
                    writer.link(arrival, Backfill.FIRST_TS, member(arrival), member(random.nextInt(members)));
                }
                return writer.finish();
            }

            @Override
            public Probe probe(long number) {
                return Giant.this.probe(number);
            }
        };
    }

    private int partnerOf(int member, SplittableRandom random) {
        return switch (shape) {
            case RING, CHAIN -> member - 2;
            case STARS -> member % 2;
            case DENSE -> member % 2 + 2 * random.nextInt(member / 2);
        };
    }

    private String member(int number) {
        return tenant.identifier(number, Person.SLOTS);
    }
}
