package io.idgraph.cli.data;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.PageOfLines;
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
        @Option(
                names = "--effective",
                description = "Only those that did more than repeat a link. They are kept longer.")
        private boolean effective;

        Log() {
            super("log", "events");
        }

        @Override
        Request withOptions(Request request) {
            return effective ? request.with("effective", true) : request;
        }
    }

    @Command(name = "changes", description = "Print how profiles were created, grown, merged and split, in order.")
    public static final class Changes extends Feed {
        private static final Duration LONG_POLL = Duration.ofSeconds(5);

        @Option(names = "--follow", description = "Keep waiting for more.")
        private boolean follow;

        Changes() {
            super("changes", "changes");
        }

        @Override
        Request withOptions(Request request) {
            return follow ? request.waiting(LONG_POLL) : request;
        }

        @Override
        boolean follows() {
            return follow;
        }
    }

    abstract static class Feed extends TenantScoped {
        private final String path;
        private final String field;

        @Option(
                names = "--after",
                paramLabel = "POSITION|CURSOR",
                description = "Start after this position, or at a cursor such as an export's. Default: 0.")
        private String start = "0";

        @Option(names = "--limit", paramLabel = "N", description = "Stop after about N entries. Default: at the end.")
        private long wanted = Long.MAX_VALUE;

        Feed(String path, String field) {
            this.path = path;
            this.field = field;
        }

        /** Whether it goes on after an empty page. That has a newer cursor, and the last one may be purged. */
        boolean follows() {
            return false;
        }

        abstract Request withOptions(Request request);

        @Override
        public Integer call() throws IOException {
            Tenant tenant = patientTenant(Duration.ofMinutes(1));
            long left = wanted;
            CompletableFuture<PageOfLines> next = fetch(tenant, start, left);
            for (PageOfLines page = join(next); page.count() > 0 || (follows() && left > 0); page = join(next)) {
                left -= page.count();
                // The next page is fetched while this one is printed.
                next = fetch(tenant, page.end(), left);
                terminal.out().write(page.lines());
                if (terminal.out().checkError()) {
                    return Exit.FAILED;
                }
            }
            return Exit.OK;
        }

        private CompletableFuture<PageOfLines> fetch(Tenant tenant, String after, long left) {
            Request request = withOptions(Request.get(path)
                    .with(after.matches("[cl]\\d.*") ? "cursor" : "after", after)
                    .with("limit", Math.min(left, PAGE)));
            return CompletableFuture.supplyAsync(
                    () -> left > 0 ? tenant.pageOfLines(request, field) : new PageOfLines("", 0, after));
        }

        private static PageOfLines join(CompletableFuture<PageOfLines> page) {
            try {
                return page.join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof IdgraphException rejected ? rejected : e;
            }
        }
    }
}
