package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.request;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stand-in's tables have each tenant up to position 100. The test answers what goes to the loop, or to a barrier. */
public class PipelinedLookupsTest {
    private static final long REACHED = 100;

    private final BlockingQueue<Asked> asked = new LinkedBlockingQueue<>();
    private final BlockingQueue<Joined> joined = new LinkedBlockingQueue<>();
    private final Map<String, Integer> ids = new ConcurrentHashMap<>();
    private StandInNode node;
    private RawClient client;
    private volatile String readingThread = "";

    private record Asked(String tenant, long atLeast, CompletableFuture<Resolution> found) {}

    private record Joined(ReadBarrier barrier, CompletableFuture<LocalReader> proof) {}

    private final class Tables implements LocalReader {
        @Override
        public LocalOutcome lookUp(LookupBatch batch, long atLeast) {
            readingThread = Thread.currentThread().getName();
            batch.setAsOf(atLeast);
            return atLeast > REACHED ? LocalOutcome.BEHIND : LocalOutcome.ANSWERED;
        }

        @Override
        public ReadBarrier.Ticket join(ReadBarrier barrier, LookupBatch batch) {
            return barrier.add(node.loop, () -> {
                var proof = new CompletableFuture<LocalReader>();
                joined.add(new Joined(barrier, proof));
                return proof;
            });
        }
    }

    @BeforeEach
    void connect() throws IOException {
        node = new StandInNode();
        node.answer("cachedTenant", arguments -> {
            String name = (String) arguments[0];
            return new TenantEntry(ids.computeIfAbsent(name, _ -> 100 + ids.size()), name, 0, 1, 1, List.of(1));
        });
        node.returns.put("localReader", new Tables());
        client = warmConnection();
    }

    @AfterEach
    void stop() throws IOException {
        client.close();
        node.close();
    }

    @Test
    void waitsOverlapAndAnswersKeepTheirOrder() throws Exception {
        client.send(lookup("a", 101) + lookup("b", 1) + lookup("c", 103));
        Asked first = next(asked);
        Asked third = next(asked);
        client.send(lookup("d", 104));

        answer(next(asked), 104);
        answer(third, 103);
        answer(first, 101);

        assertAnswers(client, 101, 1, 103, 104);
    }

    @Test
    void anAnswerIsNeverOlderThanOneBeforeIt() throws Exception {
        client.send(lookup("a", 101) + lookup("a", 1) + lookup("a", 102));
        Asked first = next(asked);
        answer(next(asked), 102);
        answer(first, 150);

        // Both are asked again before either has its answer.
        List<Asked> again = List.of(next(asked), next(asked));
        again.forEach(each -> answer(each, each.atLeast));
        assertAnswers(client, 150, 150, 150);
    }

    @Test
    void defaultLookupsThatCameTogetherShareABarrierAndReadTheTablesAfterIt() throws Exception {
        client.send(byDefault("a", "") + byDefault("b", ""));
        Joined first = next(joined);
        Joined second = next(joined);
        client.send(byDefault("a", ""));
        Joined third = next(joined);

        assertThat(second.barrier).isSameAs(first.barrier);
        assertThat(third.barrier).isNotSameAs(first.barrier);
        prove(third, 9);
        prove(second, 8);
        prove(first, 7);
        assertAnswers(client, 7, 8, 9);
        assertThat(readingThread).startsWith("lookup");
        assertThat(asked).isEmpty();
    }

    @Test
    void aLateProofHoldsUpNoLookupBeforeIt() throws Exception {
        client.send(byDefault("a", "") + byDefault("b", ""));

        prove(next(joined), 7);

        assertAnswers(client, 7);
        assertThat(asked).isEmpty();
    }

    @Test
    void withoutAProofTheLoopIsAskedForTheNewestPosition() throws Exception {
        client.send(byDefault("a", ""));
        Joined only = next(joined);
        node.loop.execute(() -> only.proof.completeExceptionally(ServiceException.tryOtherNode()));

        Asked instead = next(asked);
        assertThat(instead.atLeast).isEqualTo(IdentityService.LATEST);
        answer(instead, 5);
        assertAnswers(client, 5);
    }

