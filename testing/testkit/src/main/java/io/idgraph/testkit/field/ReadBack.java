package io.idgraph.testkit.field;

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
import java.util.stream.Stream;

/** After a run, lists the members of some visitors' profiles: each has its login, and nobody else's identifiers. */
final class ReadBack {
    private static final int VISITS = 1000;
    private static final int READERS = 8;

    private ReadBack() {}

    static void check(Run run, Api api) throws IOException {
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
