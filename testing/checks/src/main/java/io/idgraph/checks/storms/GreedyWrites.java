package io.idgraph.checks.storms;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Makes requests of new links, and finds out afterwards whether just those that were acknowledged are there. */
final class GreedyWrites {
    private static final int PROFILE_MAX = 250_000;

    private final WorstRequests worst;
    private final AtomicInteger links = new AtomicInteger();

    /** For each request that has no answer yet, an identifier that no other names. */
    private final Map<Request, String> witnesses = new ConcurrentHashMap<>();

    private final Map<String, Boolean> isSaved = new ConcurrentHashMap<>();

    GreedyWrites(WorstRequests worst) {
        this.worst = worst;
    }

    static boolean hasEveryResult(Request request, Response answer) {
        return answer.isOk()
                && answer.count("\"status\"")
                        == new String(request.body(), UTF_8).lines().count();
    }

    Request next() {
        int first = links.getAndAdd(WorstRequests.EVENTS_MAX);
        String profile = "more" + first / PROFILE_MAX;
        Request request =
                worst.chain(profile, first % PROFILE_MAX, WorstRequests.EVENTS_MAX, WorstRequests.USUAL_VALUE);
        witnesses.put(request, WorstRequests.member(profile, first % PROFILE_MAX + 1L, WorstRequests.USUAL_VALUE));
        return request;
    }

    boolean acknowledged(Request request, Response answer) {
        note(request, true);
        return hasEveryResult(request, answer);
    }

    void refused(Request request) {
        note(request, false);
    }

    /** How many were acknowledged and are missing, or were refused and are there. */
    long untrueAnswers(Api api, String tenant) throws IOException {
        List<String> all = List.copyOf(isSaved.keySet());
        long untrue = 0;
        for (int from = 0; from < all.size(); from += WorstRequests.LOOKUPS_MAX) {
            List<String> some = all.subList(from, Math.min(all.size(), from + WorstRequests.LOOKUPS_MAX));
            JsonNode profiles = api.require(Request.resolveAll(tenant, some, false, Read.LATEST))
                    .json()
                    .required("profiles");
            for (int i = 0; i < some.size(); i++) {
                untrue += Boolean.valueOf(profiles.get(i).isNull()).equals(isSaved.get(some.get(i))) ? 1 : 0;
            }
        }
        return untrue;
    }

    private void note(Request request, boolean saved) {
        String witness = witnesses.remove(request);
        if (witness != null) {
            isSaved.put(witness, saved);
        }
    }
}
