package io.idgraph.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.route.HomeRouter;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HomeRouterTest {
    private static final TenantEntry TENANT = new TenantEntry(1, "t", 1, 1, 2, List.of(2));

    private final World world = new World(1);
    private final Platform platform = world.addMachine("n0").start();
    private final Calls calls = new Calls(platform);
    private final HomeRouter router = new HomeRouter(
            platform.loop(),
            new GroupCalls(platform.loop(), calls, knowingNothing(Replicas.class), _ -> List.of("n0")),
            knowingNothing(Directory.class));

    @Test
    void aWriteThatAFormerHomeMayHaveSavedWaitsForRoomAtItsSuccessor() {
        long start = platform.loop().millis();
        calls.serve(Method.WRITE_EVENTS, (_, in) -> {
            if (Address.read(in).shard() == TENANT.home()) {
                return ServiceException.failed(Failure.HOME_MOVED, "" + TENANT.wantedHome());
            }
            return platform.loop().millis() < start + 2_000
                    ? ServiceException.failed(Failure.OVERLOADED, "")
                    : CompletableFuture.completedFuture(new ByteWriter());
        });

        calls.serve(Method.DESCRIBE_TENANT, (_, _) -> CompletableFuture.completedFuture(new ByteWriter()));
        var patient = router.toLeader(TENANT, Method.WRITE_EVENTS, (_, _) -> {}, start + 7_000);
        var hasty = router.toLeader(TENANT, Method.WRITE_EVENTS, (_, _) -> {}, start + 1_000);
        world.runFor(3_000);

        assertThat(patient).isCompleted();
        assertThat(ServiceException.of(hasty.exceptionNow()).failure()).isEqualTo(Failure.UNAVAILABLE);
    }

    private static <T> T knowingNothing(Class<T> type) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> null));
    }
}
