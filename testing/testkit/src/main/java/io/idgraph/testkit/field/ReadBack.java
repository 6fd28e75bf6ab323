package io.idgraph.testkit.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.Visit;
import io.idgraph.testkit.traffic.Visitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * After a run, lists the members of some visitors' profiles: each has its login, and nobody else's identifiers. It also reads
 * marks, since a repeat that is lost shows nowhere else.
 */
final class ReadBack {
    private static final int VISITS = 1000;
    private static final int READERS = 8;

    private ReadBack() {}

    static void check(Run run, Api api) throws IOException {
        checkMembers(run, api);
        checkMarks(run, api);
    }

    private static void checkMarks(Run run, Api api) throws IOException {
        List<Visit> linked = run.traffic()
                .visitsUnderWay()
                .filter(visit -> visit.linkedAt() != Visit.NEVER)
                .limit(VISITS)
                .toList();
        Workers.forEach(linked, READERS, visit -> {
            Visitor visitor = visit.visitor();
            Response response = api.insist(Request.links(visitor.tenant().name(), visitor.cookie()));
            long mark = markIn(response, Set.of(visitor.cookie(), visitor.login()));
            // A longer run of the same round may have left a time that this one has not come to.
            boolean isTooHigh =
                    mark > visit.lastSentTs() && mark <= run.traffic().lastTs();
            if (mark < visit.lastSavedTs() || isTooHigh) {
                run.violated(
                        isTooHigh ? Promise.PREFIX : Promise.SAVED,
                        "the mark of %s should be from %d to %d, yet its links are %s"
                                .formatted(visitor.cookie(), visit.lastSavedTs(), visit.lastSentTs(), response));
            }
        });
    }

    /** 0 if the pair is not listed. */
    private static long markIn(Response response, Set<String> pair) {
        for (JsonNode link : response.json().path("links")) {
            if (link.path("pair").valueStream().map(JsonNode::asText).allMatch(pair::contains)) {
                return link.path("ts").asLong();
            }
        }
        return 0;
    }

    private static void checkMembers(Run run, Api api) throws IOException {
        List<Visit> linked = Stream.generate(run.traffic()::nextLookup)
                .limit(VISITS)
                .filter(visit -> visit.linkedAt() != Visit.NEVER)
                .toList();
        Workers.forEach(linked, READERS, visit -> {
            Visitor visitor = visit.visitor();
            Response response =
                    api.insist(Request.resolve(visitor.tenant().name(), visitor.cookie(), true, Read.LATEST));
            var members = new ArrayList<String>();
            response.json().path("identifiers").forEach(member -> members.add(member.asText()));
            if (!members.containsAll(List.of(visitor.cookie(), visitor.login()))) {
                run.violated(Promise.SAVED, visitor.cookie() + " was linked, yet resolves to " + response);
            } else if (!members.stream().allMatch(visitor::owns)) {
                run.violated(Promise.PREFIX, members + " mixes people whom no event linked");
            }
        });
    }
}
