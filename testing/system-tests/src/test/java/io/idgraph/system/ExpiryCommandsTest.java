package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Change;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
class ExpiryCommandsTest {
    @Test
    void anUndatedImportExpiresOnlyWhenAskedAndIsThenLeftOut(@TempDir Path folder) throws IOException {
        Tenant tenant = SharedCluster.newTenant("undated", Map.of());
        Path file = Files.writeString(folder.resolve("people.csv"), "login,phone\nada,+14155550163\n");
        run("import -t undated " + file).succeeded();
        long imported = tenant.info().position();

        assertThat(run("tenant policy undated --expire-after-days phone=730").err())
                .contains("phone: 1");
        assertThatThrownBy(() -> tenant.expireAfter("phone", 730, false))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.code()).isEqualTo("undated"));
        Run asked = run("tenant policy undated --expire-after-days phone=730,cooky=9 --expire-undated")
                .succeeded();

        assertThat(asked.err()).contains("Warning", "cooky");
        List<Change> changes = tenant.changes(imported, Duration.ofSeconds(30));
        assertThat(changes)
                .map(change -> change.kind() + change.removed())
                .containsExactly("shrunk[phone:+14155550163]");
        assertThat(run("import -t undated " + file).succeeded().err()).contains("left out as expired: 1");
        assertThat(tenant.stopExpiring("cooky").expireAfterDays()).isEqualTo(Map.of("phone", 730));
        assertThat(tenant.info().horizons()).containsKey("phone");
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }
}
