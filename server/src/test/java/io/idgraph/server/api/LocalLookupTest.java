package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.head;
import static io.idgraph.server.api.StandInNode.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The stand-in's tables are behind at one position, and answer at all others. */
class LocalLookupTest {
    private static final long NOT_REACHED = 1_000;
    private static final String ON_LOOKUP_THREAD = "lookUp on lookup";

    private StandInNode node;
    private RawClient client;
    private volatile String lastCall = "";

    @BeforeEach
    void startWithAConnectionOnTheLookupThread() throws IOException {
        node = new StandInNode();
        node.knowKeysOfEachScope();
        node.returns.put("localReader", (LocalReader) (batch, atLeast) -> {
            lastCall = "lookUp on " + Thread.currentThread().getName();
            batch.setAsOf(atLeast);
            return atLeast == NOT_REACHED ? LocalOutcome.BEHIND : LocalOutcome.ANSWERED;
        });
        node.answer("resolve", arguments -> {
            lastCall = "resolve on " + Thread.currentThread().getName();
            return completedFuture(
                    new Resolution((long) arguments[3], Collections.nCopies(((List<?>) arguments[1]).size(), null)));
        });
        client = node.connect();
        for (int lookup = 0; lookup < 20; lookup++) {
            assertAnsweredAsOf(client.send(lookup(0)), 0);
        }
        assertThat(lastCall).startsWith(ON_LOOKUP_THREAD);
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        node.close();
    }

    @Test
    void everyKindIsAnsweredWhileTheLoopStandsStill() throws IOException {
        var goOn = new CompletableFuture<Void>();
        var stands = new CompletableFuture<Void>();
        node.loop.execute(() -> {
            stands.complete(null);
            goOn.join();
        });
        stands.join();
        try {
            assertAnsweredAsOf(client.send(lookup(5)), 5);
            String many = "{\"identifiers\":[\"login:a\",\"nonsense\"],\"at_least\":6}";
            assertThat(client.send(request("POST", "/v1/tenants/t/resolve", "resolve", many))
                            .read()
                            .body())
                    .isEqualTo("{\"as_of\":6,\"profiles\":[null,null]}\n");
            String mixed = "{\"lookups\":[{\"tenant\":\"t\",\"identifier\":\"login:a\",\"at_least\":7}]}";
            client.send(lookup(6) + head("POST", "/v1/resolve", "resolve", mixed.length()));
            assertAnsweredAsOf(client, 6);
            assertThat(client.send(mixed).read().body()).isEqualTo("{\"as_of\":{\"t\":7},\"profiles\":[null]}\n");
        } finally {
            goOn.complete(null);
        }
    }

    @Test
    void whatTheTablesLackGoesToTheLoopAndTheConnectionComesBack() throws IOException {
        String batch = "{\"identifiers\":[\"login:a\"],\"at_least\":" + NOT_REACHED + "}";
        assertThat(client.send(request("POST", "/v1/tenants/t/resolve", "resolve", batch))
                        .read()
                        .status())
                .isEqualTo(200);
        assertThat(lastCall).startsWith("resolve on protocol");
        assertAnsweredAsOf(client.send(lookup(NOT_REACHED)), NOT_REACHED);
        assertThat(lastCall).startsWith("resolve on protocol");

        assertAnsweredAsOf(client.send(lookup(NOT_REACHED + 1)), NOT_REACHED + 1);
        assertThat(lastCall).startsWith(ON_LOOKUP_THREAD);
    }

    @Test
    void aStoppingNodeCanTellThatLookupsStillCome() {
        assertThat(node.listener.requestsEver()).isEqualTo(20);
    }

    @Test
    void bothPathsShareTheConnectionsFloor() throws IOException {
        assertAnsweredAsOf(client.send(lookup(70)), 70);
        assertAnsweredAsOf(client.send(lookup(3)), 70);
        assertAnsweredAsOf(client.send(lookup(NOT_REACHED)), NOT_REACHED);
        assertAnsweredAsOf(client.send(lookup(3)), NOT_REACHED);
    }

    @Test
    void aKeyThatIsRevokedWhileItsLookupWaitsGetsNoAnswer() throws IOException {
        var asked = new CompletableFuture<Void>();
        var found = new CompletableFuture<Resolution>();
        node.answer("resolve", _ -> {
            asked.complete(null);
            return found;
        });
        client.send(lookup(NOT_REACHED));
        asked.join();
        assertThat(node.listener.requestsInFlight()).isEqualTo(1);

        revokeKeys();
        node.loop.execute(() -> found.complete(new Resolution(NOT_REACHED, List.of())));

        assertThat(client.read().status()).isEqualTo(401);
    }

    @Test
    void aLookupThatWaitsKeepsItsTimeLimitAndItsPlaceInThePipeline() throws IOException {
        node.answer("resolve", _ -> new CompletableFuture<>());

        client.send(lookup(1)
                + request("GET", "/v1/tenants/t/resolve?identifier=login:a&timeout=20", "resolve", "")
                + lookup(2));

        assertAnsweredAsOf(client, 1);
        assertThat(client.read().status()).isEqualTo(503);
        assertAnsweredAsOf(client, 2);
    }

