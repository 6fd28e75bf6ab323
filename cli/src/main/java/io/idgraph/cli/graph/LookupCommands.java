package io.idgraph.cli.graph;

import io.idgraph.client.Request;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that answer who an identifier is, and why. */
public final class LookupCommands {
    private LookupCommands() {}

    abstract static class Lookup extends OneCall {
        @Mixin
        MemberOptions members = new MemberOptions();

        @Option(
                names = "--at-least",
                paramLabel = "POSITION",
                description = "Let any replica answer that has reached this position.")
        @Nullable
        Long atLeast;

        Request withOptions(Request request) {
            return members.addTo(request).with("at_least", atLeast);
        }
    }

    @Command(name = "resolve", description = "Find the profile of each identifier.")
    public static final class Resolve extends Lookup {
        @Parameters(arity = "1..*", paramLabel = "IDENTIFIER", description = "Several are read at one position.")
        private List<String> identifiers = List.of();

        @Option(
                names = "--pick",
                paramLabel = "strongest",
                description = "Give one profile: the strongest identifier's, or none if that is unknown.")
        private @Nullable String pick;

        @Override
        Request request() {
            if (identifiers.size() == 1 && pick == null) {
                return withOptions(Request.get("resolve").with("identifier", identifiers.getFirst()));
            }
            Map<String, Object> body = new LinkedHashMap<>(Map.of("identifiers", identifiers));
            body.put("pick", pick);
            body.put("at_least", atLeast);
            return Request.of("POST", "resolve").withJson(members.addTo(body));
        }
    }

    @Command(name = "profile", description = "Find a profile by its ID, also after it was merged away.")
    public static final class ProfileById extends Lookup {
        @Parameters(paramLabel = "ID", description = "A profile ID.")
        private String id = "";

        @Override
        Request request() {
            return withOptions(Request.get("profiles", id));
        }
    }

    @Command(name = "explain", description = "Show the chain of links that makes two identifiers one person.")
    public static final class Explain extends OneCall {
        @Parameters(index = "0", paramLabel = "FROM", description = "An identifier.")
        private String from = "";

        @Parameters(index = "1", paramLabel = "TO", description = "Another identifier.")
        private String to = "";

        @Override
        Request request() {
            return Request.get("explain").with("from", from).with("to", to);
        }
    }

    @Command(name = "subject", description = "Show all that is kept on a person, for an access request.")
    public static final class Subject extends OneCall {
        @Parameters(paramLabel = "IDENTIFIER", description = "Any of the person's identifiers.")
        private String identifier = "";

        @Override
        Request request() {
            return Request.get("subject").with("identifier", identifier);
        }
    }
}
