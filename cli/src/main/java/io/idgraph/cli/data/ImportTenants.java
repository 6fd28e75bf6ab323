package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Profile;
import io.idgraph.client.Request;
import io.idgraph.client.Subject;
import io.idgraph.client.Tenant;
import io.idgraph.connectors.file.Destination;
import io.idgraph.connectors.file.GroupedRows;
import io.idgraph.connectors.file.Known;
import io.idgraph.connectors.file.Target;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.Ranking;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an import asks the cluster about its tenants, as far as its key may read. */
final class ImportTenants {
    /** Bounds the memory that a wrong column takes, where the key cannot list the tenants. */
    private static final int TENANTS_MAX = 200_000;

    private static final Duration LONG_IMPORT = Duration.ofHours(6);

    /** A dry run of some files needs no cluster, so the client is made at its first use. */
    interface Connector {
        IdgraphClient connect() throws IOException;
    }

    /** A tenant as the import first found it. A dry run takes one that it cannot reach for absent. */
    private enum Start {
        FILLED,
        EMPTY,
        ABSENT,
        UNREADABLE
    }

    private record ForChecks(boolean confirmsEmails, List<String> sharedTypes) {}

    private final Connector connector;
    private final Terminal terminal;
    private final boolean isDryRun;
    private final Map<String, Normalisation> spellings = new HashMap<>();
    private final Map<String, ForChecks> forChecks = new HashMap<>();
    private final Set<String> named = new HashSet<>();
    private final Set<String> remarked = ConcurrentHashMap.newKeySet();
    private final Map<String, Start> starts = new ConcurrentHashMap<>();
    private @Nullable IdgraphClient client;
    private @Nullable Set<String> existing;

    ImportTenants(Connector connector, Terminal terminal, boolean isDryRun) {
        this.connector = connector;
        this.terminal = terminal;
        this.isDryRun = isDryRun;
    }