    @Test
    void aClientHearsOnceThatTheLogHasGoneBack() throws IOException {
        assertAnsweredAsOf(client.send(lookup(NOT_REACHED)), NOT_REACHED);
        node.answer("resolve", _ -> ServiceException.failed(Failure.POSITION_AHEAD, "beyond the end"));

        assertThat(client.send(lookup(3)).read().status()).isEqualTo(409);
        assertAnsweredAsOf(client.send(lookup(3)), 3);
    }

    @Test
    void aRevokedKeyFailsAtItsNextLookup() throws IOException {
        revokeKeys();

        assertThat(client.send(lookup(0)).read().status()).isEqualTo(401);
    }

    @Test
    void soDoesADeletedTenant() throws IOException {
        node.answer("cachedTenant", _ -> null);
        node.answer("tenant", _ -> ServiceException.failed(Failure.UNKNOWN_TENANT, "no such tenant"));
        node.returns.put("tenantsVersion", 1L);

        assertThat(client.send(lookup(0)).read().body()).contains("unknown_tenant");
    }

    @ParameterizedTest
    @CsvSource({
        "resolve, /v1/tenants/other/resolve?identifier=login:a&at_least=0, 403",
        "write,   /v1/tenants/t/resolve?identifier=login:a&at_least=0, 403",
        "resolve, /v1/tenants/t/resolve?identifier=login:a&at_least=0&members=true, 403",
        "resolve, /v1/tenants/t/resolve?identifier=nonsense&at_least=0, 400",
        "resolve, /v1/tenants/t/resolve?identifier=login:a&at_least=-2, 400",
        "resolve, /v1/tenants/t/resolve?identifier=login:a&at_least=0&timeout=9999, 400",
        "resolve, /v1/tenants/t/resolve?identifier=login:a&at_least=0&atleast=1, 400"
    })
    void refusalsHoldAlsoOnceTheConnectionKnowsTheKey(String key, String target, int status) throws IOException {
        for (int time = 0; time < 2; time++) {
            assertThat(client.send(request("GET", target, key, "")).read().status())
                    .isEqualTo(status);
        }
    }

    @Test
    void aBodyCannotNameAnotherKeysTenant() throws IOException {
        String mixed = "{\"lookups\":[{\"tenant\":\"other\",\"identifier\":\"login:a\",\"at_least\":7}]}";

        assertThat(client.send(request("POST", "/v1/resolve", "resolve", mixed))
                        .read()
                        .body())
                .contains("unknown_tenant");
    }

    @Test
    void anAnswerForManyTenantsNamesOnlyItsOwnInvalidLookups() throws IOException {
        String lookup = "{\"tenant\":\"t\",\"identifier\":\"%s\",\"at_least\":7}";
        String two = "{\"lookups\":[" + lookup + "," + lookup + "]}";

        for (int time = 0; time < 2; time++) {
            client.send(request("POST", "/v1/resolve", "resolve", two.formatted("login:a", "email:none")));
            assertThat(client.read().body()).endsWith(",null],\"invalid\":[1]}\n");
            client.send(request("POST", "/v1/resolve", "resolve", two.formatted("login:a", "login:b")));
            assertThat(client.read().body()).doesNotContain("invalid");
        }
    }

    @Test
    void pipelinedAnswersKeepTheirOrderUpToABrokenHead() throws IOException {
        client.send(lookup(1) + lookup(2) + lookup(NOT_REACHED) + lookup(NOT_REACHED + 1) + "no request\r\n\r\n");

        for (long position : new long[] {1, 2, NOT_REACHED, NOT_REACHED + 1}) {
            assertAnsweredAsOf(client, position);
        }
        assertThat(client.read().status()).isEqualTo(400);
    }

    /** The answers are far more than the sockets hold. */
    @Test
    void aLongPipelineIsAnsweredInFullAfterTheClientHasClosedItsHalf() throws IOException {
        int count = 50_000;
        var sent = CompletableFuture.runAsync(
                () -> {
                    try {
                        for (int position = 1; position <= count; position++) {
                            client.send(lookup(position));
                        }
                        client.endOutput();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform()::start);

        for (int position = 1; position <= count; position++) {
            assertAnsweredAsOf(client, position);
        }
        assertThat(client.readToEnd()).isEmpty();
        sent.join();
    }

    private void revokeKeys() {
        node.answer("cachedKey", _ -> null);
        node.answer("key", _ -> ServiceException.failed(Failure.NOT_FOUND, "no such key"));
    }

    private static String lookup(long atLeast) {
        return request("GET", "/v1/tenants/t/resolve?identifier=login:a&at_least=" + atLeast, "resolve", "");
    }

    private static void assertAnsweredAsOf(RawClient asked, long position) throws IOException {
        assertThat(asked.read().body()).contains("unknown_identifier").endsWith("\"as_of\":" + position + "}\n");
    }
}
