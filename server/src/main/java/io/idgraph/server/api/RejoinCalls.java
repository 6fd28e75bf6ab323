package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.result.Status;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.Response;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Tries again the pairs that a block was holding. Those that it cut go first, so that whoever provoked the block cannot
 * take the place of the identifier's owner. Limits still apply, so no two known people are joined.
 */
record RejoinCalls(Tenants tenants, EventIntake intake) {
    private static final int PAIRS_PER_CALL = 1000;

    /** Pairs that fill several pages are walked twice: first for those that were cut, then for the rest. */
    private static final String FIRST_WALK = "cut:";

    private static final String SECOND_WALK = "claimed:";

    /** Logins and emails go first, since a weak end could not join them. */
    private static final Comparator<Hold> ORDER = Comparator.comparing((Hold hold) -> !hold.wasLinked())
            .thenComparingInt(hold -> weakness(hold.pair().a()))
            .thenComparingInt(hold -> weakness(hold.pair().b()))
            .thenComparingLong(RejoinCalls::markOf);

    List<Route> routes() {
        return List.of(Route.post(Route.TENANT + "/rejoin", Access.TENANT_ADMIN, tenants.withSpelling(this::rejoin)));
    }

    private CompletableFuture<Response> rejoin(Call call, Tenant tenant) {
        Identifier identifier = tenant.identifier(call, "identifier");
        String cursor = Objects.requireNonNullElse(call.text("cursor"), FIRST_WALK);
        String walk = cursor.startsWith(FIRST_WALK) ? FIRST_WALK : SECOND_WALK;
        JsonBody.require(cursor.startsWith(walk), "the cursor is not one that this call gave");
        String from = cursor.equals(walk) ? null : cursor.substring(walk.length());
        var query = Query.held(identifier, from, PAIRS_PER_CALL);
        return call.onLoop(() -> tenants.service().read(tenant.entry(), query, IdentityService.LATEST))
                .thenCompose(page -> {
                    boolean takesCut = walk.equals(FIRST_WALK);
                    boolean takesRest = !takesCut || (from == null && page.cursor() == null);
                    String id = "rejoin-" + UUID.randomUUID();
                    List<Event> events = page.held().stream()
                            .filter(hold -> hold.wasLinked()
                                    ? takesCut
                                    : takesRest && hold.pair().reason() == HoldReason.BLOCKED)
                            .sorted(ORDER)
                            .map(hold -> eventFor(hold, id))
                            .toList();
                    String next = page.cursor() != null ? walk + page.cursor() : takesRest ? null : SECOND_WALK;
                    return countLinked(call, tenant, events)
                            .thenApply(linked -> Response.json(json -> {
                                json.writeNumberField("rejoined", linked);
                                json.writeNumberField("not_rejoined", events.size() - linked);
                                json.writeStringField("cursor", next);
                            }));
                });
    }

    private CompletableFuture<Long> countLinked(Call call, Tenant tenant, List<Event> events) {
        if (events.isEmpty()) {
            return completedFuture(0L);
        }
        EventBatch batch = EventBatch.of(events).from(call.originAt(intake.nowMillis()));
        return call.onLoop(() -> tenants.service().write(tenant.entry(), tenant.spellingCode(), batch))
                .thenApply(outcomes -> IntStream.range(0, outcomes.count())
                        .filter(event -> outcomes.status(event) == Status.APPLIED)
                        .count());
    }

    /** A retry could not bring back a second email, and a link counts only above the mark. */
    private static Event eventFor(Hold hold, String id) {
        List<Identifier> ends = List.of(hold.pair().a(), hold.pair().b());
        return hold.wasLinked()
                ? new Event(Op.LINK, id, markOf(hold) + 1, ends, Flags.CONFIRMED)
                : new Event(Op.RETRY, id, markOf(hold), ends);
    }

    private static long markOf(Hold hold) {
        return Objects.requireNonNullElse(hold.ts(), 0L);
    }

    private static int weakness(Identifier end) {
        return end.countsAs() == Kind.LOGIN ? 0 : end.countsAs() == Kind.EMAIL ? 1 : 2;
    }
}
