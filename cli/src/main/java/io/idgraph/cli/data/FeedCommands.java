package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cli.Exit;
import io.idgraph.cli.TenantScoped;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that print a tenant's history as JSON Lines. */
public final class FeedCommands {
    private static final int PAGE = 10_000;

    private FeedCommands() {}

    @Command(name = "log", description = "Print the saved events, in order.")
    public static final class Log extends Feed {
        @Override
        JsonNode page(Tenant tenant, long after, long limit) {
            return tenant.call(Request.get("log").with("after", after).with("limit", limit))
                    .path("events");
        }
    }

    @Command(name = "changes", description = "Print how profiles were created, grown, merged and split, in order.")
    public static final class Changes extends Feed {
        private static final Duration LONG_POLL = Duration.ofSeconds(5);

        @Option(names = "--follow", description = "Keep waiting for more.")
        private boolean follow;

        @Override
        JsonNode page(Tenant tenant, long after, long limit) {
            Request request = Request.get("changes").with("after", after).with("limit", limit);
            JsonNode changes;
            do {
                changes = tenant.call(follow ? request.waiting(LONG_POLL) : request)
                        .path("changes");
            } while (follow && changes.isEmpty());
            return changes;
        }
    }

    abstract static class Feed extends TenantScoped {
        @Option(names = "--after", paramLabel = "POSITION", description = "Start after this position. Default: 0.")
        private long start;

        @Option(names = "--limit", paramLabel = "N", description = "Stop after about N entries. Default: at the end.")
        private long wanted = Long.MAX_VALUE;

        /** Empty at the end. */
        abstract JsonNode page(Tenant tenant, long after, long limit);

        @Override
        public Integer call() throws IOException {
            Tenant tenant = patientTenant(Duration.ofMinutes(1));
            long after = start;
            for (long left = wanted; left > 0 && !terminal.out().checkError(); ) {
                JsonNode page = page(tenant, after, Math.min(left, PAGE));
                if (page.isEmpty()) {
                    break;
                }
                for (JsonNode entry : page) {
                    terminal.out().append(entry.toString()).append('\n');
                    after = entry.path("position").asLong();
                }
                left -= page.size();
            }
            return Exit.OK;
        }
    }
}
