package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.Followed;
import io.idgraph.cluster.api.Followed.State;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds which of many tenants have changes, with one call to each shard. It asks again and again in place of waiting
 * there, since a call that is open is checked on more often than this asks.
 */
final class ChangeSurvey {
    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long PAUSE_MILLIS_MAX = 200;
    // Pauses are longer where asking costs more.
    private static final long PAUSE_MILLIS_PER_SHARD = 5;
    private static final long TENANTS_PER_PAUSE_MILLI = 5;

    /** Long enough for an election. */
    private static final long SHARD_MILLIS = 3_000;

    /** How long news from one shard waits for the others. */
    private static final long STRAGGLER_MILLIS = 250;

    private final Loop loop;
    private final HomeRouter router;
    private final GroupCalls groups;
    private boolean closed;

    ChangeSurvey(Loop loop, HomeRouter router, GroupCalls groups) {
        this.loop = loop;
        this.router = router;
        this.groups = groups;
    }

    CompletableFuture<List<Followed>> await(List<Followed> followed, long waitMillis) {
        var result = new CompletableFuture<List<Followed>>();
        ask(followed, loop.millis() + waitMillis, FIRST_PAUSE_MILLIS, result);
        return result;
    }

    /** Ends every wait as if its time were up. */
    void close() {
        closed = true;
    }

    private void ask(List<Followed> asked, long until, long pauseMillis, CompletableFuture<List<Followed>> result) {
        Int2ObjectMap<IntList> placesByShard = new Int2ObjectLinkedOpenHashMap<>();
        List<Followed> known = new ArrayList<>(asked.size());
        for (Followed one : asked) {
            placesByShard
                    .computeIfAbsent(router.lastKnown(one.tenant()).shard(), _ -> new IntArrayList())
                    .add(known.size());
            known.add(one.in(State.UNASKED));
        }
        List<CompletableFuture<Boolean>> news = new ArrayList<>();
        placesByShard
                .int2ObjectEntrySet()
                .forEach(each -> news.add(askShard(each.getIntKey(), each.getValue(), known)));
        for (CompletableFuture<Boolean> ofShard : news) {
            Futures.onSuccess(ofShard, hasNews -> {
                if (hasNews && loop.millis() < until) {
                    loop.schedule(STRAGGLER_MILLIS, () -> result.complete(List.copyOf(known)));
                }
            });
        }
        Futures.onSuccess(Futures.all(news), _ -> {
            long left = until - loop.millis();
            if (closed || left <= 0 || news.stream().anyMatch(CompletableFuture::resultNow)) {
                result.complete(known);
            } else {
                long longest = Math.max(
                        PAUSE_MILLIS_MAX,
                        PAUSE_MILLIS_PER_SHARD * news.size() + known.size() / TENANTS_PER_PAUSE_MILLI);
                loop.schedule(
                        Math.min(left, pauseMillis),
                        () -> ask(known, until, Math.min(longest, 2 * pauseMillis), result));
            }
        });
    }

    /** Fills in these places, and gives whether any is not quiet. It never fails. */
    private CompletableFuture<Boolean> askShard(int shard, IntList places, List<Followed> known) {
        var request = new ByteWriter().varint(shard).varint(places.size());
        places.forEach((int place) -> request.varint(known.get(place).tenant().id())
                .varint(known.get(place).after()));
        return groups.toLeader(shard, Method.SURVEY_CHANGES, request, loop.millis() + SHARD_MILLIS)
                .thenApply(reply -> {
                    boolean hasNews = false;
                    for (int place : places) {
                        Followed one = known.get(place);
                        long quietAt = reply.zigzag();
                        hasNews |= quietAt < 0;
                        known.set(
                                place,
                                quietAt < 0
                                        ? one.in(State.WORTH_READING)
                                        : new Followed(one.tenant(), quietAt, State.QUIET));
                    }
                    return hasNews;
                })
                .exceptionally(Futures.fallingBackTo(() -> {
                    places.forEach(
                            (int place) -> known.set(place, known.get(place).in(State.UNREACHABLE)));
                    return true;
                }));
    }
}
