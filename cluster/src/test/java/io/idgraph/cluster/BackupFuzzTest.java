package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.AllocationLimit;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Restores backups that are damaged behind a correct checksum. One may well make a tenant, or one that is set aside. It
 * must not stop a node, fill its memory, or harm a neighbour, then or on replay.
 */
@Tag("long")
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BackupFuzzTest {
    private static final int MUTANTS = 150;
    private static final int BYTES_BEFORE_HEAD = 16;
    private static final int CONTENT_AT = 17;

    private final TestCluster cluster = new TestCluster(TestCluster.TINY);
    private final TenantEntry shop = cluster.put("shop", 2);

    static LongStream seeds() {
        return LongStream.range(0, Mutator.EFFORT);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noFrameStopsANode(long seed) {
        List<byte[]> sound = backup();
        var random = new SplittableRandom(seed);
        var mutator = new Mutator(random);
        for (int i = 0; i < MUTANTS; i++) {
            List<byte[]> file = new ArrayList<>(sound);
            int chosen = random.nextInt(file.size());
            file.set(chosen, damaged(file.get(chosen), chosen == 0 ? BYTES_BEFORE_HEAD : 0, mutator));
            AllocationLimit.check(
                    "frame " + chosen + " " + HexFormat.of().formatHex(file.get(chosen)), () -> restoreAndUse(file));
        }

        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        for (TenantEntry tenant : List.of(shop, cluster.restore("sound", sound, null))) {
            assertThat(cluster.resolve("n1", tenant, IdentityService.LATEST, "login:a")
                            .profiles())
                    .doesNotContainNull();
        }
    }

    @Test
    void aDamagedTicketIsRefused() {
        List<byte[]> file = backup();
        String sound = cluster.call("n0", service -> service.beginRestore("copy", new ByteReader(file.getFirst()), 2));
        var mutator = new Mutator(new SplittableRandom(1));
        for (int i = 0; i < 2_000 * Mutator.EFFORT; i++) {
            String ticket = new String(mutator.mutate(sound.getBytes(ISO_8859_1)), ISO_8859_1);
            assertThat(cluster.failureOf(
                            "n1", service -> service.continueRestore("copy", ticket, new ByteReader(file.get(1)))))
                    .isEqualTo(ticket.equals(sound) ? null : Failure.INVALID);
        }
    }

    private List<byte[]> backup() {
        cluster.write(
                "n0",
                shop,
                link(1, "login:a", "email:a@example.com", "cookie:1", "cookie:2", "device:1"),
                link(2, "login:b", "cookie:1"),
                link(3, "login:c", "cookie:3"),
                link(4, "cookie:4", "cookie:5"),
                link(5, "cookie:4", "cookie:3"),
                operator(Op.UNLINK, "u", 6, "login:a", "cookie:2"),
                operator(Op.BLOCK, "b", 7, "cookie:5"),
                operator(Op.ERASE, "e", 8, "login:d"));
        return cluster.frames(cluster.call("n0", service -> service.backup(shop)));
    }

    private void restoreAndUse(List<byte[]> file) {
        String ticket = attempt(service -> service.beginRestore("copy", new ByteReader(file.getFirst()), null));
        boolean goesOn = ticket != null;
        for (byte[] frame : file.subList(1, file.size())) {
            goesOn = goesOn
                    && attempt(service -> service.continueRestore("copy", ticket, new ByteReader(frame))) != null;
        }
        TenantEntry copy = attempt(service -> service.tenant("copy"));
        if (copy != null) {
            var events = EventBatch.of(List.of(
                    link(9, "login:a", "cookie:3", "cookie:4", "cookie:new"), operator(Op.ERASE, "f", 9, "cookie:1")));
            attempt(service ->
                    service.export(copy).thenCompose(export -> export.next().whenComplete((_, _) -> export.close())));
            attempt(service -> service.write(copy, "", events));
            cluster.call("n0", service -> service.delete(copy));
        }
    }

    /** Null if it failed. */
    private <T> T attempt(Function<IdentityService, CompletableFuture<T>> call) {
        return cluster.call("n0", service -> call.apply(service).exceptionally(_ -> null));
    }

    private static byte[] damaged(byte[] sound, int start, Mutator mutator) {
        byte[] content = mutator.mutate(Arrays.copyOfRange(sound, start + CONTENT_AT, sound.length - Integer.BYTES));
        var out = new ByteWriter().raw(sound, 0, start).i32(content.length);
        out.raw(sound, start + Integer.BYTES, CONTENT_AT - Integer.BYTES).raw(content);
        return out.i32(Checksum.of(out.array(), start, out.size() - start)).toBytes();
    }
}
