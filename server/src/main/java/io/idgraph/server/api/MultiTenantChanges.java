package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Change;
import io.idgraph.platform.InternalErrors;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * One call that follows the changes of many tenants. Each shard's are surveyed together, and then waited for together.
 * It is made on any thread, and used on the request's.
 */
final class MultiTenantChanges {
    /** Past this, further tenants' changes are left for the next call. */
    private static final int BYTES_WANTED = 4 << 20;

    /** How long one shard's news waits for the other shards. */
    private static final long STRAGGLER_MILLIS = 500;

    private static final int SURVEYS_AT_ONCE = 32;
    private static final int LONE_READS_AT_ONCE = 4;

    /** What a tenant without changes adds to the answer, in packed bytes. */
    private static final int BYTES_PER_TENANT = 32;

    private final Tenants tenants;
    private final Call call;
    private final FollowRequest request;
    private final List<Followed> all = new ArrayList<>();
    private final Deque<Followed> unplaced = new ArrayDeque<>();
    private final Deque<List<Followed>> unsurveyed = new ArrayDeque<>();
    private final int bytesPerSurvey;
    private final CompletableFuture<Void> gathered = new CompletableFuture<>();

    /** Completed on the loop. */
    private final CompletableFuture<Void> waitsUnwanted = new CompletableFuture<>();

    private int reading;
    private int waiting;
    private long packedBytes;
    private boolean hasNews;

    /** With neither a page nor an error it is left out of the answer. */
    private static final class Followed {
        final String name;
        final FeedCursor after;

        @Nullable
        TenantEntry entry;

        @Nullable
        HistoryPage<Change> page;

        @Nullable
        HttpError error;

        Followed(String name, FeedCursor after) {
            this.name = name;
            this.after = after;
        }

        TenantEntry entry() {
            return Objects.requireNonNull(entry);
        }
    }

    MultiTenantChanges(Tenants tenants, Call call, FollowRequest request) {
        this.tenants = tenants;
        this.call = call;
        this.request = request;
        var notOwn = new HttpError(404, "unknown_tenant", "this key has no tenant of that name");
        Map<Integer, List<Followed>> byHome = new HashMap<>();
        for (var place : request.after().entrySet()) {
            var one = new Followed(place.getKey(), place.getValue());
            all.add(one);
            if (!Objects.requireNonNull(call.caller()).mayName(one.name)) {
                one.error = notOwn;
                hasNews = true;
                continue;
            }
            one.entry = tenants.administration().cachedTenant(one.name);
            if (one.entry == null) {
                unplaced.add(one);
            } else {
                byHome.computeIfAbsent(one.entry.home(), _ -> new ArrayList<>()).add(one);
            }
        }
        List<List<Followed>> parts = new ArrayList<>();
        byHome.values()
                .forEach(ofHome -> ofHome.stream()
                        .gather(Gatherers.windowFixed(ChangeSurvey.PLACES_MAX))
                        .forEach(parts::add));
        Collections.shuffle(parts); // So that it is not always the same tenants that are left for later.
        unsurveyed.addAll(parts);
        bytesPerSurvey = BYTES_WANTED / Math.clamp(parts.size(), 4, SURVEYS_AT_ONCE);
    }

    /** Completes once there is something to answer, or the wait is over. */
    CompletableFuture<Void> gather() {
        read(() -> CompletableFuture.allOf(
                drain(unplaced, LONE_READS_AT_ONCE, this::readAlone),
                drain(unsurveyed, SURVEYS_AT_ONCE, this::survey)));
        return gathered.whenComplete((_, _) -> Futures.detach(call.tellLoop(() -> waitsUnwanted.complete(null))));
    }

    Response answer(MonotonicReads floors) {
        boolean listsAll = !hasNews || call.request().ageMillis() >= request.waitMillis();
        List<Followed> listed = all.stream()
                .filter(one -> one.error != null || (one.page != null && (listsAll || !one.page.isEmpty())))
                .toList();
        return FeedCalls.answer(packedBytes + (long) BYTES_PER_TENANT * listed.size(), json -> {
            json.writeObjectFieldStart("tenants");
            for (Followed one : listed) {
                json.writeObjectFieldStart(one.name);
                if (one.error != null) {
                    one.error.fields().write(json);
                } else if (one.page != null) {
                    if (!one.page.isEmpty()) { // Floors for idle tenants would use up the node's room for them.
                        floors.raise(one.entry(), FeedCalls.asOf(one.after, one.page));
                    }
                    FeedCalls.write(json, one.after, one.page);
                }
                json.writeEndObject();
            }
            json.writeEndObject();
        });
    }

    private void read(Supplier<CompletableFuture<?>> work) {
        reading++;
        InternalErrors.whenDone(work.get(), (_, thrown) -> {
            reading--;
            if (thrown != null) {
                gathered.completeExceptionally(thrown);
            }
            endIfDone();
        });
    }

    private void endIfDone() {
        if (reading == 0 && (hasNews || waiting == 0)) {
            gathered.complete(null);
        }
    }

