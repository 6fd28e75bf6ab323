package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sets a cluster up by hand, as on real machines. */
@Tag("long")
class DeploymentTest {
    @TempDir
    Path directory;

    @Test
    void credentialsInitAndNodeMakeAClusterThatOnlyItsOwnAuthorityVouchesFor() throws IOException {
        try (var cluster = new TlsCluster(directory)) {
            URI url = cluster.url(0);
            String key = cluster.adminKey();

            Tenant tenant = IdgraphClient.builder(List.of(url), key)
                    .caFile(cluster.credentials().resolve("ca.crt"))
                    .build()
                    .tenant("secure");
            tenant.put(Map.of());
            tenant.send(List.of(Event.link(1, "login:a", "cookie:a")));

            assertThat(tenant.resolve("cookie:a").orElseThrow().size()).isEqualTo(2);
            Path otherAuthority = credentials("theirs").resolve("ca.crt");
            assertThat(Run.of("status", "--url=" + url, "--key=" + key, "--ca-file=" + otherAuthority)
                            .err())
                    .contains("is not trusted");
        }
    }

    @Test
    @Tag("long")
    void aSeedWithAnotherAuthoritysCertificateIsPassedOver() throws IOException {
        try (var ours = new TlsCluster(Files.createDirectory(directory.resolve("ours")));
                var theirs = new TlsCluster(Files.createDirectory(directory.resolve("theirs")))) {
            clientOf(ours, ours.url(0)).tenantNames();
            clientOf(theirs, theirs.url(0)).tenantNames();

            // A client begins at a random seed.
            for (int i = 0; i < 20; i++) {
                assertThat(clientOf(ours, theirs.url(0), ours.url(0)).tenantNames())
                        .isEmpty();
            }
            assertThatExceptionOfType(IdgraphException.class)
                    .isThrownBy(clientOf(ours, theirs.url(0), theirs.url(1))::tenantNames)
                    .matches(failure -> failure.code().equals("untrusted"));
        }
    }

    private static IdgraphClient clientOf(TlsCluster cluster, URI... seeds) throws IOException {
        return IdgraphClient.builder(List.of(seeds), cluster.adminKey())
                .caFile(cluster.credentials().resolve("ca.crt"))
                .build();
    }

    @Test
    void aDiskIsFormattedOnlyOnce() {
        Run.of("init", "--data=" + directory).succeeded();

        assertThat(Run.of("init", "--data=" + directory).exitCode()).isEqualTo(Exit.FAILED);
    }

    private Path credentials(String name) {
        Path made = directory.resolve(name);
        Run.of("credentials", made.toString(), "--hosts=127.0.0.1").succeeded();
        return made;
    }
}
