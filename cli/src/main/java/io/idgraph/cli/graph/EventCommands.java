package io.idgraph.cli.graph;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import io.idgraph.connectors.file.Times;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** One command for each kind of event. */
public final class EventCommands {
    private EventCommands() {}

    @Command(name = "link", description = "Say that identifiers were seen together.")
    public static final class Link extends Send {
        @Option(names = "--confirmed", description = "Vouch that the emails and phones are this person's own.")
        private boolean confirmed;

        @Option(names = "--profiles", description = "Show the profile ID of the strongest identifier too.")
        private boolean profiles;

        @Override
        Request request() {
            return profiles ? super.request().with("profiles", true) : super.request();
        }

        @Override
        Event event() throws IOException {
            if (hasIdButNoTime()) {
                throw new IllegalArgumentException(
                        "a link is safe to repeat by its time, not by its ID; give --ts as well");
            }
            return confirmed ? super.event().asConfirmed() : super.event();
        }
    }

    @Command(name = "unlink", description = "Retract the links among identifiers.")
    public static final class Unlink extends Send {}

    @Command(name = "release", description = "Link identifiers despite type limits and shared devices.")
    public static final class Release extends Send {}

    @Command(name = "retry", description = "Try the held links among identifiers again.")
    public static final class Retry extends Send {}

    @Command(name = "block", description = "Cut identifiers off from everything, now and later.")
    public static final class Block extends Send {}

    @Command(name = "unblock", description = "Lift a block. Automatic repair then links again what it held.")
    public static final class Unblock extends Send {
        @Option(
                names = "--rejoin",
                description = "Where auto_repair is off, link again what the block cut or held back.")
        private boolean rejoin;

        @Override
        int send(Tenant tenant, Event event) throws IOException {
            if (!rejoin) {
                return super.send(tenant, event);
            }
            if (tenant.call(Request.get()).path("auto_repair").asBoolean()) {
                terminal.remark("Automatic repair rejoins what the block held, so --rejoin is not needed.");
                return super.send(tenant, event);
            }
            List<String> blockedBefore = hasOwnId() ? Rejoin.blockedAmong(tenant, event.identifiers()) : List.of();
            ObjectNode result = post(tenant, event);
            if (has(result, "refused")) {
                return show(result);
            }
            // Under a new ID, a duplicate is the client's own second attempt. Under the user's it may be an earlier
            // run's, with a later block in between. So only a block that has gone during this run is undone.
            if (!hasOwnId() || !has(result, "duplicate")) {
                new TreeMap<>(Rejoin.run(tenant, event.identifiers())).forEach(result::put);
                return show(result);
            }
            List<String> free = new ArrayList<>(event.identifiers());
            free.removeAll(Rejoin.blockedAmong(tenant, free));
            List<String> lifted = free.stream().filter(blockedBefore::contains).toList();
            if (lifted.isEmpty()) {
                terminal.remark(
                        "This unblock was saved before, so nothing is rejoined. To undo the last block, leave out --id.");
            } else {
                new TreeMap<>(Rejoin.run(tenant, lifted)).forEach(result::put);
            }
            show(result);
            free.removeAll(lifted);
            if (Rejoin.hasPairsWaiting(tenant, free)) {
                throw new IOException("a block that was lifted earlier has left pairs that still wait for a rejoin");
            }
            return Exit.OK;
        }
    }

    @Command(name = "unsuppress", description = "Let identifiers be linked again that erase --suppress keeps out.")
    public static final class Unsuppress extends Send {
        @Override
        int show(JsonNode result) throws IOException {
            int code = super.show(result);
            if (has(result, "duplicate")) {
                terminal.remark(
                        "This was saved before. To see whether a newer suppression stays, run it without --id.");
            }
            if (!has(result, "stale")) {
                return code;
            }
            terminal.remark("A newer suppression stays. To lift it, give a later --ts.");
            return Exit.REFUSED;
        }
    }

    /** Sends one event, whose op is the command's name. */
    abstract static class Send extends TenantScoped {
        @Parameters(arity = "1..*", paramLabel = "IDENTIFIER", description = "Such as email:ada@example.com")
        private List<String> identifiers = List.of();

        @Option(
                names = "--id",
                paramLabel = "ID",
                description = "The event's ID, which makes the command safe to repeat; a link needs --ts too."
                        + " Default: a new one.")
        private @Nullable String id;

        @Option(
                names = "--ts",
                paramLabel = "TIME",
                description = "Epoch milliseconds or RFC 3339. Default: the cluster's time.")
        private @Nullable String ts;

        @Spec
        @SuppressWarnings("NullAway.Init")
        private CommandSpec command;

        @Override
        public Integer call() throws IOException {
            Event event = event();
            return send(tenant().pinned(), event);
        }

        /** Returns the exit code. */
        int send(Tenant tenant, Event event) throws IOException {
            return show(post(tenant, event));
        }

        Request request() {
            return Request.of("POST", "events");
        }

        ObjectNode post(Tenant tenant, Event event) {
            return (ObjectNode) tenant.call(request().withJson(List.of(event))).requiredAt("/results/0");
        }

        static boolean has(JsonNode result, String status) {
            return result.path("status").asText().equals(status);
        }

        /** Returns the exit code. */
        int show(JsonNode result) throws IOException {
            terminal.show(result);
            return has(result, "refused") ? Exit.REFUSED : Exit.OK;
        }

        Event event() throws IOException {
            return new Event(command.name(), id == null ? UUID.randomUUID().toString() : id, millis(), identifiers);
        }

        boolean hasOwnId() {
            return id != null;
        }

        boolean hasIdButNoTime() {
            return id != null && ts == null;
        }

        /** Not this machine's time, which nobody has checked. Without any, each retry would count as later. */
        private long millis() throws IOException {
            if (ts == null) {
                return client().time()
                        .orElseThrow(
                                () -> new IOException(
                                        "the cluster gives no time: too few of its nodes have reached each other,"
                                                + " their clocks disagree, or they are older than 0.4.0. Mend that, or give --ts"));
            }
            // A longer number may be a date, or seconds.
            return ts.matches("\\d{1,6}")
                    ? Long.parseLong(ts)
                    : new Times(null, ZoneOffset.UTC)
                            .millis(ts)
                            .orElseThrow(() -> new IllegalArgumentException(
                                    "--ts takes epoch milliseconds or a time such as 2026-01-31T09:30:00Z"));
        }
    }
}
