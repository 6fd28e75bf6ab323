package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Metering.QuotaSet;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An admin who has hung up may have made a later change, however briefly the node stood still. */
class GivenUpCallsTest {
    @ParameterizedTest
    @CsvSource({"false, 200", "true, 503"})
    void aChangeIsMadeOnlyIfItsClientStillWaits(boolean hangsUp, int status) throws IOException {
        try (var node = new StandInNode();
                RawClient client = node.connect()) {
            node.returns.put("setQuota", completedFuture(new QuotaSet(Quota.NONE, List.of())));
            var standsStill = new CompletableFuture<Void>();
            var goesOn = new CompletableFuture<Void>();
            Object tenant = node.returns.get("cachedTenant");
            // The connection's own thread looks the stated tenant up.
            node.answer("cachedTenant", _ -> {
                standsStill.complete(null);
                goesOn.join();
                return tenant;
            });

            String path = "/v1/tenants/t/quota?tenant_id="
                    + ((TenantEntry) tenant).lineage().text();
            client.send(StandInNode.request("PUT", path, "key", "{\"identifiers\":1}"));
            standsStill.join();
            if (hangsUp) {
                client.endOutput();
            }
            goesOn.complete(null);

            assertThat(client.read().status()).isEqualTo(status);
        }
    }

    @Test
    void theTimeOfASuspendCountsAgainstACallThatIsUnderWay() throws IOException {
        try (var node = new StandInNode()) {
            var millisLeft = new CompletableFuture<Long>();
            node.answer("setQuota", arguments -> {
                node.suspendedNanos.set(SECONDS.toNanos(8));
                millisLeft.complete(((TimeLimit) arguments[2]).millisLeft());
                return ServiceException.failed(Failure.UNAVAILABLE, "too late");
            });
            node.client("key").send("PUT", "/v1/tenants/t/quota", "{\"identifiers\":1}");
            assertThat(millisLeft.join()).isNegative();
        }
    }

    @Test
    void andAgainstOneThatMayHaveLainInTheSocket() throws IOException {
        try (var node = new StandInNode();
                RawClient client = node.connect()) {
            node.returns.put("setQuota", completedFuture(new QuotaSet(Quota.NONE, List.of())));
            String change = StandInNode.request("PUT", "/v1/tenants/t/quota", "key", "{\"identifiers\":1}");
            client.send(change).read();
            node.suspendedNanos.set(SECONDS.toNanos(8));
            assertThat(client.send(change).read().status()).isEqualTo(503);
        }
    }

    @Test
    void evenBehindARequestThatTakesLongerThanTheBacklog() throws IOException {
        try (var node = new StandInNode();
                RawClient client = node.connect()) {
            node.returns.put("setQuota", completedFuture(new QuotaSet(Quota.NONE, List.of())));
            node.returns.put("resolve", new CompletableFuture<>());
            String change = StandInNode.request("PUT", "/v1/tenants/t/quota", "key", "{\"identifiers\":1}");
            String slow = StandInNode.request(
                    "POST", "/v1/tenants/t/resolve?timeout=700", "key", "{\"identifiers\":[\"login:a\"]}");
            client.send(change).read();
            node.suspendedNanos.set(SECONDS.toNanos(8));

            client.send(slow + change).read();

            assertThat(client.read().status()).isEqualTo(503);
        }
    }

    @Test
    @ExtendWith(TestCluster.Shared.class)
    @ExpectedToFail(value = "it looks like one that was sent later", withExceptions = AssertionError.class)
    void norIsOneThatWasHeldUpWithoutADate(TestCluster cluster) throws IOException {
        String tenant = cluster.newTenant("{}");
        String key = cluster.admin()
                .post(tenant + "/keys", "{\"scope\":\"admin\"}")
                .ok()
                .get("key")
                .asText();
        URI node = URI.create(cluster.admin().url());
        try (var slowLine = new RawClient(new Socket(), new InetSocketAddress(node.getHost(), node.getPort()))) {
            String heldUp = StandInNode.request("PUT", tenant, key, "{\"max_profile_size\":500}");
            cluster.admin().send("PUT", tenant, "{\"max_profile_size\":5}").ok();
            slowLine.send(heldUp).read();
        }
        assertThat(cluster.admin().get(tenant).ok().get("max_profile_size").asInt())
                .isEqualTo(5);
    }
}
