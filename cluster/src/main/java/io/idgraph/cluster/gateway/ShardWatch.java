package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.read.ReadMessages.AwaitFeedNews;
import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets this node's long polls wait for any number of a shard's tenants, all on one call that names none of them. */
final class ShardWatch {
    /** A busy shard always has news. */
    private static final long PAUSE_MILLIS = 25;

    private final Loop loop;
    private final GroupCalls groups;
    private final Map<Integer, Watch> watches = new TreeMap<>();
    private boolean closed;

    private static final class Waiter {
        final CompletableFuture<Boolean> hasNews = new CompletableFuture<>();
        FeedNews.Mark seen;

        Waiter(FeedNews.Mark seen) {
            this.seen = seen;
        }
    }

    ShardWatch(Loop loop, GroupCalls groups) {
        this.loop = loop;
        this.groups = groups;
    }

    CompletableFuture<Boolean> await(
            ChangeSurvey survey, FeedNews.Mark seen, long waitMillis, CompletableFuture<?> unwanted) {
        if (closed || unwanted.isDone()) {
            return CompletableFuture.completedFuture(false);
        }
        var waiter = new Waiter(seen);
        Watch watch = watches.computeIfAbsent(survey.shard(), Watch::new);
        watch.add(waiter, survey);
        Loop.Timer timeout = loop.schedule(waitMillis, () -> waiter.hasNews.complete(false));
        Futures.onSuccess(unwanted, _ -> waiter.hasNews.complete(false));
        // A call may end a hundred waits at once, so each is cleared in a task of its own.
        Futures.whenDone(waiter.hasNews, loop, (_, _) -> {
            timeout.cancel();
            watch.remove(waiter, survey);
        });
        return waiter.hasNews;
    }

    /** Ends every wait as if its time were up. */
    void close() {
        closed = true;
        watches.values().forEach(watch -> List.copyOf(watch.waiters).forEach(waiter -> waiter.hasNews.complete(false)));
    }

    private final class Watch {
        final Set<Waiter> waiters = new LinkedHashSet<>();
        private final Int2ObjectMap<List<Waiter>> byTenant = new Int2ObjectOpenHashMap<>();
        private final int shard;
        private FeedNews.@Nullable Mark asked;
        private long questions;

        Watch(int shard) {
            this.shard = shard;
        }

        void add(Waiter waiter, ChangeSurvey survey) {
            waiters.add(waiter);
            for (ChangeSurvey.Place place : survey.places()) {
                byTenant.computeIfAbsent(place.tenant(), (int _) -> new ArrayList<>(1))
                        .add(waiter);
            }
            if (asked == null || !asked.covers(waiter.seen)) {
                ask(waiter.seen);
            }
        }

        void remove(Waiter waiter, ChangeSurvey survey) {
            waiters.remove(waiter);
            for (ChangeSurvey.Place place : survey.places()) {
                List<Waiter> ofTenant = byTenant.get(place.tenant());
                ofTenant.remove(waiter);
                if (ofTenant.isEmpty()) {
                    byTenant.remove(place.tenant());
                }
            }
        }

        /** Takes the place of any question that is under way. */
        private void ask(FeedNews.Mark after) {
            long question = ++questions;
            asked = after;
            var report = Futures.sleep(loop, PAUSE_MILLIS)
                    .thenCompose(_ -> groups.toLeader(
                            shard,
                            Method.AWAIT_FEED_NEWS,
                            new AwaitFeedNews(shard, after).encode(),
                            loop.millis() + HomeRouter.CALL_MILLIS_MAX))
                    .thenApply(FeedNews.Report::read);
            Futures.whenDone(report, loop, (heard, failure) -> {
                if (question == questions) {
                    asked = null;
                    if (failure == null) {
                        hear(heard);
                    } else {
                        List.copyOf(waiters).forEach(waiter -> waiter.hasNews.complete(true));
                    }
                }
            });
        }

        private void hear(FeedNews.Report report) {
            Set<Waiter> woken = new LinkedHashSet<>();
            for (int i = 0; i < report.tenants().length; i++) {
                for (Waiter waiter : byTenant.getOrDefault(report.tenants()[i], List.of())) {
                    if (report.after().count() + i >= waiter.seen.count()) {
                        woken.add(waiter);
                    }
                }
            }
            FeedNews.Mark end = report.end();
            for (Waiter waiter : waiters) {
                if (!report.after().covers(waiter.seen)) {
                    woken.add(waiter);
                } else if (waiter.seen.covers(end)) {
                    waiter.seen = end;
                }
            }
            if (woken.size() < waiters.size()) {
                ask(end);
            }
            woken.forEach(waiter -> waiter.hasNews.complete(true));
        }
    }
}
