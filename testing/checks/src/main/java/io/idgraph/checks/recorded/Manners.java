package io.idgraph.checks.recorded;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.Promise;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Faults may cost a 429, a 503 or a connection, and nothing else. A 409 or 410 is judged by its position elsewhere.
 *
 * @param pauses the times for which nodes were stopped
 * @param services the times in which some tenants' calls through some nodes must not fail
 */
record Manners(JsonNode pauses, JsonNode services) {
    private static final int DEFAULT_TIMEOUT_MILLIS = 7000;
    private static final int GRACE_MILLIS = 1000;

    /** A change waits no longer for the control group, so it should have been saved by then. */
    private static final int OVERTAKING_MILLIS_MAX = 3000;

    private static final Set<Integer> ALLOWED = Set.of(0, 200, 409, 410, 429, 503);

    void judge(Recording recording) {
        for (Exchange call : recording.exchanges) {
            recording.count("answers with status " + call.status());
            boolean isUnknown = call.status() == 404 && call.answer().has("as_of");
            recording.require(Promise.EXPLICIT, ALLOWED.contains(call.status()) || isUnknown, call::toString);
            recording.require(
                    Promise.EXPLICIT,
                    call.status() == 0 || !call.mayBeRetried() || call.hasRetryAfter(),
                    () -> call + " has no Retry-After");
            recording.require(
                    Promise.TIMING,
                    isTimely(call),
                    () -> "%s took %.0f ms".formatted(call, call.ended() - call.began()));
            if (call.is("resolve-across") && call.status() == 200) {
                judgeErrors(recording, call);
            }
            if (hadToBeServed(recording.tenant(), call)) {
                recording.count("calls that had to be served");
                recording.require(Promise.SERVING, !hasFailed(call) || wasOvertaken(recording, call), call::toString);
            }
        }
    }

    /** A change of policy must not take effect after one that began later, so it can only be refused. */
    private static boolean wasOvertaken(Recording recording, Exchange call) {
        return call.is("policy")
                && call.status() == 503
                && recording.exchanges.stream()
                        .anyMatch(later -> later.is("policy")
                                && later.status() == 200
                                && later.began() > call.began()
                                && later.ended() < call.ended()
                                && later.ended() - call.began() < OVERTAKING_MILLIS_MAX);
    }

    private boolean isTimely(Exchange call) {
        int timeout = call.question().path("timeout").asInt(DEFAULT_TIMEOUT_MILLIS);
        return call.ended() - call.began() <= timeout + GRACE_MILLIS
                || call.is("export")
                || pauses.valueStream()
                        .anyMatch(pause -> pause.path("node").asInt() == call.node()
                                && pause.path("began").asDouble() < call.ended()
                                && pause.path("ended").asDouble() > call.began());
    }

    private boolean hadToBeServed(String tenant, Exchange call) {
        return !call.question().has("timeout")
                && services.valueStream()
                        .anyMatch(service -> service.path("began").asDouble() < call.began()
                                && service.path("ended").asDouble() > call.began()
                                && service.path("nodes").valueStream().anyMatch(node -> node.asInt() == call.node())
                                && service.path("tenants")
                                        .valueStream()
                                        .map(JsonNode::asText)
                                        .anyMatch(tenant::equals));
    }

    private static boolean hasFailed(Exchange call) {
        Stream<String> reasons =
                call.results().stream().map(result -> result.path("reason").asText());
        return call.mayBeRetried()
                || Stream.concat(reasons, call.errors().stream()).anyMatch(Exchange::isPassingTrouble);
    }

    /** A tenant has an {@code as_of} and no error but {@code position_ahead}, or it has none and only errors. */
    private static void judgeErrors(Recording recording, Exchange call) {
        List<String> errors = call.errors();
        boolean isAnswered = call.answer().has("as_of");
        boolean allFit = errors.stream()
                .allMatch(error -> error.equals("position_ahead")
                        || (isAnswered ? error.isEmpty() : Exchange.isPassingTrouble(error)));
        recording.require(
                Promise.EXPLICIT,
                allFit && errors.size() == call.question().path("lookups").size(),
                call::toString);
        if (errors.stream().anyMatch(Exchange::isPassingTrouble)) {
            recording.count("tenants that failed in a lookup of many");
        }
    }
}
