package io.idgraph.server.api;

import static io.idgraph.server.api.StandInNode.head;
import static io.idgraph.server.api.StandInNode.request;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.HttpLimits;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What stays in a node's memory is charged to whoever caused it, and weaker callers cannot use up a stronger one's room. */
class RoomTest {
    private static final String EVENTS = "/v1/tenants/t/events";
    private static final String BLOCK = "{op:'block', id:'b', identifiers:['device:k']}";
    private static final int ROOM_BYTES = 4 << 20;
    private static final long LONG = 60_000;
    private static final HttpLimits SMALL = new HttpLimits(ROOM_BYTES, 1_000, LONG, LONG, LONG, 1024);

    private final List<RawClient> connections = new ArrayList<>();

    @AutoClose
    private StandInNode node;

    @AfterEach
    void hangUp() throws IOException {
        for (RawClient connection : connections) {
            connection.close();
        }
    }

    @Test
    void aWriteKeyThatFillsItsTenantsShareKeepsOutNoStrongerKey() throws IOException {
        start(SMALL);
        fillWithUploads(EVENTS, "write");

        node.client("write").post(EVENTS, "[]").fails(429, "overloaded");
        node.client("read").get("/v1/tenants/t/log").fails(410, "gone");
        node.client("admin").post(EVENTS, BLOCK).fails(410, "gone");
        fillWithUploads(EVENTS, "admin");
        node.client("key").send("DELETE", "/v1/tenants/t/keys/k", "{}").fails(410, "gone");
    }

    @Test
    void stalledUploadsWithoutAKeyGiveWayToABatchWithOneInItsBody() throws IOException {
        start(SMALL);
        // Of one size, so that they take each other's places and the share stays full.
        int bytes = 1 << 15;
        for (int i = 0; i < ROOM_BYTES / bytes; i++) {
            connect().send(head("POST", "/v1/batch", null, bytes) + " ".repeat(bytes - 1));
        }
        TestCluster.await(() -> node.listener.inFlightBytes() > ROOM_BYTES / 3);
        String batch = "{batch:[{userId:'a', pad:'" + "x".repeat(ROOM_BYTES / 5) + "'}], writeKey:'write'}";

        TestCluster.await(() -> node.client(null).post("/v1/batch", batch).status() == 410);
    }

    @Test
    void ofTooManyUploadsWithoutAKeySomeFinishAndTheRestAreToldToComeAgain() throws Exception {
        start(SMALL);
        String batch = "{\"batch\":[{\"userId\":\"a\"}]," + " ".repeat(200_000) + "\"writeKey\":\"write\"}";
        int steps = 10;
        for (int i = 0; i < 20; i++) {
            connect().send(head("POST", "/v1/batch", null, batch.length()));
        }
        for (int step = 0; step < steps; step++) {
            String piece = batch.substring(batch.length() * step / steps, batch.length() * (step + 1) / steps);
            for (RawClient connection : connections) {
                connection.send(piece);
            }
            Thread.sleep(100);
        }

        List<Integer> statuses = new ArrayList<>();
        for (RawClient connection : connections) {
            statuses.add(connection.read().status());
        }
        assertThat(statuses).contains(410).isSubsetOf(410, 429);
    }

    @Test
    void bytesBehindAWaitingRequestStayWithinItsShare() throws IOException {
        start(SMALL);
        var waited = new CompletableFuture<Outcomes>();
        var writes = new AtomicInteger();
        node.returns.put("write", (StandInNode.Answer) _ -> {
            writes.incrementAndGet();
            return waited;
        });
        String waiting = request("POST", EVENTS, "admin", TestClient.json(BLOCK).toString());
        for (int i = 0; i < 200; i++) {
            connect().send(waiting);
        }
        TestCluster.await(() -> writes.get() == connections.size());
        for (RawClient connection : connections) {
            connection
                    .send(request("POST", EVENTS, "admin", " ".repeat(30_000)))
                    .endOutput();
        }
        TestCluster.await(() -> node.listener.inFlightBytes() > ROOM_BYTES / 3);
        node.client("key").get("/v1/key").ok();

        assertThat(node.listener.inFlightBytes()).isLessThan(ROOM_BYTES * 2 / 3);
        node.loop.execute(() -> waited.completeExceptionally(new ServiceException(Failure.GONE, "over")));
        for (RawClient connection : connections) {
            var r = connection.read();
            assertThat(r.status()).as(r.toString()).isEqualTo(410);
        }
    }

    @Test
    void anSdkWhoseBodyStallsIsToldToSendItAgain() throws IOException {
        start(new HttpLimits(ROOM_BYTES, 1_000, LONG, 200, LONG, 1024));

        assertThat(connect().send(head("POST", "/v1/batch", "write", 10)).read().head())
                .contains(" 429 ", "retry-after");
        assertThat(connect().send(head("POST", EVENTS, "write", 10)).read().status())
                .isEqualTo(408);
    }

    @Test
    void anErrorQuotesLittleOfItsRequest() throws IOException {
        start(SMALL);
        String name = "x".repeat(40_000);
        node.answer(
                "tenant", arguments -> ServiceException.failed(Failure.UNKNOWN_TENANT, "no tenant " + arguments[0]));
        node.returns.remove("cachedTenant");

        assertThat(node.client("key").post("/v1/resolve", "{" + name + ":1}").body())
                .hasSizeLessThan(2_000);
        assertThat(node.client("key")
                        .post("/v1/resolve", "{lookups:[{tenant:'" + name + "', identifier:'a:b'}]}")
                        .body())
                .contains("unknown_tenant")
                .hasSizeLessThan(200);
    }

    @Test
    void aLongLookupIsNormalisedOffTheThreadsThatServeRequests() throws IOException {
        start(HttpLimits.forMemory(0));
        node.returns.put("resolve", ServiceException.failed(Failure.GONE, "reached the cluster"));
        long before = newestParserThread();

        node.client("key")
                .post(
                        "/v1/tenants/t/resolve",
                        "{identifiers:" + Collections.nCopies(1_000, "'a:" + "x".repeat(300) + "'") + "}")
                .fails(410, "gone");

        assertThat(newestParserThread()).isGreaterThan(before);
    }

    /** Its ID, which is higher for each new thread. */
    private static long newestParserThread() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("parser"))
                .mapToLong(Thread::threadId)
                .max()
                .orElse(0);
    }

    /** Announces bodies, each as large as the node will let begin, and sends none. */
    private void fillWithUploads(String path, String key) throws IOException {
        for (int bytes = ROOM_BYTES; bytes > 0; ) {
            String head = head("POST", path, key, bytes).replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n");
            bytes /= connect().send(head).read().status() == 100 ? 1 : 2;
        }
    }

    /** Every call that reaches the stand-in gets 410. */
    private void start(HttpLimits limits) throws IOException {
        node = new StandInNode(limits);
        node.knowKeysOfEachScope();
        for (String method : List.of("write", "log", "revokeKey")) {
            node.returns.put(method, ServiceException.failed(Failure.GONE, "reached the cluster"));
        }
    }

    private RawClient connect() throws IOException {
        connections.add(node.connect());
        return connections.getLast();
    }
}
