package io.idgraph.testkit.bench;

import io.idgraph.testkit.history.LogEntry;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The entries of a tenant's log that no acknowledgment names: repairs, and first copies of resent requests. */
final class UnacknowledgedLog {
    private static final int PAGE = 1000;
    /** By then an entry's acknowledgment has nearly always come, and the cluster still keeps the entry. */
    private static final int POSITIONS_BEHIND = 200_000;

    private final Api api;
    private final String tenant;
    /** The first and last position of each request that was saved in one piece. */
    private final NavigableMap<Long, Long> acknowledged = new ConcurrentSkipListMap<>();

    private final NavigableMap<Long, LogEntry> kept = new TreeMap<>();
    private long keptUpTo;

    UnacknowledgedLog(Api api, String tenant, long createdAt) {
        this.api = api;
        this.tenant = tenant;
        this.keptUpTo = createdAt;
    }

    /** Safe for any thread. */
    void acknowledged(long first, long last, int events) {
        if (last - first + 1 == events) {
            acknowledged.put(first, last);
        }
    }

    /** Copies the older gaps between acknowledgments, before the cluster drops them. */
    void keep() throws IOException {
        if (acknowledged.isEmpty()) {
            return;
        }
        for (var range :
                acknowledged.headMap(acknowledged.lastKey() - POSITIONS_BEHIND).entrySet()) {
            long end = range.getKey();
            for (var page = fetch(keptUpTo, end); !page.isEmpty(); page = fetch(keptUpTo, end)) {
                page.forEach(entry -> kept.put(entry.position(), entry));
                keptUpTo = page.getLast().position();
            }
            keptUpTo = Math.max(keptUpTo, range.getValue());
            acknowledged.remove(range.getKey());
        }
    }

    /** The next few entries between two positions; empty if there are none. */
    List<LogEntry> between(long after, long before) throws IOException {
        if (after + 1 >= before) {
            return List.of();
        }
        return after < keptUpTo && kept.containsKey(after + 1)
                ? List.copyOf(kept.subMap(after, false, before, false).values())
                : fetch(after, before);
    }

    private List<LogEntry> fetch(long after, long before) throws IOException {
        if (after + 1 >= before) {
            return List.of();
        }
        int limit = (int) Math.min(PAGE, before - after - 1);
        return Answers.log(api.require(Request.log(tenant, after, limit))).stream()
                .filter(entry -> entry.position() < before)
                .toList();
    }
}
