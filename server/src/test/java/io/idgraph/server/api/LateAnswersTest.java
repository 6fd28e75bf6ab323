package io.idgraph.server.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.server.http.RawClient;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A call's time limit is a timer on the thread that serves it, so it is only as punctual as that thread. */
class LateAnswersTest {
    private static final String LOOKUP =
            StandInNode.request("GET", "/v1/tenants/t/resolve?identifier=login:a&timeout=50", "key", "");
    private static final String BATCH =
            StandInNode.request("POST", "/v1/tenants/t/resolve?timeout=50", "key", "{\"identifiers\":[\"login:a\"]}");
    private static final long STILL_MILLIS = 550;

    private volatile boolean hasMovedOn;

    @AutoClose
    private final StandInNode node = new StandInNode();

    LateAnswersTest() throws IOException {
        node.returns.put("resolve", new CompletableFuture<Resolution>());
    }

    @Test
    @ExpectedToFail(value = "only the loop can move a connection off it", withExceptions = AssertionError.class)
    void aConnectionOnTheLoopKeepsToItsLimitsWhileTheLoopStandsStill() throws IOException {
        var isOnLoop = new AtomicBoolean();
        node.answer("fixedSpelling", _ -> {
            isOnLoop.set(node.loop.eventLoop().inEventLoop());
            return "";
        });
        try (RawClient connection = node.connect()) {
            while (!isOnLoop.get()) {
                connection.send(BATCH).read();
            }
            var stopped = new CompletableFuture<Void>();
            var sent = new CompletableFuture<Void>();
            node.loop.execute(() -> {
                stopped.complete(null);
                sent.join();
                standStill();
            });
            stopped.join();

            assertAnswersInTime(connection, () -> sent.complete(null));
        }
    }

    @Test
    void aConnectionThatMakesSingleLookupsDoes() throws IOException {
        try (RawClient connection = node.connect()) {
            for (int lookup = 0; lookup < 3; lookup++) {
                connection.send(LOOKUP).read();
            }
            var answered = new CompletableFuture<Void>();
            node.loop.execute(answered::join);
            try {
                assertThat(connection.send(LOOKUP).read().status()).isEqualTo(503);
            } finally {
                answered.complete(null);
            }
        }
    }

    @Test
    @ExpectedToFail(value = "a thread that gets no CPU runs no timer", withExceptions = AssertionError.class)
    void aStarvedNodeKeepsToItsLimits() throws IOException {
        node.answer("fixedSpelling", _ -> {
            standStill();
            return "";
        });
        try (RawClient connection = node.connect()) {
            assertAnswersInTime(connection, () -> {});
        }
    }

    private void assertAnswersInTime(RawClient connection, Runnable asItIsSent) throws IOException {
        asItIsSent.run();
        connection.send(LOOKUP).read();
        assertThat(hasMovedOn).as("the answer waited for the thread").isFalse();
    }

    private void standStill() {
        new CompletableFuture<>()
                .completeOnTimeout("", STILL_MILLIS, MILLISECONDS)
                .join();
        hasMovedOn = true;
    }
}
