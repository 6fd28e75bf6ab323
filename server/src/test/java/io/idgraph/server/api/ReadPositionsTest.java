package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.idgraph.cluster.api.HistoryPage;
import io.idgraph.cluster.api.HistoryStarts;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Counts;
import io.idgraph.graph.state.Horizons;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A read is of one position, by the policy of that position, and no older than its connection's last. */
class ReadPositionsTest {
    private static final long SEEN = 41;
    private static final TenantInfo INFO =
            new TenantInfo(Policy.DEFAULT, SEEN, new Counts(0, 0, 0), 1, List.of(1), List.of(), Horizons.NONE, 0, 0);
    private static final String MIXED =
            "{\"lookups\":[{\"tenant\":\"t\",\"identifier\":\"email:a@b.c\",\"at_least\":1}]}";
    private static final List<String> LOOKUPS = List.of(
            request("GET", "/v1/tenants/t/resolve?identifier=email:a@b.c&at_least=1", "key", ""),
            request("POST", "/v1/tenants/t/resolve", "key", "{\"identifiers\":[\"email:a@b.c\"],\"at_least\":1}"),
            request("POST", "/v1/resolve", "key", MIXED));

    @AutoClose
    private final StandInNode node = new StandInNode();

    ReadPositionsTest() throws IOException {}

    @Test
    void aConnectionNeverAsksForLessThanItHasSeen() throws IOException {
        List<Long> asked = new CopyOnWriteArrayList<>();
        node.answer("resolve", arguments -> {
            asked.add((Long) arguments[3]);
            return completedFuture(resolution(10L * asked.size(), null));
        });
        node.answer("read", arguments -> {
            asked.add((Long) arguments[2]);
            return ServiceException.failed(Failure.UNAVAILABLE, "asked");
        });

        node.answer("stats", arguments -> {
            asked.add((Long) arguments[1]);
            return ServiceException.failed(Failure.UNAVAILABLE, "asked");
        });

        try (RawClient connection = node.connect();
                RawClient other = node.connect()) {
            for (String lookup : LOOKUPS) {
                connection.send(lookup).read();
            }
            connection
                    .send(request("GET", "/v1/tenants/t/profiles/p?at_least=1", "key", ""))
                    .read();
            connection
                    .send(request("GET", "/v1/tenants/t/stats?at_least=1", "key", ""))
                    .read();
            other.send(LOOKUPS.getFirst()).read();
        }

        assertThat(asked).containsExactly(1L, 10L, 20L, 30L, 30L, 1L);
    }

    @Test
    @ExpectedToFail(
            value = "nothing shows that two connections are one client's",
            withExceptions = AssertionError.class)
    void norDoesItsClientsNextConnection() throws IOException {
        node.answer("resolve", _ -> completedFuture(resolution(SEEN, null)));
        try (RawClient first = node.connect()) {
            first.send(LOOKUPS.getFirst()).read();
        }

        node.answer("resolve", arguments -> completedFuture(resolution((Long) arguments[3], null)));
        try (RawClient next = node.connect()) {
            assertThat(next.send(LOOKUPS.getFirst()).read().body()).contains("\"as_of\":" + SEEN);
        }
    }

    static Stream<Arguments> otherReads() {
        var change = new Change(SEEN, Change.Kind.CREATED, List.of(), List.of("p"), Map.of(), List.of(), Map.of());
        var entry = new LogEntry.OfPolicy(SEEN, Policy.DEFAULT, false, null);
        return Stream.of(
                arguments("/changes", "changes", new HistoryPage<>(1, () -> List.of(change), _ -> 0, at -> at)),
                arguments("/log", "log", new HistoryPage<>(1, () -> List.of(entry), _ -> 0, at -> at)),
                arguments("/blocked", "read", new BlockedPage(SEEN, List.of(), null)),
                arguments("/held", "read", new HeldPage(List.of(), null, null, false, SEEN)),
                arguments("", "describe", INFO));
    }

    @Test
    void aTenantsQuotaIsNoOlderThanTheCall() {
        node.answer("refreshTenants", _ -> {
            node.returns.compute("cachedTenant", (_, old) -> ((TenantEntry) old).withQuota(new Quota(7, 7, 7)));
            return completedFuture(null);
        });

        assertThat(quotaShown()).isEqualTo(7);
    }

    @Test
    void withoutTheControlGroupItIsTheLastThatTheNodeKnows() {
        node.returns.compute("cachedTenant", (_, old) -> ((TenantEntry) old).withQuota(new Quota(5, 5, 5)));
        node.returns.put("refreshTenants", ServiceException.failed(Failure.UNAVAILABLE, "silent"));

        assertThat(quotaShown()).isEqualTo(5);
    }

    private long quotaShown() {
        node.returns.put("describe", completedFuture(INFO));
        node.returns.put("historyStarts", completedFuture(HistoryStarts.of(_ -> 0)));
        return node.client("key")
                .get("/v1/tenants/t")
                .ok()
                .at("/quota/identifiers")
                .asLong();
    }

    @ParameterizedTest
    @MethodSource("otherReads")
    void aLookupIsNoOlderThanAnyOtherReadOfItsConnection(String path, String method, Object answer) throws IOException {
        node.returns.put(method, completedFuture(answer));
        node.returns.put("historyStarts", completedFuture(HistoryStarts.of(_ -> 0)));
        node.answer("resolve", arguments -> completedFuture(resolution((Long) arguments[3], null)));

        try (RawClient connection = node.connect()) {
            assertThat(connection
                            .send(request("GET", "/v1/tenants/t" + path, "key", ""))
                            .read()
                            .status())
                    .isEqualTo(200);

            assertThat(connection.send(LOOKUPS.getFirst()).read().body()).contains("\"as_of\":" + SEEN);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aLookupIsMadeAgainIfAnEmptyTenantsSpellingHasChangedMeanwhile(int lookup) throws IOException {
        var apart = new Normalisation(null, false);
        byte[] stored = Normaliser.of(apart).parse("email:a@b.c").packed();
        node.returns.remove("fixedSpelling");
        node.returns.put("spelling", completedFuture(new Normalisation(null, true).code()));
        node.answer("resolve", arguments -> {
            node.returns.put("spelling", completedFuture(apart.code()));
            Identifier asked = (Identifier) ((List<?>) arguments[1]).getFirst();
            boolean isFound = Arrays.equals(asked.packed(), stored);
            return completedFuture(resolution(3, isFound ? new ProfileView("found", 3, 1, null) : null));
        });

        try (RawClient connection = node.connect()) {
            assertThat(connection.send(LOOKUPS.get(lookup)).read().body()).contains("found");
        }
    }

    @Test
    void aReadThatFindsItsSpellingUndoneByALossIsMadeAgain() {
        node.answer(
                "resolve",
                _ -> "US".equals(node.returns.put("fixedSpelling", "US"))
                        ? completedFuture(resolution(3, new ProfileView("found", 3, 1, null)))
                        : ServiceException.failed(Failure.UNAVAILABLE, "respelt"));

        assertThat(node.client("key")
                        .get("/v1/tenants/t/resolve?identifier=login:a")
                        .body())
                .contains("found");
    }

    private static Resolution resolution(long asOf, ProfileView profile) {
        return new Resolution(asOf, Collections.singletonList(profile));
    }
}
