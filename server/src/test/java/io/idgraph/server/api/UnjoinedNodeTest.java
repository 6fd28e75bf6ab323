package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node without a catalog would list no tenant, and take its cluster for one that was never upgraded. */
class UnjoinedNodeTest {
    @ParameterizedTest
    @CsvSource({"/v1/usage, 503", "/v1/audit, 503", "/healthz, 200"})
    void itAnswersOnlyForItself(String path, int status) throws IOException {
        try (var node = new StandInNode();
                RawClient client = node.connect()) {
            node.health.knowsCluster = false;
            node.returns.putAll(Map.of("cachedTenants", List.of(), "level", 1));

            assertThat(client.send(StandInNode.request("GET", path, "key", ""))
                            .read()
                            .status())
                    .isEqualTo(status);
        }
    }
}
