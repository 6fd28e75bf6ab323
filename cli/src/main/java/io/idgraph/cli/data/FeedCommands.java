package io.idgraph.cli.data;

import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that print a tenant's history as JSON Lines. */
public final class FeedCommands {
    private static final int PAGE = 10_000;

    private FeedCommands() {}

    @Command(name = "log", description = "Print the saved events, in order.")
    public static final class Log extends Feed {
        @Option(names = "--effective", description = "Only those that did more than raise marks. They are kept longer.")
        private boolean effective;

        @Override
        JsonNode page(Tenant tenant, long after, long limit) {
            return tenant.call(Request.get("log")
                            .with("after", after)
                            .with("limit", limit)
                            .with("effective", effective))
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
            long left = wanted;
            CompletableFuture<JsonNode> next = fetch(tenant, start, left);
            ObjectWriter json = new ObjectMapper()
                    .writer()
                    .withRootValueSeparator("\n")
                    .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                    .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
            for (JsonNode page = join(next); !page.isEmpty(); page = join(next)) {
                left -= page.size();
                // The next page is fetched while this one is printed.
                next = fetch(tenant, page.get(page.size() - 1).path("position").asLong(), left);
                if (!print(json, page)) {
                    return Exit.FAILED;
                }
            }
            return Exit.OK;
        }

        private CompletableFuture<JsonNode> fetch(Tenant tenant, long after, long left) {
            return CompletableFuture.supplyAsync(
                    () -> left > 0 ? page(tenant, after, Math.min(left, PAGE)) : MissingNode.getInstance());
        }

        private static JsonNode join(CompletableFuture<JsonNode> page) {
            try {
                return page.join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof IdgraphException rejected ? rejected : e;
            }
        }

        /** False once nobody reads the output. */
        private boolean print(ObjectWriter json, JsonNode page) throws IOException {
            try (SequenceWriter lines = json.writeValues(terminal.out())) {
                lines.writeAll(page);
            }
            terminal.out().println();
            return !terminal.out().checkError();
        }
    }
}
