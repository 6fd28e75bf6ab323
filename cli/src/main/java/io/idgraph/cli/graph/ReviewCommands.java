package io.idgraph.cli.graph;

import io.idgraph.client.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that list what may need an operator's attention. */
public final class ReviewCommands {
    private ReviewCommands() {}

    abstract static class Paged extends OneCall {
        @Option(names = "--limit", paramLabel = "N", description = "The most entries to show.")
        private @Nullable Integer limit;

        @Option(names = "--cursor", paramLabel = "CURSOR", description = "Go on from the cursor of an earlier answer.")
        private @Nullable String cursor;

        Request page(String list) {
            return Request.get(list).with("limit", limit).with("cursor", cursor);
        }
    }

    @Command(name = "held", description = "List the links that were held back, and why.")
    public static final class Held extends Paged {
        @Parameters(arity = "0..1", paramLabel = "IDENTIFIER", description = "Only those of this identifier.")
        private @Nullable String identifier;

        @Override
        Request request() {
            return page("held").with("identifier", identifier).with("details", true);
        }
    }

    @Command(name = "blocked", description = "List the blocked identifiers.")
    public static final class Blocked extends Paged {
        @Override
        Request request() {
            return page("blocked");
        }
    }

    @Command(name = "hotspots", description = "List the largest profiles and the busiest hubs.")
    public static final class Hotspots extends OneCall {
        @Override
        Request request() {
            return Request.get("hotspots");
        }
    }

    @Command(name = "refusals", description = "List the events that were refused lately.")
    public static final class Refusals extends OneCall {
        @Override
        Request request() {
            return Request.get("refusals");
        }
    }
}
