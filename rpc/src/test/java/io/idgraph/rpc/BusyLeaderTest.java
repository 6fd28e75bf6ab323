package io.idgraph.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Platform;
import io.idgraph.replication.Replicas;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A new leader is busy with all that was sent again. After an attempt that may have run, that cannot be a refusal. */
class BusyLeaderTest {
    private static final long LIMIT_MILLIS = 7_000;

    private final World world = new World(1);
    private final Platform platform = world.addMachine("n0").start();
    private final Calls calls = new Calls(platform);
    private final GroupCalls groups = new GroupCalls(platform.loop(), calls, noReplicas(), _ -> List.of("n0"));
    private int attempts;

    @Test
    void aCallThatMayHaveRunWaitsForRoom() {
        assertThat(failureAfter(Failure.UNAVAILABLE, 2_000)).isNull();
    }

    @Test
    void ifNoneComesItsOutcomeIsUnknown() {
        assertThat(failureAfter(Failure.UNAVAILABLE, 2 * LIMIT_MILLIS)).isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void aCallThatCannotHaveRunIsRefusedAtOnce() {
        assertThat(failureAfter(Failure.TRY_OTHER_NODE, 2_000)).isEqualTo(Failure.OVERLOADED);
        assertThat(attempts).isEqualTo(2);
    }

    private @Nullable Failure failureAfter(Failure first, long busyMillis) {
        long start = platform.loop().millis();
        calls.serve(Method.WRITE_EVENTS, (_, _) -> {
            if (attempts++ == 0) {
                return ServiceException.failed(first, "");
            }
            return platform.loop().millis() < start + busyMillis
                    ? ServiceException.failed(Failure.OVERLOADED, "")
                    : CompletableFuture.completedFuture(new ByteWriter());
        });
        return world.await(
                groups.toLeader(1, Method.WRITE_EVENTS, new ByteWriter(), start + LIMIT_MILLIS)
                        .handle((_, thrown) -> thrown == null
                                ? null
                                : ServiceException.of(thrown).failure()),
                LIMIT_MILLIS + 100);
    }

    private static Replicas noReplicas() {
        return (Replicas) Proxy.newProxyInstance(
                Replicas.class.getClassLoader(), new Class<?>[] {Replicas.class}, (_, _, _) -> null);
    }
}
