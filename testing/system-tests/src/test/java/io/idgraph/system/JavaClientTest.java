package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Consistency;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.LookupOptions;
import io.idgraph.client.MultiTenantWriter;
import io.idgraph.client.Request;
import io.idgraph.client.Result;
import io.idgraph.client.Tenant;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** The Java client against real nodes. */
@ExtendWith(SharedCluster.class)
class JavaClientTest {
    private static final long TS = 1_767_225_600_000L;
    private static final int PEOPLE = 300;

    @Test
    void oneWriterAndSharedLookupsServeManyTenantsAndKeepThemApart() {
        List<String> names = List.of("client-a", "client-b", "client-spread");
        names.forEach(name -> SharedCluster.newTenant(name, Map.of("partitions", name.endsWith("spread") ? 4 : 1)));
        IdgraphClient client = clientWithKeyForEveryTenant();
        client.routes();

        CompletableFuture<Result> stray;
        try (MultiTenantWriter writer = client.writer()) {
            stray = writer.add("client-never-made", Event.link(TS, "cookie:c"));
            for (int person = 0; person < PEOPLE; person++) {
                for (int tenant = 0; tenant < names.size(); tenant++) {
                    for (int visit = 0; visit <= tenant; visit++) {
                        writer.add(
                                names.get(tenant),
                                Event.link(TS, "login:u" + person, "cookie:c" + person + "-" + visit));
                    }
                }
            }
        }

        assertThat(stray.join().reason()).isEqualTo("unknown_tenant");
        var answers = IntStream.range(0, PEOPLE)
                .mapToObj(person ->
                        client.tenant(names.get(person % 3)).resolveAsync("login:u" + person, LookupOptions.DEFAULT))
                .toList();
        for (int person = 0; person < PEOPLE; person++) {
            assertThat(answers.get(person).join().orElseThrow().size()).isEqualTo(2 + person % 3);
        }
        assertThat(client.tenant("client-a").resolve("cookie:c0-1")).isEmpty();
        assertThat(client.tenant("client-a").resolve("no type")).isEmpty();
        assertThatThrownBy(() -> client.tenant("client-never-made").resolve("cookie:c"))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(404));
    }

    @Test
    void aPositionThatTheTenantNeverHadIsDropped() {
        SharedCluster.newTenant("client-ahead", Map.of());
        Tenant tenant = clientWithKeyForEveryTenant().tenant("client-ahead");
        long position =
                tenant.send(List.of(Event.link(TS, "cookie:c"))).getFirst().position();

        tenant.observe(999_999_999);
        String id = tenant.resolve("cookie:c").orElseThrow().profileId();
        assertThat(tenant.position()).isEqualTo(position);
        tenant.observe(999_999_999);
        assertThat(tenant.profile(id, false).asOf()).isEqualTo(position);

        assertThatThrownBy(() -> tenant.changes(999_999_999, Duration.ofSeconds(5)))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.code()).isEqualTo("position_ahead"));
        assertThatThrownBy(() -> SharedCluster.client().tenant("client-ahead").recover(true))
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.code()).isEqualTo("conflict"));
    }

    private static IdgraphClient clientWithKeyForEveryTenant() {
        IdgraphClient admin = SharedCluster.client();
        String key = admin.call(Request.of("POST", "v1", "keys").withJson(Map.of("scope", "admin")))
                .get("key")
                .asText();
        return IdgraphClient.builder(
                        List.of(admin.routes().endpoints().getFirst().url()), key)
                .consistency(Consistency.SESSION)
                .build();
    }
}
