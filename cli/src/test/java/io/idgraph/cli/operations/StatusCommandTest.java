package io.idgraph.cli.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.ClusterInfo;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
    @ParameterizedTest
    @CsvSource({"up, with no leader for [1]", "unknown, whose leaders are unknown"})
    void aShardIsCalledLeaderlessOnlyIfSomebodyWouldKnow(String state, String told) {
        var cluster = new ClusterInfo(
                List.of(new ClusterInfo.Node("a", null, state, 0, 2, 4)),
                List.of(new ClusterInfo.Shard("1", null, List.of("a"))),
                List.of(),
                4);

        assertThat(StatusCommand.leadersOf(cluster)).startsWith(told);
    }
}