    @Test
    void aLookupAtABarrierKeepsItsTimeLimit() throws IOException {
        client.send(byDefault("a", "&timeout=20") + lookup("a", 2));

        assertThat(client.read().status()).isEqualTo(503);
        assertAnswers(client, 2);
    }

    @Test
    void aProofIsNoGoodForATenantsSuccessor() throws Exception {
        client.send(byDefault("a", ""));
        Joined only = next(joined);
        node.returns.put("cachedTenant", new TenantEntry(7, "a", 0, 1, 1, List.of(1)));
        node.returns.put("tenantsVersion", 1L);

        prove(only, 7);

        answer(next(asked), 5);
        assertAnswers(client, 5);
    }

    @Test
    void aKeyThatIsRevokedAtTheBarrierGetsNoAnswer() throws Exception {
        node.knowKeysOfEachScope();
        String lookup = request("GET", "/v1/tenants/t/resolve?identifier=login:a", "resolve", "");
        client.send(lookup + lookup + lookup);
        answer(next(asked), 1);
        assertAnswers(client, 1);
        Joined second = next(joined);
        prove(second, 2);
        Joined third = next(joined);
        assertAnswers(client, 2);
        node.answer("cachedKey", _ -> null);
        node.answer("key", _ -> ServiceException.failed(Failure.NOT_FOUND, "no such key"));

        prove(third, 3);

        assertThat(client.read().status()).isEqualTo(401);
    }

    @Test
    void eachLookupIsJudgedByItsOwnKey() throws IOException {
        client.send(lookup("a", 1) + lookup("a", 2).replace("Bearer key", "Bearer yek") + lookup("a", 3));

        assertAnswers(client, 1);
        assertThat(client.read().status()).isEqualTo(401);
        assertAnswers(client, 3);
    }

    @Test
    void namesWithOneHashAreKeptApart() throws IOException {
        assertAnswers(client.send(lookup("an", 9) + lookup("c0", 1)), 9, 1);
    }

    @Test
    void aLookupBehindAnotherKindOfRequestBeginsAfterItsAnswer() throws Exception {
        String withMembers = request("GET", "/v1/tenants/b/resolve?identifier=login:a&members=true", "key", "");
        client.send(lookup("a", 101) + withMembers + byDefault("c", ""));

        answer(next(asked), 101);
        Asked second = next(asked);
        assertAnswers(client, 101);
        assertThat(joined).isEmpty();
        answer(second, 2);
        prove(next(joined), 3);
        assertAnswers(client, 2, 3);
    }

    @Test
    void aLookupThatIsPutOffIsTriedAgainInItsPlace() throws Exception {
        client.send(lookup("a", 101) + lookup("b", 102));
        Asked first = next(asked);
        answer(next(asked), 102);

        node.loop.execute(() -> first.found.completeExceptionally(new ServiceException(Failure.OVERLOADED, "busy")));

        answer(next(asked), 101);
        assertAnswers(client, 101, 102);
    }

    @Test
    void aPipelineThatIsNeverIdleStillMovesToTheLookupThread() throws Exception {
        try (RawClient other = node.connect()) {
            other.send(byDefault("a", "") + byDefault("a", "") + byDefault("a", ""));
            answer(next(asked), 1);
            for (int position = 2; position < 6; position++) {
                prove(next(joined), position);
                other.send(byDefault("a", ""));
            }
            assertAnswers(other, 1, 2, 3, 4, 5);
            assertThat(readingThread).startsWith("lookup");
        }
    }

    @Test
    void onlySoManyWaitAtOnceAndAllAreAnswered() throws Exception {
        client.send(byDefault("a", "").repeat(300));
        List<Joined> early = new ArrayList<>();
        while (early.size() < 256) {
            early.add(next(joined));
        }
        assertThat(node.listener.requestsInFlight()).isEqualTo(256);

        early.forEach(each -> prove(each, 1));
        for (int left = 300 - 256; left > 0; left--) {
            prove(next(joined), 1);
        }
        for (int left = 300; left > 0; left--) {
            assertAnswers(client, 1);
        }
    }

