package io.idgraph.testkit.clients;

import io.idgraph.testkit.history.ChangePage;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.model.Change;
import java.io.IOException;
import java.util.List;

/** Copies a tenant's log and changes into its history as they grow, since the cluster keeps only the newest. */
final class Feeds {
    private static final int PAGE = 1000;

    /** A way to make a call. */
    interface Caller {
        Response call(Request request) throws IOException;
    }

    private final String tenant;
    private final History history;
    private long changesEnd;

    Feeds(String tenant, History history) {
        this.tenant = tenant;
        this.history = history;
    }

    /** Reads the next page of each, and returns the size of the larger. A call that asks for a retry reads nothing. */
    int advance(Caller caller) throws IOException {
        Response log = caller.call(Request.log(tenant, history.logEnd(), PAGE));
        List<LogEntry> entries = isPage(log) ? Answers.log(log) : List.of();
        history.addLog(entries);

        Response feed = caller.call(Request.changes(tenant, changesEnd, PAGE));
        List<Change<String>> changes = isPage(feed) ? Answers.changes(feed) : List.of();
        if (!changes.isEmpty()) {
            history.add(new ChangePage(changesEnd, changes));
            changesEnd = changes.getLast().position();
        }
        return Math.max(entries.size(), changes.size());
    }

    private boolean isPage(Response response) throws IOException {
        if (response.isOk() || response.asksForRetry()) {
            return response.isOk();
        }
        throw new IOException("the log or changes of " + tenant + " were answered " + response);
    }
}
