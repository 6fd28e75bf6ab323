package io.idgraph.system;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.Keys;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One three-process cluster for all tests that do it no harm. Each makes tenants of its own. */
final class SharedCluster implements BeforeAllCallback {
    /** Tests are over before the optimising compiler would pay for itself. */
    static final List<String> SHORT_LIVED_JVM = List.of("-XX:TieredStopAtLevel=1");

    private static Path directory;
    private static LocalCluster cluster;
    private static IdgraphClient client;

    @Override
    public void beforeAll(ExtensionContext context) {
        // JUnit closes what is in the root store once the last test has run.
        context.getRoot()
                .getStore(ExtensionContext.Namespace.GLOBAL)
                .computeIfAbsent(SharedCluster.class, _ -> start());
    }

    static LocalCluster cluster() {
        return cluster;
    }

    static IdgraphClient client() {
        return client;
    }

    static IdgraphClient clientWith(Keys.Key key) {
        return IdgraphClient.builder(cluster.urls(), key.key()).build();
    }

    static Tenant newTenant(String name, Map<String, ?> policy) {
        Tenant tenant = client.tenant(name);
        tenant.put(policy);
        return tenant;
    }

    /** The arguments of a command, pointed at this cluster. */
    static String[] command(String... arguments) {
        List<String> all = new ArrayList<>(List.of(arguments));
        all.add("--dir=" + directory);
        return all.toArray(String[]::new);
    }

    /** Its files stay under target/, for a look at the logs after a failure. */
    private static LocalCluster start() {
        try {
            directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "cluster-");
            cluster = LocalCluster.onFreePorts(directory, LocalCluster.FOUNDERS).jvmOptions(_ -> SHORT_LIVED_JVM);
            try {
                cluster.up(LocalCluster.FOUNDERS);
            } catch (IOException e) {
                cluster.down();
                throw e;
            }
            client = cluster.client();
            return cluster;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
