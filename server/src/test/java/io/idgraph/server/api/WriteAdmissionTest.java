package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.flow.Door;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.TestClient;
import io.idgraph.server.TestCluster;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The door as a client meets it. The tests fill it themselves, so they wait for no clock but to be refused. */
class WriteAdmissionTest {
    private static final String OWN = "/v1/tenants/t/events";
    private static final String SHARED = "/v1/events";
    private static final String LINK = "{\"tenant\":\"t\",\"ts\":1,\"identifiers\":[\"login:a\"]}";
    private static final String LARGE = LINK + " ".repeat(70_000);
    private static final String REACHED = "reached the cluster";

    @AutoClose
    private final StandInNode node = new StandInNode();

    private final Door door = node.door;

    WriteAdmissionTest() throws IOException {
        node.returns.put("write", ServiceException.failed(Failure.UNAVAILABLE, REACHED));
    }

    @AfterEach
    void allCreditReturns() {
        TestCluster.await(() -> door.heldBytes() == 0 && door.waitingBytes() == 0);
    }

    @Test
    void aLargeBodyIsNotAskedForUntilItHasCredit() throws IOException {
        List<Door.Ticket> full = fill();
        try (RawClient client = node.connect().send(head(OWN, "Expect: 100-continue\r\n"))) {
            TestCluster.await(() -> door.waitingBytes() == LARGE.length());
            full.forEach(Door.Ticket::close);
            assertThat(client.read().status()).isEqualTo(100);
            assertThat(client.send(LARGE).read().body()).contains(REACHED);
        }
    }

    @Test
    void aRequestThatHasWaitedHalfItsTimeIsRefusedUnparsed() throws IOException {
        List<Door.Ticket> full = fill();
        for (String body : List.of("not JSON", "not JSON ".repeat(10_000))) {
            try (RawClient client = node.connect()) {
                RawClient.Reply reply = client.send(StandInNode.request("POST", SHARED + "?timeout=100", "key", body))
                        .read();
                assertThat(reply.status()).isEqualTo(429);
                assertThat(reply.head()).containsIgnoringCase("retry-after");
            }
        }
        full.forEach(Door.Ticket::close);
    }

