package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.server.TestClient;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class RecoverCallTest {
    private static final String PATH = "/v1/tenants/t/recover";
    private static final int EXACT = 1;

    @Test
    void onlyACallThatAsksForASalvageGetsOne() throws IOException {
        try (var node = new StandInNode()) {
            node.answer("recover", _ -> progressAt(EXACT));
            node.answer("salvage", arguments -> progressAt(((PolicyChange) arguments[1]).maxProfileSize()));
            TestClient client = node.client("key");

            assertThat(positionAfter(client, "{'discard': false, 'salvage': true, 'policy': {'max_profile_size': 7}}"))
                    .isEqualTo(7);
            assertThat(positionAfter(client, "{'discard': false, 'salvage': false}"))
                    .isEqualTo(EXACT);
            assertThat(positionAfter(client, "{'discard': false}")).isEqualTo(EXACT);
            assertThat(post(client, "{'discard': true, 'salvage': true}").status())
                    .isEqualTo(400);
            assertThat(post(client, "{'discard': false, 'salvage': 'yes'}").status())
                    .isEqualTo(400);
        }
    }

    private static Object progressAt(long position) {
        return completedFuture(new RecoveryProgress(true, position, position));
    }

    private static int positionAfter(TestClient client, String body) {
        return post(client, body).ok().get("position").intValue();
    }

    private static TestClient.Reply post(TestClient client, String body) {
        return client.post(PATH, body.replace('\'', '"'));
    }
}