    private <T> CompletableFuture<Void> drain(Deque<T> queue, int atOnce, Function<T, CompletableFuture<?>> work) {
        List<CompletableFuture<?>> lanes = new ArrayList<>();
        while (lanes.size() < atOnce && !queue.isEmpty() && !gathered.isDone() && packedBytes < BYTES_WANTED) {
            lanes.add(work.apply(queue.remove())
                    // Without this, work that ends at once would all be done in one turn of the thread.
                    .thenCompose(_ -> queue.isEmpty()
                            ? completedFuture(null)
                            : call.request().sleep(0))
                    .thenCompose(_ -> drain(queue, 1, work)));
        }
        return Futures.all(lanes);
    }

    private CompletableFuture<?> survey(List<Followed> part) {
        var survey = new ChangeSurvey(
                part.getFirst().entry().home(),
                part.stream()
                        .map(one -> new ChangeSurvey.Place(one.entry().id(), one.after.position()))
                        .toList(),
                request.limit(),
                bytesPerSurvey);
        return onLoop(() -> tenants.service().survey(survey)).handle((reply, thrown) -> {
            if (thrown != null) {
                HttpError error = Api.errorOf(thrown);
                part.forEach(one -> fail(one, error));
            } else {
                read(() -> drain(take(part, reply.findings()), LONE_READS_AT_ONCE, this::readAlone)
                        .thenRun(() -> await(part, survey, reply)));
            }
            return true;
        });
    }

    /** Gives those that must be read alone. */
    private Deque<Followed> take(List<Followed> part, List<ChangeSurvey.Finding> findings) {
        List<Followed> alone = new ArrayList<>();
        for (int i = 0; i < part.size(); i++) {
            Followed one = part.get(i);
            FeedPage found = findings.get(i).page();
            var page = found == null
                    ? null
                    : HistoryPage.ofChanges(found, one.entry().seed(), one.after.position(), request.limit());
            if (findings.get(i).verdict() == ChangeSurvey.Verdict.LATER) {
                noteNews();
            } else if (found == null
                    || page == null
                    || page.isEmpty() != found.records().isEmpty()) {
                alone.add(one);
            } else {
                take(one, page);
            }
        }
        Collections.shuffle(alone);
        return new ArrayDeque<>(alone);
    }

    private void await(List<Followed> part, ChangeSurvey survey, ChangeSurvey.Reply reply) {
        FeedNews.Mark seen = reply.mark();
        await(millis -> tenants.service().awaitNews(survey, seen, millis, waitsUnwanted), () -> survey(part));
    }

    private void await(LongFunction<CompletableFuture<Boolean>> news, Supplier<CompletableFuture<?>> readAgain) {
        long left = request.waitMillis() - call.request().ageMillis();
        if (hasNews || left <= 0) {
            return;
        }
        waiting++;
        InternalErrors.whenDone(call.onLoop(() -> news.apply(left)), (mayHaveNews, thrown) -> {
            waiting--;
            if (!gathered.isDone() && (thrown != null || mayHaveNews)) {
                read(readAgain);
            }
            endIfDone();
        });
    }

    /** It also waits alone, since its home may not be the shard that was surveyed. */
    private CompletableFuture<?> readAlone(Followed one) {
        IdentityService service = tenants.service();
        return onLoop(() -> service.tenant(one.name)
                        .thenCompose(entry -> service.changes(entry, one.after.position(), request.limit())
                                .thenApply(page -> Map.entry(entry, page))))
                .handle((found, thrown) -> {
                    if (thrown != null) {
                        fail(one, Api.errorOf(thrown));
                    } else if (!gathered.isDone()) {
                        one.entry = found.getKey();
                        take(one, found.getValue());
                        long end = found.getValue().asOf(one.after.position());
                        await(
                                millis -> service.awaitChange(found.getKey(), end, millis)
                                        .thenApply(later -> later > end),
                                () -> readAlone(one));
                    }
                    return true;
                });
    }

    private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> work) {
        return call.request()
                .within(
                        call.request().ageMillis() + Call.TIMEOUT_MILLIS_MAX,
                        ReadShares.persistently(call, () -> call.onLoop(work)));
    }

    private void take(Followed one, HistoryPage<Change> page) {
        if (gathered.isDone() || (!page.isEmpty() && packedBytes >= BYTES_WANTED)) {
            return;
        }
        try {
            one.page = one.after.requireLeadsTo(page);
        } catch (ServiceException gone) {
            fail(one, Api.errorOf(gone));
            return;
        }
        packedBytes += page.packedBytes();
        if (!page.isEmpty()) {
            noteNews();
        }
    }

    private void fail(Followed one, HttpError error) {
        if (!gathered.isDone()) {
            one.error = error;
            noteNews();
        }
    }

    /** A call that does not wait is asked for all its tenants, so it gives the slow ones a whole call's time. */
    private void noteNews() {
        if (!hasNews) {
            hasNews = true;
            long millis = request.waitMillis() == 0
                    ? Call.TIMEOUT_MILLIS_MAX
                    : call.request().ageMillis() + STRAGGLER_MILLIS;
            InternalErrors.whenDone(call.request().within(millis, gathered.copy()), (_, _) -> gathered.complete(null));
        }
    }
}
