package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ColdStartTest {
    /** Every HTTP thread would wait for these, and meanwhile read no request and run no timer. */
    @Test
    void aNodeHasBuiltItsScreensBeforeTheFirstEventComes(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.onFreePorts(directory, 3)) {
            cluster.up(3);

            assertThat(initialisedClasses(cluster.process(0).orElseThrow()))
                    .contains("FillerDigests", "Fillers", "PhoneScreen");
        }
    }

    private static List<String> initialisedClasses(ProcessHandle node) throws IOException {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        Process listing = new ProcessBuilder(jcmd.toString(), Long.toString(node.pid()), "VM.classes").start();
        return new String(listing.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.contains("fully_initialized") && line.contains("io.idgraph.graph.identifier."))
                .map(line -> line.substring(line.lastIndexOf('.') + 1).strip())
                .toList();
    }
}
