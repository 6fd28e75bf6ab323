package io.idgraph.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.NodeOptions;
import io.idgraph.server.NodeProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class WarmUpTest {
    @Test
    void itRunsAfterOneThatWasKilledAndLeavesOnlyTheNodesOwnFiles(@TempDir Path data) throws Exception {
        NodeProcess.format(data);
        String[] own = data.toFile().list();
        NodeProcess.format(data.resolve("warm-up/warm-up-a"));

        WarmUp.run(
                NodeOptions.builder("a", data, data)
                        .seeds(Map.of("b", "127.0.0.1:1"))
                        .build(),
                Duration.ofSeconds(1));

        assertThat(data.toFile().list()).containsExactlyInAnyOrder(own);
        assertThat(NodeProcess.isCopy(data)).isFalse();
    }
}
