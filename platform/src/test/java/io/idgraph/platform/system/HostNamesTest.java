package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.idgraph.platform.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostNamesTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress MOVED = InetAddress.ofLiteral("192.0.2.2");

    private final AtomicInteger lookups = new AtomicInteger();
    private volatile HostNames.Resolver server = _ -> FIRST;
    private final HostNames names = new HostNames(name -> {
        lookups.incrementAndGet();
        return server.resolve(name);
    });

    @Test
    void aFailingServerIsReportedAndItsLastAnswerUsedUntilItHasANewOne() throws IOException {
        names.resolve("b");

        server = name -> {
            throw new UnknownHostException(name);
        };
        while (names.problems().isEmpty()) {
            assertThat(names.resolve("b")).isEqualTo(FIRST);
        }
        assertThat(names.problems()).extracting(Problem::kind).containsExactly("name_lookup");
        assertThatIOException().isThrownBy(() -> names.resolve("never-met")).withMessageContaining("never-met");

        server = _ -> MOVED;
        while (names.resolve("b").equals(FIRST)) {
            Thread.onSpinWait();
        }
        assertThat(names.problems()).isEmpty();
    }

    @Test
    void aSilentServerIsAskedOnceAndNotWaitedFor() throws IOException {
        names.resolve("b");
        var answer = new CompletableFuture<InetAddress>();
        server = _ -> answer.join();

        for (int i = 0; i < 1000; i++) {
            assertThat(names.resolve("b")).isEqualTo(FIRST);
        }

        assertThat(lookups).hasValueLessThanOrEqualTo(2);
        answer.complete(FIRST);
    }
}
