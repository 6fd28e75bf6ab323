package io.idgraph.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Request;
import io.idgraph.client.Tenant;
import io.idgraph.connectors.file.GroupedRows;
import io.idgraph.connectors.file.LoginSample;
import io.idgraph.connectors.file.Target;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.policy.Policy;
import java.io.IOException;
import java.io.UncheckedIOException;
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

    /** A dry run of some files needs no cluster, so the client is made at its first use. */
    interface Connector {
        IdgraphClient connect() throws IOException;
    }

    private record ForChecks(boolean confirmsEmails, List<String> sharedTypes) {}

    private final Connector connector;
    private final Terminal terminal;
    private final boolean isDryRun;
    private final Map<String, Normalisation> spellings = new HashMap<>();
    private final Map<String, ForChecks> forChecks = new HashMap<>();
    private final Set<String> named = new HashSet<>();
    private final Set<String> remarked = ConcurrentHashMap.newKeySet();
    private final Map<String, Boolean> hasIdentifiers = new ConcurrentHashMap<>();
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

    /** It may be asked from any thread. */
    LoginSample.Known known(String name) {
        return (identifiers, withMembers) -> {
            try {
                Tenant tenant = client().tenant(name);
                if (hasIdentifiers.computeIfAbsent(name, _ -> tenant.info().identifiers() > 0)) {
                    return tenant.resolveAll(identifiers, withMembers);
                }
            } catch (IdgraphException e) {
                goOnWithout(e, "The file's logins are not compared with the tenant's");
                hasIdentifiers.put(name, false);
            }
            return Collections.nCopies(identifiers.size(), Optional.empty());
        };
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
        return new GroupedRows.Terms(spelling(name), limits, sizeMax, aliasTypes);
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
