package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.platform.InternalErrors;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that was answered in doubt may still land, and must not land after the connection's next. */
class WriteOrderTest {
    private static final String LINK = "{\"tenant\":\"t\",\"ts\":1,\"identifiers\":[\"login:a\",\"cookie:c\"]}";
    private static final String EVENTS = request("POST", "/v1/tenants/t/events", "write", LINK);

    @AutoClose
    private final StandInNode node = new StandInNode();

    @AutoClose
    private final RawClient connection = node.connect();

    private final BlockingQueue<CompletableFuture<Outcomes>> writes = new LinkedBlockingQueue<>();

    WriteOrderTest() throws IOException {
        StandInNode.Answer pending = _ -> {
            var write = new CompletableFuture<Outcomes>();
            writes.add(write);
            return write;
        };
        node.knowKeysOfEachScope();
        node.answer("write", pending);
        node.answer("putTenant", pending);
    }

    @Test
    void aWriteWaitsForOneThatHasOutlivedItsTimeout() throws Exception {
        CompletableFuture<Outcomes> first = outliveATimeout(LINK);
        assertThat(node.listener.requestsInFlight()).isPositive();

        connection.send(EVENTS);
        node.loop.execute(() -> first.complete(applied()));
        CompletableFuture<Outcomes> third = writes.take();
        node.loop.execute(() -> third.complete(applied()));

        assertThat(connection.read().head()).contains(" 200 ").doesNotContain("close");
        assertThat(writes).isEmpty();
        TestCluster.await(() -> node.listener.inFlightBytes() == 0);
    }