    @Test
    void onlyTheTenantOfABatchThatMustWaitGoesToTheLoop() throws Exception {
        String body = """
                {"lookups":[{"tenant":"a","identifier":"login:a","at_least":7},\
                {"tenant":"b","identifier":"login:a","at_least":101},{"tenant":"c","identifier":"login:a"}]}""";
        client.send(request("POST", "/v1/resolve", "key", body));

        Asked only = next(asked);
        assertThat(only.tenant).isEqualTo("b");
        answer(only, 101);
        prove(next(joined), 9);

        assertThat(client.read().body()).contains("\"a\":7", "\"b\":101", "\"c\":9");
        assertThat(readingThread).startsWith("lookup");
        assertThat(asked).isEmpty();
    }

    /** A connection's first request takes the router's path. Here the position tells which identifier was read. */
    @Test
    void anyTargetGetsWhatTheRouterWouldGiveIt() throws IOException {
        var keys = new Keys(1);
        node.returns.put("localReader", (LocalReader) (batch, atLeast) -> {
            batch.setAsOf(atLeast + (batch.count() == 0 ? 0 : batch.identifierKeys(keys)[0]));
            return LocalOutcome.ANSWERED;
        });
        node.answer("resolve", arguments -> {
            List<?> wanted = (List<?>) arguments[1];
            long key = wanted.isEmpty() ? 0 : keys.identifier(((Identifier) wanted.getFirst()).packed());
            return completedFuture(new Resolution((long) arguments[3] + key, List.of()));
        });
        node.returns.put("tenantsVersion", 1L);
        // A path that is cut short asks for these.
        node.answer("describe", _ -> ServiceException.failed(Failure.NOT_FOUND, "not a lookup"));
        node.answer("tenants", _ -> ServiceException.failed(Failure.NOT_FOUND, "not a lookup"));
        String[] usual = {"identifier=login:a%40b", "at_least=12", "timeout=7000", "members=false"};
        String[] odd = "& = + % %2 %2B %20 %FF # ? / 0 9 - x é identifier=cookie:1 at_least= 99999999999999999999"
                .split(" ", -1);
        var random = new Random(1);
        for (int i = 0; i < 600; i++) {
            List<String> parameters = new ArrayList<>(List.of(usual));
            Collections.shuffle(parameters, random);
            var target = new StringBuilder("/v1/tenants/t" + i + "t/resolve?")
                    .append(String.join("&", parameters.subList(0, 2 + random.nextInt(3))));
            target.insert(1 + random.nextInt(target.length()), i % 4 == 0 ? "" : odd[random.nextInt(odd.length)]);
            // A time limit that is cut short could run out.
            String lookup = request("GET", target.toString().replaceAll("timeout=70?0?#", "timeout=7000#"), "key", "");
            try (RawClient fresh = node.connect()) {
                var expected = fresh.send(lookup).read();
                client.send(lookup("t", 0) + lookup).read();
                assertThat(client.read().body()).as(lookup).isEqualTo(expected.body());
            }
        }
    }

    private RawClient warmConnection() throws IOException {
        node.returns.put("resolve", completedFuture(new Resolution(0, List.of())));
        RawClient warm = node.connect();
        while (!readingThread.startsWith("lookup")) {
            assertAnswers(warm.send(lookup("t", 0)), 0);
        }
        readingThread = "";
        node.answer("resolve", arguments -> {
            var found = new CompletableFuture<Resolution>();
            asked.add(new Asked(((TenantEntry) arguments[0]).name(), (long) arguments[3], found));
            return found;
        });
        return warm;
    }

    private void answer(Asked lookup, long asOf) {
        node.loop.execute(() -> lookup.found.complete(new Resolution(asOf, Collections.nCopies(1, null))));
    }

    private void prove(Joined lookup, long position) {
        node.loop.execute(() ->
                lookup.proof.complete((batch, atLeast) -> new Tables().lookUp(batch, Math.max(atLeast, position))));
    }

    private static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
        return Objects.requireNonNull(queue.poll(10, SECONDS), "nothing came");
    }

    private static String lookup(String tenant, long atLeast) {
        return byDefault(tenant, "&at_least=" + atLeast);
    }

    private static String byDefault(String tenant, String moreQuery) {
        return request("GET", "/v1/tenants/" + tenant + "/resolve?identifier=login:a" + moreQuery, "key", "");
    }

    private static void assertAnswers(RawClient from, long... positions) throws IOException {
        for (long position : positions) {
            assertThat(from.read().body()).endsWith("\"as_of\":" + position + "}\n");
        }
    }
}
