package io.idgraph.cluster.shard;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.InquiryRunner.Answer;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.Overlap;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.cluster.write.request.RequestPart;
import io.idgraph.graph.epoch.EpochDraft;
import io.idgraph.graph.epoch.EpochPlanner;
import io.idgraph.graph.epoch.EpochResponder;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.Arrivals;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.MemberHolds;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.UnlinkedPairs;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.replication.StateMachine.Opening;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.simulated.Mutator;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Damages what replicas take on trust from one another: commands and checkpoints. Such input may stop a node
 * with an exception or change its answers. It must not hang it or fill its memory.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaFuzzTest {
    private static final byte[] HELD_PARTNER = Identifier.of("login:held").packed();
    private static final int MUTANTS = 3_000 * Mutator.EFFORT;
    private static final long ALLOCATED_BYTES_MAX = 64 << 20;
    private static final TenantRef TENANT = new TenantRef(1, 7);
    private static final int GIANT_LINE = 3;
    private static final int CHUNK_BYTES = 32;
    private static final ShardSettings SETTINGS =
            new ShardSettings(1_000, 0, 1, 12, CHUNK_BYTES, Long.MAX_VALUE, 0, 0, GIANT_LINE, 3);

    private static final EventBatch FIRST = batch(
            link(1, "login:a", "cookie:a1", "cookie:a2", "cookie:a3"),
            link(1, "email:b@example.com", "cookie:b1", "cookie:b2", "cookie:b3"),
            link(1, "cookie:a1", "cookie:b1"),
            link(1, "login:c", "cookie:c"),
            link(1, "login:d", "cookie:d"),
            link(1, "login:held", "cookie:c"));
    private static final EventBatch CUT_INTO_TWINS = batch(
            operator(Op.UNLINK, "u", 2, "cookie:a1", "cookie:b1"),
            link(2, "login:c", "cookie:c2"),
            link(2, "login:d", "cookie:d"));
    private static final EventBatch REPEATS_AND_A_JOIN = batch(
            link(3, "login:c", "cookie:c"),
            link(3, "login:d", "cookie:d"),
            link(3, "login:held", "cookie:c"),
            link(3, "cookie:a2", "cookie:b2"));

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Mutator mutator = new Mutator(random);
    private Memory memory = new Memory();
    private int ranToTheEnd;

    @Test
    void commands() {
        List<byte[]> log = soundLog().stream()
                .map(command -> new ByteWriter().add(command::writeTo).toBytes())
                .toList();

        fuzz(List.of(log), damaged -> {
            TenantReplica replica = newReplica();
            damaged.forEach(command -> replica.accept(Command.read(new ByteReader(command)), 0));
            finishAndRead(replica);
        });
    }

    @Test
    void checkpointsTakenAtAnyStep() {
        TenantReplica original = newReplica();
        soundLog().forEach(command -> original.accept(command, 0));
        List<List<byte[]>> checkpoints = new ArrayList<>();
        while (original.hasWork()) {
            original.work(1);
            checkpoints.add(chunksOf(original.snapshot()));
        }
        original.resumeAfterLoss(new CounterJump(1));
        checkpoints.add(chunksOf(original.snapshot()));

        fuzz(checkpoints, damaged -> {
            TenantReplica replica = newReplica();
            damaged.forEach(chunk -> replica.restore(new ByteReader(chunk)));
            finishAndRead(replica);
        });
    }

    @Test
    void aCheckpointFinishesThePausedEventOfAnEpochAndNoOther() {
        TenantReplica replica = newReplica();
        soundLog().subList(0, 3).forEach(command -> replica.accept(command, 0));
        replica.work(Integer.MAX_VALUE);
        Event[] storm = IntStream.range(0, 20)
                .mapToObj(i -> i % 2 == 0
                        ? link(100 + i, "cookie:x", "cookie:y", "cookie:z")
                        : operator(Op.UNLINK, "u" + i, 100 + i, "cookie:x", "cookie:y", "cookie:z"))
                .toArray(Event[]::new);
        replica.accept(epoch(replica, draft(replica, batch(storm)), 0), 0);
        Home rules = replica.ownership().require().rules();
        while (replica.hasWork() && !rules.isMidEvent()) {
            replica.work(1);
        }
        assertThat(rules.isMidEvent()).isTrue();
        long paused = rules.position();

        chunksOf(replica.snapshot());

        assertThat(rules.position()).isEqualTo(paused);
    }

    @Test
    void aShardsCheckpointInFragments() {
        ShardContext node = newNode();
        Shard original = new Shards(node).create(1);
        var replica = new TenantReplica(original, TENANT, node);
        soundLog().forEach(command -> replica.accept(command, 0));
        replica.work(Integer.MAX_VALUE);
        original.resumeAfterLoss(1);

        fuzz(List.of(chunksOf(original.snapshot())), damaged -> {
            Shard shard = new Shards(newNode()).create(1);
            damaged.forEach(shard::restore);
            chunksOf(shard.snapshot());
        });
    }

    @Test
    void aCheckpointOpenedInStepsWhileTenantsWorkEqualsOneTakenAtItsLastStep() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            Shard shard = new Shards(newNode()).create(1);
            shard.start((Group) Proxy.newProxyInstance(
                    Group.class.getClassLoader(),
                    new Class<?>[] {Group.class},
                    (_, method, _) -> method.getName().equals("isLeader") ? false : 0L));
            for (int id = 1; id <= 8; id++) {
                var tenant = new TenantRef(id, id);
                var policy = new ByteWriter().add(PolicyChange.NONE::writeTo).varint(0);
                shard.apply(
                        Entries.of(Command.of(Command.Kind.POLICY, tenant, policy), Command.ofEvents(tenant, FIRST)));
            }
            Opening opening = shard.openSnapshot();

            Snapshot inSteps;
            while ((inSteps = opening.step()) == null) {
                shard.tenants().stream()
                        .filter(tenant ->
                                tenant.hasWork() && random.nextInt(tenant.ref().id()) == 0)
                        .forEach(tenant -> tenant.work(random.nextInt(1, 100)));
            }

            assertThat(chunksOf(inSteps).toArray())
                    .isEqualTo(chunksOf(shard.snapshot()).toArray());
        }
    }

    @Test
    void theRecordOfTwins() {
        fuzzTwins(
                History.NONE,
                new UnlinkedPairs(1, 1, 0, 1, HELD_PARTNER, 1, 1, 1, 1, 1, Arrivals.NONE.with(1767225600000L, 1)));
    }

    @Test
    void theRecordOfTwinsWithHistories() {
        Partners.Editor partners = Partners.NONE.edit().add(Partners.Count.PARTNERS, 1);
        partners.hold(HELD_PARTNER, 0, HELD_PARTNER.length);
        partners.noteArrivals(1767225600000L, 1);

        fuzzTwins(History.withMatch(History.BLANK | History.CONTESTED, 2), partners.done());
    }

    private void fuzzTwins(long history, MemberHolds holds) {
        var keys = new Keys(TENANT.seed());
        var profile = new Profile(keys);
        for (Identifier member : identifiers("login:a", "cookie:a", "login:b", "cookie:b")) {
            int number = profile.add(member.packed(), 0, member.packed().length, profile.size());
            profile.setHistory(number, history);
            if (history != History.NONE) {
                profile.raiseSeen(number, 1);
            }
        }
        profile.link(0, 1, 1, LinkFlags.NONE);
        profile.link(2, 3, 1, LinkFlags.NONE);
        profile.holds().set(1, holds);
        profile.splitOffTwin(BitSet.valueOf(new long[] {0b1100}));

        fuzz(List.of(List.of(new ByteWriter().add(profile::writeTo).toBytes())), damaged -> {
            Profile read = Profile.read(keys, new ByteReader(damaged.getFirst()));
            read.edges().neighbours();
            read.writeTo(new ByteWriter());
        });
    }

    /** Each sample is a row of inputs, of which one is damaged at a time. */
    private void fuzz(List<List<byte[]>> samples, Consumer<List<byte[]>> use) {
        samples.forEach(use);
        for (int i = 0; i < MUTANTS; i++) {
            List<byte[]> inputs = new ArrayList<>(samples.get(random.nextInt(samples.size())));
            int chosen = random.nextInt(inputs.size());
            inputs.set(chosen, mutator.mutate(inputs.get(chosen)));
            withinMemory(HexFormat.of().formatHex(inputs.get(chosen)), () -> use.accept(inputs));
        }
        assertThat(ranToTheEnd).isBetween(MUTANTS / 20, MUTANTS - MUTANTS / 20);
    }

    private void withinMemory(String input, Runnable work) {
        memory = new Memory();
        long before = threads.getCurrentThreadAllocatedBytes();
        try {
            work.run();
            ranToTheEnd++;
        } catch (RuntimeException stopsTheNode) {
            // Allowed.
        } catch (OutOfMemoryError | StackOverflowError exhausted) {
            throw new AssertionError(input, exhausted);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - before + memory.pooledBytes())
                .as(input)
                .isLessThan(ALLOCATED_BYTES_MAX);
    }

    /** Its third epoch was drafted before the second had run, and joins the twins that the second made. */
    private List<Command> soundLog() {
        TenantReplica replica = newReplica();
        List<Command> log = new ArrayList<>();
        Consumer<Command> commit = command -> {
            log.add(command);
            var result = replica.accept(command, 0);
            replica.work(Integer.MAX_VALUE);
            assertThat(result).isCompleted();
        };
        var policy = new ByteWriter()
                .add(PolicyChange.NONE.withWeakJoins(WeakJoins.ANY)::writeTo)
                .varint(0);
        commit.accept(Command.of(Command.Kind.POLICY, TENANT, policy).carrying(request(0, 1)));
        commit.accept(Command.of(Command.Kind.MOVE_GIANT_LINE, TENANT, new ByteWriter().varint(GIANT_LINE)));
        commit.accept(epoch(replica, draft(replica, FIRST), 0));
        EpochDraft early = draft(replica, REPEATS_AND_A_JOIN);
        assertThat(early.plan().settledRepeats()).isPositive();
        commit.accept(epoch(replica, draft(replica, CUT_INTO_TWINS), 0));
        Home rules = replica.ownership().require().rules();
        assertThat(rules.counts().profiles())
                .as("twins share a record")
                .isEqualTo(1
                        + rules.giants().size(Table.PROFILES)
                        + replica.slice().records().size(Table.PROFILES));
        commit.accept(epoch(replica, early, 1));
        return log;
    }

    private static EpochDraft draft(TenantReplica replica, EventBatch batch) {
        View view = replica.ownership().require().view();
        return InquiryRunner.run(
                        new EpochPlanner(replica.keys(), view.placement(), List.of(batch)),
                        (_, question) -> CompletableFuture.completedFuture(new Answer(
                                view.position(),
                                EpochResponder.answer(replica.slice().records(), question))))
                .resultNow()
                .orElseThrow();
    }

    private static Command epoch(TenantReplica replica, EpochDraft draft, int missed) {
        View view = replica.ownership().require().view();
        ByteWriter body = EpochHeader.after(view)
                .writeTo(new ByteWriter())
                .add(draft.plan()::writeTo)
                .add(new Overlap(missed, 0, draft.footprint())::writeTo);
        return Command.of(Command.Kind.EPOCH, TENANT, body)
                .carrying(request(view.position(), draft.plan().events()));
    }

    private static List<RequestPart> request(long number, int events) {
        return List.of(new RequestPart(new RequestId(1, 2, number, 0), 0, events));
    }

    private TenantReplica newReplica() {
        ShardContext node = newNode();
        return new TenantReplica(new Shards(node).create(1), TENANT, node);
    }

    private ShardContext newNode() {
        Platform platform = new World(1).addMachine("n0").start();
        Loop loop = platform.loop();
        try {
            var scratch = new ScratchFile(platform.disk());
            return new ShardContext(
                    loop,
                    platform.beat(),
                    SETTINGS,
                    memory,
                    scratch,
                    new WorkScheduler(loop, scratch, memory, 1),
                    new RecentResults(),
                    new AnyLevel());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static void finishAndRead(TenantReplica replica) {
        replica.work(Integer.MAX_VALUE);
        drain(new ProfileExport(replica.slice().records()));
        drain(new ProfileExport(replica.ownership().require().rules()));
        chunksOf(replica.snapshot());
    }

    private static void drain(Scan scan) {
        chunksOf(Snapshots.of(scan));
    }

    private static List<byte[]> chunksOf(Snapshot snapshot) {
        List<byte[]> chunks = new ArrayList<>();
        for (byte[] chunk = snapshot.next(); chunk != null; chunk = snapshot.next()) {
            chunks.add(chunk);
        }
        snapshot.close();
        return chunks;
    }

    private static EventBatch batch(Event... events) {
        return EventBatch.of(List.of(events));
    }
}
