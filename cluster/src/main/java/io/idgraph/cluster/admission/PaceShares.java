package io.idgraph.cluster.admission;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Decides who is refused while a shard takes fewer writes, so that a replica can catch up. The further the writes are
 * ahead of their pace, the smaller the share that a tenant may lately have had. Nothing is delayed instead: a write that
 * waited in the log's queue could be saved after its sender had given up.
 */
final class PaceShares {
    private static final long FREE_DEBT_MILLIS = 500;
    private static final double FULL_DEBT_MILLIS = 4_000;
    private static final double PART_OF_MEAN_MIN = 1.0 / 16;
    private static final long QUIET_BYTES = 2 << 10;
    private static final long HALF_LIFE_MILLIS = 2_000;

    private final Int2LongOpenHashMap recentBytes = new Int2LongOpenHashMap();
    private long total;
    private long agedAt;

    boolean admits(int tenant, long debtMillis, long now) {
        if (debtMillis <= FREE_DEBT_MILLIS) {
            return true;
        }
        age(now);
        long own = recentBytes.get(tenant);
        double partOfMean = Math.max(PART_OF_MEAN_MIN, 1 - debtMillis / FULL_DEBT_MILLIS);
        return own <= QUIET_BYTES || own <= partOfMean * total / recentBytes.size();
    }

    void count(int tenant, int bytes, long now) {
        age(now);
        recentBytes.addTo(tenant, bytes);
        total += bytes;
    }

    private void age(long now) {
        long halvings = recentBytes.isEmpty() ? 1 : Math.min(Long.SIZE - 1, (now - agedAt) / HALF_LIFE_MILLIS);
        if (halvings > 0) {
            agedAt = now;
            recentBytes.int2LongEntrySet().forEach(tenant -> tenant.setValue(tenant.getLongValue() >> halvings));
            recentBytes.values().removeIf((long bytes) -> bytes == 0);
            total = recentBytes.values().longStream().sum();
        }
    }
}
