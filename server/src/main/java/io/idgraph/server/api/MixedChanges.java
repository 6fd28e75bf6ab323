package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.ChangePage;
import io.idgraph.cluster.api.Followed;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** One call that follows the changes of many tenants. Each has a page of its own, and fails by itself. */
final class MixedChanges {
    static final int BODY_BYTES_MAX = 1 << 20;
    private static final int TENANTS_MAX = 10_000;
    private static final int PAGES_AT_ONCE = 16;

    /** Past either, the other tenants' changes are left for the next call. */
    private static final long PACKED_BYTES_WANTED = 2 << 20;

    private static final long READING_MILLIS_WANTED = 1_000;

    private static final long PAGE_MILLIS_MAX = 3_000;

    /** Before asking again, when what seemed to be changes was none. */
    private static final long PAUSE_MILLIS = 10;

    private final Tenants tenants;
    private final ReadShares shares;
    private final Call call;
    private final int limit;
    private final long waitMillis;
    private final Map<String, Long> after = new LinkedHashMap<>();

    /* Filled in on the request's thread.*/
    private final Map<String, JsonFields> news = new LinkedHashMap<>();
    private final Set<String> quiet = new LinkedHashSet<>();
    private long packedBytes;

    MixedChanges(Tenants tenants, ReadShares shares, Call call) {
        this.tenants = tenants;
        this.shares = shares;
        this.call = call;
        JsonNode body = JsonBody.read(call, List.of("after", "wait", "limit"));
        JsonBody.require(body.path("after").isObject(), "after must be an object with a position for each tenant");
        if (body.path("after").size() > TENANTS_MAX) {
            throw HttpError.tooLarge("a call follows at most " + TENANTS_MAX + " tenants");
        }
        body.path("after").forEachEntry((name, position) -> after.put(name, number(position, "a position", 0)));
        waitMillis = body.hasNonNull("wait")
                ? 1000 * Math.min(number(body.get("wait"), "wait", 0), FeedCalls.WAIT_SECONDS_MAX)
                : 0;
        limit = body.hasNonNull("limit")
                ? (int) Math.min(number(body.get("limit"), "limit", 1), FeedCalls.PAGE_MAX)
                : FeedCalls.DEFAULT_PAGE;
    }

    CompletableFuture<Response> answer() {
        return ReadShares.ifRoom(
                call.request(),
                follow().thenApply(_ -> FeedCalls.answer(packedBytes, json -> {
                    json.writeObjectFieldStart("tenants");
                    for (var tenant : news.entrySet()) {
                        json.writeObjectFieldStart(tenant.getKey());
                        tenant.getValue().write(json);
                        json.writeEndObject();
                    }
                    json.writeEndObject();
                })));
    }

    private CompletableFuture<Void> follow() {
        List<String> toRead = new ArrayList<>();
        List<Followed> followed = new ArrayList<>(after.size());
        after.forEach((name, position) -> {
            TenantEntry entry = mayUse(name) ? tenants.administration().cachedTenant(name) : null;
            if (entry == null) {
                toRead.add(name);
            } else {
                followed.add(new Followed(entry, position, Followed.State.UNASKED));
            }
        });
        long left = toRead.isEmpty() ? Math.max(0, waitMillis - call.request().ageMillis()) : 0;
        quiet.clear();
        return call.onLoop(() -> tenants.service().awaitChanges(followed, left))
                .thenCompose(surveyed -> {
                    surveyed.forEach(one -> take(one, toRead));
                    // So that the same tenants are not always the ones left for later.
                    Collections.rotate(toRead, ThreadLocalRandom.current().nextInt(TENANTS_MAX));
                    long until = call.request().ageMillis() + READING_MILLIS_WANTED;
                    return toRead.isEmpty() ? completedFuture(null) : shares.step(call, () -> readPages(toRead, until));
                })
                .thenCompose(_ -> {
                    // A wait that ends early with nothing to read is that of a node that is stopping.
                    if (call.request().ageMillis() >= waitMillis || (toRead.isEmpty() && news.isEmpty())) {
                        quiet.forEach(
                                name -> news.put(name, FeedCalls.emptyPage(Objects.requireNonNull(after.get(name)))));
                        return completedFuture(null);
                    }
                    return news.isEmpty()
                            ? call.request().sleep(PAUSE_MILLIS).thenCompose(_ -> follow())
                            : completedFuture(null);
                });
    }

    private void take(Followed one, List<String> toRead) {
        String name = one.tenant().name();
        switch (one.state()) {
            case QUIET -> noteQuiet(name, one.after());
            case WORTH_READING -> toRead.add(name);
            case UNREACHABLE ->
                news.put(
                        name,
                        HttpError.unavailable("the tenant's home did not answer in time")
                                .fields());
            case UNASKED -> {}
        }
    }

    private CompletableFuture<Void> readPages(List<String> names, long untilAgeMillis) {
        if (names.isEmpty()
                || packedBytes >= PACKED_BYTES_WANTED
                || call.request().ageMillis() >= untilAgeMillis) {
            return completedFuture(null);
        }
        int count = Math.min(PAGES_AT_ONCE, names.size());
        return Futures.all(names.subList(0, count).stream().map(this::readPage).toList())
                // Without this, pages that are all at hand would be read in one long turn of the thread.
                .thenCompose(_ -> count == names.size()
                        ? completedFuture(null)
                        : call.request().sleep(0))
                .thenCompose(_ -> readPages(names.subList(count, names.size()), untilAgeMillis));
    }

    private CompletableFuture<Boolean> readPage(String name) {
        IdentityService service = tenants.service();
        long position = Objects.requireNonNull(after.get(name));
        CompletableFuture<ChangePage> read = mayUse(name)
                ? ReadShares.persistently(
                        call,
                        () -> call.onLoop(() ->
                                service.tenant(name).thenCompose(tenant -> service.changes(tenant, position, limit))))
                : CompletableFuture.failedFuture(
                        new HttpError(404, "unknown_tenant", "this key has no tenant of that name"));
        return call.request()
                .within(call.request().ageMillis() + PAGE_MILLIS_MAX, read)
                .handle((page, thrown) -> {
                    if (thrown != null) {
                        news.put(name, Api.errorOf(thrown).fields());
                    } else if (page.changes().isEmpty()) {
                        noteQuiet(name, page.asOf());
                    } else {
                        packedBytes += page.changes().packedBytes();
                        news.put(name, FeedCalls.fieldsOf(page));
                    }
                    return true;
                });
    }

    private void noteQuiet(String name, long asOf) {
        after.put(name, asOf);
        quiet.add(name);
    }

    private boolean mayUse(String name) {
        return Api.isTenantName(name) && Objects.requireNonNull(call.caller()).mayUse(name);
    }

    private static long number(JsonNode value, String what, long least) {
        JsonBody.require(
                value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= least,
                what + " must be a whole number, " + least + " or more");
        return value.longValue();
    }
}
