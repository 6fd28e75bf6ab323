package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.head;
import static io.idgraph.server.api.StandInNode.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key counts when its call takes effect, and not only when the call's head comes. */
class OpenCallsTest {
    private static final String KEY = "idg_" + "0".repeat(48);

    @AutoClose
    private final StandInNode node = new StandInNode();

    @AutoClose
    private final RawClient connection = node.connect();

    OpenCallsTest() throws IOException {
        node.returns.put("cachedKey", new KeyEntry(KeyHash.of(KEY), "t", KeyScope.ADMIN, 0, ""));
        node.returns.put("key", ServiceException.failed(Failure.NOT_FOUND, "revoked"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/tenants/t/events", "/v1/tenants/t/keys", "/v1/events", "/v1/batch"})
    void aBodyThatWasHeldBackUntilAfterTheRevocationIsRefused(String path) throws IOException {
        connection.send(head("POST", path, KEY, 2));
        TestCluster.await(() -> node.listener.requestsInFlight() == 1);
        revoke();

        assertThat(connection.send("{}").read().status()).isEqualTo(401);
    }

    @Test
    void aReadThatHasWaitedUntilAfterTheRevocationIsWithheld() throws IOException {
        node.answer("resolve", _ -> {
            revoke();
            return CompletableFuture.supplyAsync(
                    () -> new Resolution(1, List.of(new ProfileView("p", 1, 1, null))), node.loop);
        });

        assertThat(connection
                        .send(request("GET", "/v1/tenants/t/resolve?identifier=a:b", KEY, ""))
                        .read()
                        .status())
                .isEqualTo(401);
    }

    @Test
    void anExportEndsAtItsNextPage() throws IOException {
        var profile = new ProfileView("p", 1, 1, List.of(Identifier.of("login:a")));
        var pages = new ArrayDeque<>(List.of(List.of(profile), List.of(profile)));
        node.returns.put("export", completedFuture(StandInNode.exportOf(() -> {
            revoke();
            return completedFuture(pages.poll());
        })));

        connection.send("GET /v1/tenants/t/export HTTP/1.0\r\nAuthorization: Bearer " + KEY + "\r\n\r\n");

        assertThat(connection.readToEnd()).containsOnlyOnce("login:a").contains("unauthorized");
    }

    @Test
    void aDroppedAdminKeyIsRefusedOnItsOpenConnection() throws IOException {
        node.returns.remove("cachedKey"); // It would answer for any key.
        node.returns.put("resolve", completedFuture(new Resolution(1, List.of(new ProfileView("p", 1, 1, null)))));
        String lookup = "/v1/tenants/t/resolve?identifier=a:b&at_least=0";
        node.adminKeys.replace(List.of("next", "key"));
        assertThat(connection.send(request("GET", lookup, "key", "")).read().status())
                .isEqualTo(200);

        node.adminKeys.replace(List.of("next"));

        assertThat(connection.send(request("GET", lookup, "key", "")).read().status())
                .isEqualTo(401);
        node.client("next").get(lookup).ok();
    }

    @Test
    void aBodyThatWasHeldBackUntilTheAdminKeyWasDroppedIsRefused() throws IOException {
        connection.send(head("POST", "/v1/tenants/t/keys", "key", 2));
        TestCluster.await(() -> node.listener.requestsInFlight() == 1);
        node.adminKeys.replace(List.of("next"));

        assertThat(connection.send("{}").read().status()).isEqualTo(401);
    }

    @Test
    void anExportEndsOnceItsAdminKeyIsDropped() throws IOException {
        var profile = new ProfileView("p", 1, 1, List.of(Identifier.of("login:a")));
        var pages = new ArrayDeque<>(List.of(List.of(profile), List.of(profile)));
        node.returns.put("export", completedFuture(StandInNode.exportOf(() -> {
            node.adminKeys.replace(List.of("next"));
            return completedFuture(pages.poll());
        })));

        connection.send("GET /v1/tenants/t/export HTTP/1.0\r\nAuthorization: Bearer key\r\n\r\n");

        assertThat(connection.readToEnd()).containsOnlyOnce("login:a").contains("unauthorized");
    }

    @Test
    void anExportOutlastsASlowCheckOfItsKey() throws IOException {
        var key = new KeyEntry(KeyHash.of(KEY), "t", KeyScope.ADMIN, 0, "");
        var profile = new ProfileView("p", 1, 1, List.of(Identifier.of("login:a")));
        var pages = new ArrayDeque<>(List.of(List.of(profile)));
        // The check ends after the call's own 7 seconds.
        node.answer("key", _ -> CompletableFuture.supplyAsync(() -> key, delayedExecutor(3, SECONDS)));
        node.returns.put("export", completedFuture(StandInNode.exportOf(() -> {
            node.returns.remove("cachedKey");
            return CompletableFuture.supplyAsync(pages::poll, delayedExecutor(pages.isEmpty() ? 0 : 5, SECONDS));
        })));

        connection.send("GET /v1/tenants/t/export?end=true HTTP/1.0\r\nAuthorization: Bearer " + KEY + "\r\n\r\n");

        assertThat(connection.readToEnd()).contains("login:a", "\"end\"").doesNotContain("error");
    }

    @Test
    void anSdkCallIsAnsweredAlthoughItsKeyCannotBeChecked() throws IOException {
        node.returns.remove("cachedKey");
        node.returns.put("key", new CompletableFuture<>());

        assertThat(connection
                        .send(request("POST", "/v1/batch", KEY, "{}"))
                        .read()
                        .status())
                .isEqualTo(503);
    }

    private void revoke() {
        node.returns.remove("cachedKey");
    }
}