    synchronized IdgraphClient client() {
        try {
            if (client == null) {
                client = connector.connect();
            }
            return client;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void list() {
        try {
            existing = Set.copyOf(client().tenantNames());
        } catch (IdgraphException e) {
            goOnWithout(e, "Unknown tenants are found only once their rows are sent");
        }
    }

    /** Null if there is known to be no such tenant. */
    @Nullable
    Target target(String name) {
        if (!Tenant.isName(name) || (existing != null && !existing.contains(name))) {
            return null;
        }
        if (existing == null && named.add(name) && named.size() > TENANTS_MAX) {
            throw new IllegalArgumentException(
                    "the rows name over " + TENANTS_MAX + " tenants; is --tenant-from right?");
        }
        return new Target(name, () -> spelling(name));
    }

    /** For the checks, which may ask it from any thread. */
    Known knownBefore(String name) {
        Destination tenant = destination(name);
        return (identifiers, withMembers) -> {
            if (!tenant.isReadable()) {
                remarkOnce("This key cannot read, so the file's logins are not compared with the tenant's.");
            }
            return tenant.wasEmpty() ? none(identifiers) : tenant.resolveAll(identifiers, withMembers);
        };
    }

    void prepareForGroups(String name) {
        if (!destination(name).isReadable()) {
            remarkOnce("This key cannot read. So a group may join profiles that an unlink has parted, and no identifier"
                    + " counts as seen later than its group's strongest.");
        }
    }

    Destination destination(String name) {
        return new Destination() {
            @Override
            public boolean isReadable() {
                return startOf(name) != Start.UNREADABLE;
            }

            @Override
            public boolean wasEmpty() {
                return startOf(name) != Start.FILLED;
            }

            @Override
            public List<Optional<Profile>> resolveAll(List<String> identifiers, boolean withMembers) {
                Start start = startOf(name);
                return start == Start.UNREADABLE || start == Start.ABSENT
                        ? none(identifiers)
                        : client().tenant(name).resolveAll(identifiers, withMembers);
            }

            @Override
            public boolean mayBeginAnotherName() {
                return existing == null
                        || existing.stream().anyMatch(other -> other.startsWith(name) && !other.equals(name));
            }

            // One page has all of a person's, and a hub's pairs are held in any case.
            @Override
            public List<String> heldWith(String identifier) {
                return client().tenant(name)
                        .call(Request.get("held").with("identifier", identifier).with("limit", LOOKUPS_PER_CALL))
                        .path("held")
                        .valueStream()
                        .flatMap(hold -> textsOf(hold.path("pair")).stream())
                        .filter(end -> !end.equals(identifier))
                        .toList();
            }

            @Override
            public List<List<String>> retractedPairs(List<String> identifiers) {
                try {
                    return client().tenant(name).retractions(identifiers).stream()
                            .map(Subject.Retraction::pair)
                            .toList();
                } catch (IdgraphException e) {
                    if (!e.code().equals("not_found")) {
                        throw e;
                    }
                    throw new UncheckedIOException(new IOException(
                            "a group would merge profiles that an unlink may have parted, and only a node of 0.6.1 or later can"
                                    + " tell. Import the table again once all are upgraded",
                            e));
                }
            }
        };
    }

    private Start startOf(String name) {
        return starts.computeIfAbsent(name, _ -> {
            try {
                return client().tenant(name).info().identifiers() > 0 ? Start.FILLED : Start.EMPTY;
            } catch (IdgraphException e) {
                if (e.status() == 403) {
                    return Start.UNREADABLE;
                }
                goOnWithout(e, "The file's logins are not compared with the tenant's");
                return Start.ABSENT;
            }
        });
    }

    private static List<Optional<Profile>> none(List<String> identifiers) {
        return Collections.nCopies(identifiers.size(), Optional.empty());
    }

    void remarkOnce(String remark) {
        if (remarked.add(remark)) {
            terminal.remark(remark);
        }
    }

    Normalisation spelling(String name) {
        return spellings.computeIfAbsent(name, _ -> {
            try {
                JsonNode policy = client().tenant(name).call(Request.get());
                return new Normalisation(
                        policy.path("phone_region").textValue(),
                        policy.path("hashed_emails").asBoolean());
            } catch (IdgraphException e) {
                goOnWithout(e, "Phones are checked and repaired without the tenant's region, which cannot be read");
                return new Normalisation(null, false);
            }
        });
    }

    /** Without the policy, grouping takes the default's limits, but sends no alias: as any other type it would join people. */
    GroupedRows.Terms terms(String name, @Nullable String aliasType) {
        JsonNode policy = MissingNode.getInstance();
        try {
            policy = client().tenant(name).call(Request.get());
        } catch (IdgraphException e) {
            if (aliasType != null) {
                throw e;
            }
            goOnWithout(e, "Groups are held to the default limits, since the tenant's cannot be read");
        }
        List<String> aliasTypes = textsOf(policy.path("alias_types"));
        if (aliasType != null && !aliasTypes.contains(aliasType)) {
            throw new UncheckedIOException(new IOException(
                    "nothing was imported, because %2$s is not among the alias_types of %1$s. Add it with: idgraph tenant policy %1$s --alias-types %3$s"
                            .formatted(
                                    name,
                                    aliasType,
                                    Stream.concat(aliasTypes.stream(), Stream.of(aliasType))
                                            .collect(Collectors.joining(",")))));
        }
        Map<String, Integer> limits = new TreeMap<>(policy.isMissingNode() ? Policy.DEFAULT.limits() : Map.of());
        policy.path("limits").forEachEntry((type, most) -> limits.put(type, most.asInt()));
        int sizeMax = policy.path("max_profile_size").asInt(Policy.DEFAULT.maxProfileSize());
        Ranking ranking = policy.isMissingNode()
                ? Ranking.DEFAULT
                : new Ranking(
                        textsOf(policy.path("weak_types")),
                        aliasTypes,
                        policy.path("hashed_emails").asBoolean());
        return new GroupedRows.Terms(spelling(name), limits, sizeMax, ranking, cutOffsOf(policy));
    }

    /** A horizon follows the clock, also during a long import, and stays once its type no longer expires. */
    private static Map<String, Long> cutOffsOf(JsonNode tenant) {
        Map<String, Long> cutOffs = new HashMap<>();
        tenant.path("horizons").forEachEntry((type, horizon) -> cutOffs.put(type, horizon.asLong() + 1));
        tenant.path("expire_after_days")
                .forEachEntry((type, days) -> cutOffs.merge(
                        type,
                        Instant.now()
                                .minus(Duration.ofDays(days.asLong()))
                                .plus(LONG_IMPORT)
                                .toEpochMilli(),
                        Math::max));
        return cutOffs;
    }

    boolean confirmsEmails(String name) {
        return forChecks(name).confirmsEmails;
    }

    boolean joinsPeople(String name, String type) {
        return !forChecks(name).sharedTypes.contains(type);
    }

    /** A policy that cannot be read is taken for the default. This changes no event, so an outage is left to the sending. */
    private ForChecks forChecks(String name) {
        return forChecks.computeIfAbsent(name, _ -> {
            try {
                JsonNode policy = client().tenant(name).call(Request.get());
                List<String> shared = new ArrayList<>(textsOf(policy.path("weak_types")));
                shared.addAll(textsOf(policy.path("alias_types")));
                return new ForChecks(policy.path("confirm_emails").asBoolean(true), shared);
            } catch (IdgraphException unreadable) {
                return new ForChecks(true, List.of());
            }
        });
    }

    private static List<String> textsOf(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    /** An outage must not change what is sent, so only a dry run goes on after one. */
    private void goOnWithout(IdgraphException failure, String consequence) {
        if (!isDryRun && failure.status() != 403 && failure.status() != 404) {
            throw failure;
        }
        if (remarked.add(consequence)) {
            terminal.remark(consequence + ": " + failure.getMessage());
        }
    }
}
