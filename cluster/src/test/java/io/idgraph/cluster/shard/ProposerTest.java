package io.idgraph.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What may go ahead of collectors' writes that linger on a busy leader. */
@SuppressWarnings("FutureReturnValueIgnored") // The entries are what is checked.
class ProposerTest {
    private final World world = new World(1);
    private final Platform platform = world.addMachine("n0").start();
    private final List<List<String>> entries = new ArrayList<>();
    private final Proposer proposer = new Proposer(platform.loop(), platform.beat(), (Group) Proxy.newProxyInstance(
            Group.class.getClassLoader(),
            new Class<?>[] {Group.class},
            (_, _, arguments) -> commit((byte[]) arguments[0])));

    @BeforeEach
    void aTickHasJustBegun() {
        platform.beat().start(GroupCommit.Settings.DEFAULT);
        while (world.millis() < 1_000
                || platform.beat().millisUntilCollectorsTick()
                        != platform.beat().collectorsTickMillis()) {
            if (world.millis() < 950) {
                collect(1);
            }
            keepBusy(1);
        }
        entries.clear();
    }

    @Test
    void anotherTenantsCommandGoesAhead() {
        collect(1);
        command(2);
        world.runFor(10);
        collect(1);
        world.runFor(100);

        assertThat(entries).containsExactly(List.of("command 2"), List.of("part 1", "part 1"));
    }

    @Test
    void aCommandOfTheSameTenantTakesThemAlong() {
        collect(1);
        collect(2);
        command(2);
        world.runFor(10);

        assertThat(entries).containsExactly(List.of("part 1", "part 2", "command 2"));
    }

    @Test
    void aWriteSetSharesTheEntryOfTheTick() {
        writeSet(2, 1_000);
        keepBusy(10);
        collect(1);
        keepBusy(100);

        assertThat(entries).containsExactly(List.of("command 2", "part 1"));
    }

    @Test
    void aWriteSetGoesAtTheTickEvenAlone() {
        writeSet(2, 1_000);
        keepBusy(100);

        assertThat(entries).containsExactly(List.of("command 2"));
    }

    @Test
    void noCommandOvertakesAWriteSet() {
        writeSet(2, 1_000);
        command(3);
        keepBusy(10);
        writeSet(4, 1_000);
        writeSet(5, 300_000);
        keepBusy(10);

        assertThat(entries).containsExactly(List.of("command 2", "command 3"), List.of("command 4", "command 5"));
    }

    /** A follower would not ask again so soon. */
    @Test
    void aReaderHurriesTheWriteSetThatWaitsAndTheNext() {
        writeSet(2, 1_000);
        proposer.hurry();
        keepBusy(10);
        writeSet(3, 1_000);
        keepBusy(10);

        assertThat(entries).containsExactly(List.of("command 2"), List.of("command 3"));
    }

    @Test
    void sendersThatWaitForTheirAnswersAreNotPacedByTheTick() {
        keepSending(1);
        keepSending(2);
        keepBusy(1_000);
        entries.clear();
        keepBusy(1_000);

        long ticks = 1_000 / platform.beat().collectorsTickMillis();
        assertThat(entries).hasSizeGreaterThan((int) (4 * ticks)).allMatch(entry -> entry.size() == 2);
    }

    private void keepSending(int tenant) {
        var _ = collect(tenant).thenRun(() -> platform.loop().schedule(1, () -> keepSending(tenant)));
    }

    private void keepBusy(int millis) {
        for (int i = 0; i < millis; i++) {
            platform.beat().countWrites(100);
            world.runFor(1);
        }
    }

    private CompletableFuture<byte[]> collect(int tenant) {
        var writer = new WriteCall.Writer(1, 1, EventBatch.HEADER_BYTES);
        writer.addPart(tenant, "", false, EventBatch.HEADER_BYTES);
        ByteReader call = writer.finish(new RequestId(1, 1, 1, 1), new WriteCall.Terms(300, true, false, 0))
                .reader();
        call.smallVarint();
        return proposer.propose(new WriteCall(call), BitSet.valueOf(new long[] {1}));
    }

    private void command(int tenant) {
        var _ = proposer.propose(Command.of(Command.Kind.POLICY, new TenantRef(tenant, 1), new ByteWriter()));
    }

    private void writeSet(int tenant, int bytes) {
        proposer.proposeByTick(
                Command.of(Command.Kind.WRITE_SET, new TenantRef(tenant, 1), new ByteReader(new byte[bytes])));
    }

    private CompletableFuture<Proposer.Accepted> commit(byte[] entry) {
        List<String> commands = new ArrayList<>();
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (var in = new ByteReader(entry, 1, entry.length - 1);
                in.hasMore();
                results.add(CompletableFuture.completedFuture(null))) {
            if (in.skipIf(Command.MIXED_BATCH)) {
                RequestId.read(in);
                var parts = new MultiTenantParts(entry);
                parts.read(in);
                commands.add("part " + parts.tenant(0));
            } else {
                commands.add("command " + Command.read(in).tenant().id());
            }
        }
        entries.add(commands);
        return CompletableFuture.completedFuture(new Proposer.Accepted(results));
    }
}