    @Test
    void aStarvedNodeAsksThatItBeSentElsewhereAtOnce() {
        node.health.isStarved = true;
        List<Door.Ticket> full = fill();
        TestClient.Reply reply = node.client("key").send("POST", SHARED, BodyPublishers.ofString(LARGE));
        full.forEach(Door.Ticket::close);

        assertThat(reply.body()).contains("overloaded", "short of CPU");
        assertThat(reply.headers().firstValue("retry-after")).contains("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"unlink", "block", "erase"})
    void aSmallRetractionGoesFirst(String op) throws IOException {
        List<Door.Ticket> full = fill();
        String identifiers = op.equals("unlink") ? "['login:a','device:k']" : "['device:k']";
        String event = "{identifiers:" + identifiers + ", id:'b', op:'" + op + "'}";
        assertThat(node.client("key").post(OWN, event).body()).contains(REACHED);
        full.forEach(Door.Ticket::close);
    }

    @Test
    void aSlowUploadHoldsNoCreditAndIsStillTaken() throws IOException {
        try (RawClient client = node.connect().send(head(OWN, "Expect: 100-continue\r\n"))) {
            assertThat(client.read().status()).isEqualTo(100);
            TestCluster.await(() -> door.heldBytes() == 0);
            assertThat(client.send(LARGE).read().body()).contains(REACHED);
        }
    }

    @Test
    void aClientThatLeavesWhileItWaitsHoldsNothing() throws IOException {
        List<Door.Ticket> full = fill();
        RawClient client = node.connect().send(head(OWN, ""));
        TestCluster.await(() -> door.waitingBytes() > 0);
        client.reset();
        full.forEach(Door.Ticket::close);
    }

    @Test
    void creditReturnsWhenTheWriteEndsAndNotWhenItsRequestDoes() throws IOException {
        var write = new CompletableFuture<>();
        var begun = new CompletableFuture<Boolean>();
        node.answer("write", _ -> {
            begun.complete(true);
            return write;
        });
        // On a busy machine the time may be over before the write has begun.
        for (int left = 20; left > 0 && !begun.isDone(); left--) {
            node.client("key").post(SHARED + "?timeout=100", LINK);
        }
        assertThat(door.heldBytes()).isPositive();
        node.loop.execute(() -> write.completeExceptionally(new ServiceException(Failure.UNAVAILABLE, "over")));
    }

    @Test
    void aTenantThatHoldsMostOfTheCreditIsHandedBackUnsent() {
        Door.Ticket neighbour = door.enterAhead(new Door.Sender("u", "u"), 1_000);
        Door.Ticket flood = door.enterAhead(new Door.Sender("t", "t"), door.creditBytes() * 3 / 4);
        TestClient.Reply reply = node.client("key").post(SHARED, LINK);
        assertThat(reply.ok().findValuesAsText("reason")).containsExactly("overloaded");
        assertThat(reply.headers().firstValue("retry-after")).contains("1");

        String block = "{tenant:'t', op:'block', id:'b', identifiers:['device:k']}";
        assertThat(node.client("key").post(SHARED, block).ok().findValuesAsText("reason"))
                .as("a retraction is sent all the same")
                .containsExactly("unavailable");

        neighbour.close();
        assertThat(node.client("key").post(SHARED, LINK).ok().findValuesAsText("reason"))
                .containsExactly("unavailable");
        flood.close();
    }

    /** An invalid event shows whether it was read. */
    @Test
    void inALargeRequestItsEventsAreNotReadBeyondItsFirstLink() {
        String invalid = "{\"tenant\":\"t\",\"identifiers\":[]}";
        String block = "{\"tenant\":\"t\",\"op\":\"block\",\"id\":\"b\",\"identifiers\":[\"device:k\"]}";
        String ofNobody = "{\"identifiers\":[\"login:a\"]}";
        String ofAnother = LINK.replace("\"t\"", "\"v\"");
        String body = String.join("\n", invalid, LARGE, invalid, ofNobody, block, ofAnother, LINK);
        Door.Ticket neighbour = door.enterAhead(new Door.Sender("u", "u"), 1_000);
        Door.Ticket flood = door.enterAhead(new Door.Sender("t", "t"), door.creditBytes() * 3 / 4);
        assertThat(reasonsFor(LINK)).containsExactly("overloaded");

        assertThat(reasonsFor(body))
                .containsExactly(
                        "missing_ts",
                        "overloaded",
                        "overloaded",
                        "unknown_tenant",
                        "overloaded",
                        "unavailable",
                        "overloaded");
        assertThat(reasonsFor(block + " ".repeat(70_000) + block))
                .as("retractions alone are sent all the same")
                .containsExactly("unavailable", "unavailable");

        neighbour.close();
        flood.close();
        assertThat(reasonsFor(body)).filteredOn("missing_ts"::equals).hasSize(2);
    }

    @Test
    void oneWithNothingElseIsAskedToStayAwayForLonger() {
        Door.Ticket neighbour = door.enterAhead(new Door.Sender("u", "u"), 1_000);
        Door.Ticket flood = door.enterAhead(new Door.Sender("t", "t"), door.creditBytes() * 3 / 4);
        assertThat(reasonsFor(LINK)).containsExactly("overloaded");

        TestClient.Reply reply = node.client("key").send("POST", SHARED, BodyPublishers.ofString(LARGE + LINK + LINK));
        neighbour.close();
        flood.close();

        assertThat(reply.ok().findValuesAsText("reason")).containsExactly("overloaded", "overloaded", "overloaded");
        assertThat(reply.ok().get("retry").asInt()).isEqualTo(3);
        assertThat(reply.headers().firstValue("retry-after")).contains("3");
    }

    @Test
    @ExpectedToFail(value = "the door looks for the word", withExceptions = AssertionError.class)
    void aLinkThatOnlyMentionsARetractionWaitsItsTurn() {
        List<Door.Ticket> full = fill();
        TestClient.Reply reply = node.client("key")
                .post(SHARED + "?timeout=1000", "{tenant:'t', id:'unlink', ts:1, identifiers:['login:a']}");
        full.forEach(Door.Ticket::close);

        assertThat(reply.status()).isEqualTo(429);
    }

    @Test
    @ExpectedToFail(value = "a body without a length counts as small", withExceptions = AssertionError.class)
    void aChunkedBodyIsNotAskedForWithoutCredit() throws IOException {
        List<Door.Ticket> full = fill();
        String head = head(SHARED + "?timeout=1000", "Expect: 100-continue\r\n")
                .replaceFirst("Content-Length: \\d+", "Transfer-Encoding: chunked");
        try (RawClient client = node.connect().send(head)) {
            assertThat(client.read().status()).isEqualTo(429);
        } finally {
            full.forEach(Door.Ticket::close);
        }
    }

    private List<String> reasonsFor(String body) {
        return node.client("key")
                .send("POST", SHARED, BodyPublishers.ofString(body))
                .ok()
                .findValuesAsText("reason");
    }

    private static String head(String path, String more) {
        return StandInNode.head("POST", path, "key", LARGE.length()).replace("\r\n\r\n", "\r\n" + more + "\r\n");
    }

    private List<Door.Ticket> fill() {
        return IntStream.range(0, 3)
                .mapToObj(_ -> door.enterAhead(new Door.Sender("earlier", null), 1L << 30))
                .toList();
    }
}
