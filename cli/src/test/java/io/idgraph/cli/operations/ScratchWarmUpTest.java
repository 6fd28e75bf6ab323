package io.idgraph.cli.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.NodeOptions;
import io.idgraph.server.NodeProcess;
import io.idgraph.testkit.field.Practice;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long")
class ScratchWarmUpTest {
    @Test
    void itRunsAfterOneThatWasKilledAndLeavesOnlyTheNodesOwnFilesAndLog(@TempDir Path data) throws Exception {
        NodeProcess.format(data);
        String[] own = data.toFile().list();
        NodeProcess.format(data.resolve("warm-up/warm-up-a"));

        NodeOptions real = NodeOptions.builder("a", data, data)
                .seeds(Map.of("b", "127.0.0.1:1"))
                .build();
        var warmUp = new ScratchWarmUp(real, Duration.ofHours(1));
        var rounds = new AtomicInteger();
        var log = new ByteArrayOutputStream();
        PrintStream stderr = System.err;

        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            warmUp.deleteFiles();
            warmUp.practise(() -> rounds.getAndIncrement() < Practice.ROUNDS);
        } finally {
            System.setErr(stderr);
        }

        assertThat(log.toString(UTF_8)).doesNotContain("warm-up-", "Leading group");
        assertThat(data.toFile().list()).containsExactlyInAnyOrder(own);
        assertThat(NodeProcess.isCopy(data)).isFalse();
    }

    @Test
    void itEndsWhenItsTimeIsOverThoughItIsStillWanted(@TempDir Path data) throws Exception {
        NodeOptions real = NodeOptions.builder("a", data, data)
                .seeds(Map.of("b", "127.0.0.1:1"))
                .build();
        var rounds = new AtomicInteger();

        new ScratchWarmUp(real, Duration.ofSeconds(1)).practise(() -> rounds.incrementAndGet() < Practice.ROUNDS);

        assertThat(rounds).as("a round takes longer than that").hasValueLessThanOrEqualTo(1);
        assertThat(data).isEmptyDirectory();
    }
}
