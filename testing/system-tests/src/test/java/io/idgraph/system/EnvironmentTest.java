package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.Tenant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a command takes from the shell that it is run in. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class EnvironmentTest {
    @Test
    void aDirectoryOnTheCommandLineBeatsAnExportedCluster() throws Exception {
        Tenant tenant = SharedCluster.newTenant("by-dir", Map.of());
        ProcessBuilder command = Run.process(
                SharedCluster.SHORT_LIVED_JVM, List.of(SharedCluster.command("link", "-t=by-dir", "login:ada")));
        command.environment().put("IDGRAPH_URL", "not a cluster");
        command.environment().put("IDGRAPH_KEY", "another-clusters-key");

        Process process = command.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(tenant.resolve("login:ada")).isPresent();
    }

    @Test
    void anArgumentThatTheLocaleGarbledIsRefused() {
        Tenant tenant = SharedCluster.newTenant("by-locale", Map.of());

        Run run = Run.onSharedCluster("link", "-t=by-locale", "login:jos\uFFFD\uFFFD");

        assertThat(run.err()).contains("locale");
        assertThat(tenant.info().identifiers()).isZero();
    }
}
