package io.idgraph.testkit.traffic;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Batches that fight over the same few profiles. Each breaks up some groups of eight cookies and chains them together
 * again, and the next batch does the same to the same groups in the opposite order.
 */
public final class MergeRaces implements Traffic {
    /** A little under what is seen, since a link that loses its race may find its ends together already. */
    private static final int MERGES_PER_BATCH = 58;

    private static final int GROUP_SIZE = 8;
    private static final int GROUPS_PER_BATCH = 16;
    private static final int SETS_OF_GROUPS = 8;
    private static final int UNLINKED_PER_GROUP = 6;

    private final Tenant tenant;

    public MergeRaces(Tenant tenant) {
        this.tenant = tenant;
    }

    /** About how many batches make this many merges. */
    public static long batchesFor(long merges) {
        return Math.ceilDiv(merges, MERGES_PER_BATCH);
    }

    @Override
    public long size() {
        return Integer.MAX_VALUE;
    }

    @Override
    public Batch batch(long number) {
        var random = new SplittableRandom(Scramble.mix(tenant.key(), number));
        var writer = new BatchWriter(tenant, GROUPS_PER_BATCH * GROUP_SIZE);
        boolean backwards = number % 2 == 1;
        int firstGroup = (int) (number / 2 % SETS_OF_GROUPS) * GROUPS_PER_BATCH;
        for (int i = 0; i < GROUPS_PER_BATCH; i++) {
            int group = firstGroup + (backwards ? GROUPS_PER_BATCH - 1 - i : i);
            int start = random.nextInt(GROUP_SIZE);
            String[] parted = IntStream.range(start, start + UNLINKED_PER_GROUP)
                    .mapToObj(place -> cookie(group, place))
                    .toArray(String[]::new);
            writer.unlink(random.nextLong(), Backfill.FIRST_TS, parted);
            int step = backwards ? -1 : 1;
            for (int link = 0, place = start; link < GROUP_SIZE - 1; link++, place += step) {
                long ts = Backfill.FIRST_TS + 1 + number;
                writer.link(random.nextLong(), ts, cookie(group, place), cookie(group, place + step));
            }
        }
        return writer.finish(
                number, () -> cookie(firstGroup + random.nextInt(GROUPS_PER_BATCH), random.nextInt(GROUP_SIZE)));
    }

    @Override
    public Probe probe(long number) {
        return new Probe(tenant.name(), cookie((int) (number % (SETS_OF_GROUPS * GROUPS_PER_BATCH)), 0));
    }

    private String cookie(int group, int place) {
        return tenant.identifier(group * GROUP_SIZE + Math.floorMod(place, GROUP_SIZE), Person.SLOTS);
    }
}
