package io.idgraph.server.http;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.system.SystemLoop;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLoopTest {
    @Test
    void threeLoopsAndTwoLookupThreadsAllGetEqualShares() {
        try (var first = new SystemLoop();
                var second = first.sibling();
                var third = first.sibling();
                var threads = new HttpThreads(List.of(first, second, third), HttpLimits.forMemory(1L << 30))) {
            List<ConnectionLoop> connections =
                    Stream.generate(() -> new ConnectionLoop(threads)).limit(12).toList();

            assertThat(connections.stream()
                            .collect(groupingBy(ConnectionLoop::index, counting()))
                            .values())
                    .containsExactly(4L, 4L, 4L);
            assertThat(connections.stream()
                            .collect(groupingBy(ConnectionLoop::forLookups, counting()))
                            .values())
                    .containsExactly(6L, 6L);
        }
    }
}
