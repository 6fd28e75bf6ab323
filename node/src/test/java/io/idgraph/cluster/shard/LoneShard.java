package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.cluster.write.request.RequestId;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A follower's replica of a shard with no group around it. Its caller commits entries, and gives it turns. */
final class LoneShard {
    final Memory memory = new Memory();
    final Shard shard;

    private final World world = new World(1);
    private final Deque<Runnable> turns = new ArrayDeque<>();
    private final Disk disk;
    private final Shards shards;
    private final LongSupplier nanoClock;
    private long requests;

    LoneShard(ShardSettings settings) {
        this(settings, () -> 0);
    }

    /** The scheduler fits its turns to the clock. */
    LoneShard(ShardSettings settings, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        Platform platform = world.addMachine("n0").start();
        disk = platform.disk();
        try {
            var scratch = new ScratchFile(platform.disk());
            var scheduler = new WorkScheduler(new TurnLoop(), scratch, memory, settings.workPerTurn());
            shards = new Shards(new ShardContext(
                    platform.loop(),
                    platform.beat(),
                    settings,
                    memory,
                    scratch,
                    scheduler,
                    new RecentResults(),
                    new AnyLevel()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        shard = shards.create(1);
        start();
    }

    /** To be called again after restoring a checkpoint. */
    void start() {
        shard.start((Group) Proxy.newProxyInstance(
                Group.class.getClassLoader(),
                new Class<?>[] {Group.class},
                (_, method, _) -> switch (method.getName()) {
                    case "stalenessMillis" -> 0L;
                    case "isLeader" -> false;
                    default -> throw new AssertionError("the replica called " + method.getName());
                }));
    }

    /** Another replica on the same node, as it is before its checkpoint is loaded. */
    Shard unstarted() {
        return shards.create(2);
    }

    void create(int tenant) {
        var policy = new ByteWriter().add(PolicyChange.NONE::writeTo).varint(0);
        run(Entries.of(Command.of(Command.Kind.POLICY, refOf(tenant), policy)));
    }

    byte[] entryOf(int tenant, EventBatch events) {
        return Entries.of(Command.ofEvents(refOf(tenant), events));
    }

    /** A mixed batch, each from a key of its own. */
    byte[] entryOf(Map<Integer, List<Event>> parts) {
        var entry = new ByteWriter().u8(Command.FORMAT_VERSION).u8(Command.MIXED_BATCH);
        requests++;
        new RequestId(1, 1, requests, requests).writeTo(entry).varint(parts.size());
        parts.forEach((tenant, events) -> EventBatch.of(
                        events, new Origin(requests, events.getLast().ts()))
                .writeTo(entry.varint(tenant).bool(true)));
        return entry.toBytes();
    }

    /** One entry with the commands of all these, as a busy leader makes it. */
    static byte[] together(List<byte[]> entries) {
        var joint = new ByteWriter().u8(Command.FORMAT_VERSION);
        entries.forEach(entry -> joint.raw(entry, 1, entry.length - 1));
        return joint.toBytes();
    }

    /** Gives the result of the entry's first command, which has yet to run. */
    CompletableFuture<?> commit(byte[] entry) {
        return ((Proposer.Accepted) shard.apply(entry)).results().getFirst();
    }

    /** Returns false if there was nothing to do. */
    boolean takeTurn() {
        Runnable turn = turns.poll();
        if (turn != null) {
            turn.run();
        }
        return turn != null;
    }

    List<Object> run(byte[]... entries) {
        List<CompletableFuture<?>> results = new ArrayList<>();
        for (byte[] entry : entries) {
            results.addAll(((Proposer.Accepted) shard.apply(entry)).results());
        }
        while (takeTurn()) {}
        return results.stream().<Object>map(CompletableFuture::resultNow).toList();
    }

    void letDiskCatchUp() {
        world.runFor(50);
    }

    /** The simulated disk keeps every write on the heap until then. */
    void syncScratchFile() {
        try {
            world.await(disk.open("scratch-history").sync(), 1_000);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static TenantRef refOf(int tenant) {
        return new TenantRef(tenant, 77L * tenant);
    }

    /** Keeps the scheduler's turns apart from the simulated disk's work. */
    private final class TurnLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            turns.add(task);
        }

        @Override
        public Timer schedule(long delayMillis, Runnable task) {
            turns.add(task);
            return () -> turns.remove(task);
        }

        @Override
        public long nanoTime() {
            return nanoClock.getAsLong();
        }

        @Override
        public long wallMillis() {
            return world.millis();
        }

        @Override
        public RandomGenerator random() {
            return world.random();
        }
    }
}
