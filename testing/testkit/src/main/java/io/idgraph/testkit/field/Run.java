package io.idgraph.testkit.field;

import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.AsyncApi;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.Tenant;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** What the senders of one driver share. */
record Run(
        FieldLoad load,
        FieldTraffic traffic,
        Window window,
        Router router,
        List<Positions> positions,
        Tally tally,
        WaitLog waits,
        Violations violations) {
    /** How long after it was due a request is still sent again. */
    static final Duration RETRY_FOR = Duration.ofSeconds(10);

    private static final Duration TRAVEL_TIME = Duration.ofMillis(250);

    /** How far one tenant's log is known to reach, and what it was sent. Each field has one writer. */
    static final class Positions {
        volatile long acknowledged;
        volatile long read;
        final Ledger.Account account;

        Positions(long position, Ledger.Account account) {
            this.account = account;
            acknowledged = position;
            read = position;
        }
    }

    Positions positionsOf(Tenant tenant) {
        return positions.get(tenant.rank());
    }

    /** A node that gives no answer, within the writes' timeout if they have one, is avoided until it answers again. */
    void send(AsyncApi api, URI node, Request request, Consumer<Response> answer) {
        api.send(node, request, patience(), watching(node, answer));
    }

    void pipeline(AsyncApi api, URI node, Request request, Consumer<Response> answer) {
        api.pipeline(node, request, patience(), watching(node, answer));
    }

    private Consumer<Response> watching(URI node, Consumer<Response> answer) {
        return response -> {
            if (response.isMissing()) {
                router.avoid(node);
            }
            answer.accept(response);
        };
    }

    private Duration patience() {
        Duration timeout = load.writes().timeout();
        return timeout == null ? Api.ANSWER_TIME : timeout.plus(TRAVEL_TIME);
    }

    /** Staggers the drivers within a period. */
    double phase() {
        return (double) load.schedule().driver() / load.schedule().drivers();
    }

    void violated(Promise promise, String description) {
        tally.add(Tally.Count.VIOLATIONS, 1);
        violations.add(promise, description);
    }
}