    @Test
    void noWritePassesAPartThatTimedOutUnsent() throws Exception {
        CompletableFuture<Outcomes> first = outliveATimeout(LINK);
        node.answer("write", this::saveAtOnce);
        var unsent = connection.send(mixed(50)).read();
        assertThat(unsent.body()).contains("\"retry\":1");
        assertThat(unsent.head()).doesNotContain("close");
        CompletableFuture.runAsync(() -> first.complete(applied()), node.loop).join();

        // The node cannot tell whether its answer has been read.
        assertThat(connection.send(EVENTS).read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
    }

    @Test
    void aLateWriteKeepsNoMoreOfItsRequestOrOfLaterOnesThanItself() throws Exception {
        String strays = ("\n" + LINK.replace("\"t\"", "\"no name\"")).repeat(1_000);
        outliveATimeout(LINK + strays);
        TestCluster.await(() -> node.listener.requestsInFlight() == 1);
        assertThat(node.listener.inFlightBytes()).isBetween(1L, 20_000L);

        for (int i = 0; i < 10; i++) {
            assertThat(connection.send(mixed(50)).read().body()).contains("\"retry\":1");
        }
        CompletableFuture.runAsync(() -> {}, node.loop).join();

        TestCluster.await(() -> node.listener.requestsInFlight() <= 2);
        assertThat(writes).isEmpty();
    }

    @Test
    void nothingThatIsPipelinedBehindAWriteInDoubtIsSent() throws Exception {
        long internalErrors = InternalErrors.count();
        connection.send(EVENTS + mixed(7_000) + request("PUT", "/v1/tenants/t", "key", "{}") + EVENTS);
        fail(writes.take(), Failure.UNAVAILABLE);

        assertThat(connection.read().status()).isEqualTo(503);
        assertThat(connection.read().body()).contains("\"retry\":1");
        assertThat(connection.read().status()).isEqualTo(503);
        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
        assertThat(InternalErrors.count()).isEqualTo(internalErrors);
    }

    @ParameterizedTest
    @CsvSource({"?last_deletion=1, 1, 410", "'', 10001, 413"})
    void norWhatIsBehindOneThatWasRefusedWhole(String query, int events, int status) throws Exception {
        node.answer("write", this::saveAtOnce);
        node.returns.putAll(Map.of("cachedLastDeletion", 2L, "cachedLastDeletionOf", 2L));

        connection.send(request("POST", "/v1/events" + query, "collector", (LINK + "\n").repeat(events)) + EVENTS);

        assertThat(connection.read().status()).isEqualTo(status);
        assertThat(connection.read().status()).isEqualTo(503);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/tenants/t/events", "/v1/events"})
    void norWhatIsBehindOneWhoseTenantCouldNotBeFound(String path) throws Exception {
        node.answer("write", this::saveAtOnce);
        var asked = new CompletableFuture<Boolean>();
        var found = new CompletableFuture<>();
        Object entry = node.returns.remove("cachedTenant");
        node.answer("tenant", _ -> {
            node.returns.put("cachedTenant", entry);
            asked.complete(true);
            return found;
        });
        connection.send(request("POST", path, "key", LINK) + EVENTS);
        asked.join();
        fail(found, Failure.UNAVAILABLE);

        assertThat(connection.read().body()).contains("unavailable");
        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
    }

    @Test
    void norWhatIsBehindOneThatCameTooLate() throws Exception {
        node.answer("write", this::saveAtOnce);

        connection.send(request("POST", "/v1/tenants/t/events?sent_at=0", "key", LINK) + EVENTS);

        assertThat(connection.read().status()).isEqualTo(503);
        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
    }

    @Test
    void norWhatIsBehindOneWhoseKeyCouldNotBeChecked() throws Exception {
        node.answer("write", this::saveAtOnce);
        node.answer("key", _ -> ServiceException.failed(Failure.UNAVAILABLE, "why"));

        connection.send(request("POST", "/v1/events", "idg_" + "0".repeat(48), LINK) + EVENTS);

        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(connection.readToEnd()).isEmpty();
        assertThat(writes).isEmpty();
    }

    @Test
    void norWhatIsBehindOneWhoseTimeoutEndedInTheQueue() throws Exception {
        CompletableFuture<Outcomes> first = outliveATimeout(LINK);
        node.answer("write", this::saveAtOnce);

        assertThat(connection.send(mixed(50) + EVENTS).read().body()).contains("\"retry\":1");
        node.loop.execute(() -> first.complete(applied()));

        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/tenants/t/events", "/v1/events"})
    void norWhatIsBehindOneThatWasOverloaded(String path) throws Exception {
        connection.send(request("POST", path, "write", LINK) + mixed(7_000));
        CompletableFuture<Outcomes> first = writes.take();
        node.answer("write", this::saveAtOnce);
        fail(first, Failure.OVERLOADED);

        assertThat(connection.read().body()).contains("overloaded");
        assertThat(connection.read().head()).contains("connection: close");
        assertThat(writes).isEmpty();
    }

    @Test
    void norWhatIsBehindOneThatIsOverloadedAfterItsAnswer() throws Exception {
        CompletableFuture<Outcomes> first = outliveATimeout(LINK);
        pipelineOnce();
        node.answer("write", this::saveAtOnce);

        fail(first, Failure.OVERLOADED);
        connection.send(EVENTS);

        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
    }

    @Test
    void aClientThatHasPipelinedMayHaveItsNextWriteOnTheWay() throws Exception {
        pipelineOnce();
        connection.send(EVENTS);
        fail(writes.take(), Failure.OVERLOADED);

        assertThat(connection.read().head()).contains(" 429 ", "connection: close");
    }

    @Test
    void soItMayAfterATimeoutThatEndedInTheQueue() throws Exception {
        outliveATimeout(LINK);
        pipelineOnce();

        assertThat(connection.send(mixed(50)).read().head()).contains("connection: close");
    }

    @Test
    void anyOtherClientLosesItsConnectionUnderOverloadToo() throws Exception {
        connection.send(EVENTS);
        fail(writes.take(), Failure.OVERLOADED);

        assertThat(connection.read().head()).contains(" 429 ", "connection: close");
    }

    @ParameterizedTest
    @CsvSource({
        "key, /v1/tenants/t/events",
        "admin, /v1/tenants/t/events",
        "admin, /v1/events",
        "write, /v1/tenants/t/events",
        "write, /v1/events"
    })
    void norWhatIsTheFirstToBePipelinedAndCrossesTheRefusal(String key, String path) throws Exception {
        String write = request("POST", path, key, LINK);
        connection.send(write);
        CompletableFuture<Outcomes> first = writes.take();
        node.answer("write", this::saveAtOnce);
        fail(first, Failure.OVERLOADED);

        // The node cannot tell whether its answer has been read.
        boolean isClosed = connection.read().head().contains("connection: close");

        assertThat(isClosed).isTrue();
        connection.send(write);
        assertThat(connection.readToEnd()).isEmpty();
        assertThat(writes).isEmpty();
    }

    @Test
    void norWhatIsBehindOneWhoseTenantWasSetAside() throws Exception {
        connection.send(EVENTS + EVENTS);
        CompletableFuture<Outcomes> first = writes.take();
        node.answer("write", this::saveAtOnce);
        fail(first, Failure.SET_ASIDE);

        assertThat(connection.read().body()).contains("set_aside");
        assertThat(connection.read().head()).contains(" 503 ", "connection: close");
        assertThat(writes).isEmpty();
    }

    @Test
    void onlyAnAnswerInDoubtEndsTheConnection() throws Exception {
        connection.send(EVENTS);
        fail(writes.take(), Failure.SET_ASIDE);
        assertThat(connection.read().head()).doesNotContain("close");

        connection.send(EVENTS);
        fail(writes.take(), Failure.UNAVAILABLE);
        assertThat(connection.read().head()).contains("connection: close");
        assertThat(connection.readToEnd()).isEmpty();
    }

    private void pipelineOnce() throws IOException {
        connection.send(request("GET", "/healthz", null, "").repeat(2)).read();
        connection.read();
    }

    /** On a busy machine the time can be over before the write is sent. */
    private CompletableFuture<Outcomes> outliveATimeout(String events) throws IOException {
        for (int millis = 100; writes.isEmpty(); millis *= 2) {
            assertThat(connection.send(mixed(millis, events)).read().body()).contains("\"retry\":1");
            CompletableFuture.runAsync(() -> {}, node.loop).join();
        }
        return writes.remove();
    }

    private CompletableFuture<Outcomes> saveAtOnce(Object[] arguments) {
        var write = CompletableFuture.completedFuture(applied());
        writes.add(write);
        return write;
    }

    private void fail(CompletableFuture<?> write, Failure failure) {
        node.loop.execute(() -> write.completeExceptionally(new ServiceException(failure, "why")));
    }

    private static String mixed(int timeoutMillis) {
        return mixed(timeoutMillis, LINK);
    }

    private static String mixed(int timeoutMillis, String events) {
        return request("POST", "/v1/events?timeout=" + timeoutMillis, "write", events);
    }

    private static Outcomes applied() {
        var outcomes = new Outcomes.Builder();
        outcomes.start(1);
        outcomes.add(Status.APPLIED);
        return outcomes.build();
    }
}
