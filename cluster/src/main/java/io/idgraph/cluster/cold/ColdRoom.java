package io.idgraph.cluster.cold;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a loop's cold files within one limit. The tenants that hold most lose their oldest runs, down to a common level,
 * and then the files with the most waste are written anew.
 */
record ColdRoom(ToLongFunction<ColdFile> taken, ToLongFunction<ColdFile> served, ToLongFunction<TenantRuns> ofTenant) {
    static final ColdRoom BYTES =
            new ColdRoom(file -> file.bytes, file -> file.liveBytes + file.indexBytes, TenantRuns::bytes);

    /** Each takes memory. */
    static final ColdRoom RUNS = new ColdRoom(file -> file.slots.size(), file -> file.liveSlots, TenantRuns::count);

    /** With a fifth of the room for waste, freeing a byte takes the copying of four at most. */
    private static final double SERVED_SHARE = 0.8;

    private static final int REMOVALS_PER_STEP = 5_000;

    /** Takes one step, or gives null if they are within the limit. */
    @Nullable
    CompletableFuture<?> shrink(Collection<ColdHistory> histories, long limit) {
        if (histories.stream()
                        .flatMap(history -> history.files().stream())
                        .mapToLong(taken)
                        .sum()
                <= limit) {
            return null;
        }
        List<TenantRuns> tenants = histories.stream()
                .flatMap(history -> history.tenants().stream())
                .toList();
        long level = level(tenants.stream().mapToLong(ofTenant).sorted().toArray(), (long) (SERVED_SHARE * limit));
        int removals = 0;
        for (TenantRuns runs : tenants) {
            for (; ofTenant.applyAsLong(runs) > level && removals < REMOVALS_PER_STEP; removals++) {
                runs.removeOldest();
            }
        }
        return removals > 0
                ? CompletableFuture.completedFuture(null)
                : histories.stream()
                        .flatMap(history -> history.files().stream().map(file -> Map.entry(history, file)))
                        .filter(owned -> servedShareOf(owned.getValue()) < 1)
                        .min(Comparator.comparingDouble(owned -> servedShareOf(owned.getValue())))
                        .map(owned -> owned.getKey().compact(owned.getValue()))
                        .orElse(null);
    }

    private double servedShareOf(ColdFile file) {
        return (double) served.applyAsLong(file) / taken.applyAsLong(file);
    }

    /** The most that each may keep, if what the smaller ones leave goes to the larger. */
    private static long level(long[] ascending, long room) {
        long left = room;
        for (int i = 0; i < ascending.length; i++) {
            long share = left / (ascending.length - i);
            if (ascending[i] > share) {
                return share;
            }
            left -= ascending[i];
        }
        return Long.MAX_VALUE;
    }
}
