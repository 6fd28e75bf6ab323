package io.idgraph.simulator.run;

import io.idgraph.cluster.Node;
import io.idgraph.cluster.NodeSettings;
import io.idgraph.control.Control;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.identity.ClusterId;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine that runs the real {@link Node}, and the clients' way to it. */
public final class SimulatedNode {
    public static final long AMPLE_MEMORY_BYTES = 4L << 30;
    private static final long ANSWER_MILLIS_MAX = 8_000;

    private static final long MARK_AGAIN_MILLIS = 500;

    private final World world;
    private final Observer observer;
    private final Machine machine;
    private final Map<String, String> seeds;
    private final NodeSettings settings;
    private final SortedMap<Integer, CompletableFuture<?>> openCalls = new TreeMap<>();
    String zone = "";
    private @Nullable Running running;
    private long memoryBytes = AMPLE_MEMORY_BYTES;
    private int disturbances;
    private int starts;
    private long powerLostAtMillis = Long.MIN_VALUE;
    private int calls;
    private int disks;
    private @Nullable RestoreMark pendingMark;

    private record Running(Loop loop, Node node, Collector collector) {}

    SimulatedNode(World world, Observer observer, Machine machine, Map<String, String> seeds, NodeSettings settings) {
        this.world = world;
        this.observer = observer;
        this.machine = machine;
        this.seeds = seeds;
        this.settings = settings;
    }

    public String name() {
        return machine.name();
    }

    public Machine machine() {
        return machine;
    }

    public boolean isFounder() {
        return seeds.containsKey(name());
    }

    public boolean isReady() {
        return running != null && running.node().isReady();
    }

    /** How many processes there have been. */
    public int starts() {
        return starts;
    }

    /** The replicas here that may answer. */
    public Collection<Group> groups() {
        return running == null ? List.of() : running.node().replicas().groups();
    }

    /** Null unless it runs, is in a cluster, and is not waiting for a restore. */
    public @Nullable ClusterId cluster() {
        if (running == null || running.node().identity().isSealed()) {
            return null;
        }
        ClusterId id = running.node().identity().cluster();
        return id.isKnown() ? id : null;
    }

    /** What the running node holds at this moment. It must change nothing. */
    public <T> Optional<T> peek(Function<Node, T> question) {
        return Optional.ofNullable(running).map(Running::node).map(question);
    }

    /** How often its disk has been replaced or marked. Only that may take it to another cluster. */
    int disks() {
        return disks;
    }

    public void changeDisk(Consumer<Drive> change) {
        disks++;
        pendingMark = null;
        change.accept(machine.drive());
    }

    /** As {@code mark-restored --token} does, just before its next start. */
    public void markRestored(RestoreMark mark) {
        disks++;
        pendingMark = mark;
    }

    /** Restarts the node if this is a change. */
    public void setMemory(long bytes) {
        if (memoryBytes != bytes) {
            trace("gets " + bytes + " bytes of memory");
            memoryBytes = bytes;
            if (machine.isRunning()) {
                kill();
                start();
            }
        }
    }

    /** Does nothing if the node is running. */
    public void start() {
        if (machine.isRunning()) {
            return;
        }
        if (pendingMark != null) {
            markAndStart(pendingMark);
            return;
        }
        trace("starts");
        starts++;
        Platform platform = machine.start();
        var info = new NodeInfo(name(), machine.address(), "http://" + name(), zone, 1, memoryBytes);
        platform.loop().execute(() -> {
            try {
                var node = new Node(platform, info, seeds, settings);
                running = new Running(platform.loop(), node, new Collector(platform.loop(), node.service(), observer));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    public void kill() {
        trace("is killed");
        machine.kill();
        dropCalls();
    }

    public void losePower() {
        trace("loses power");
        machine.losePower();
        powerLostAtMillis = world.millis();
        dropCalls();
    }

    public boolean hasLostPowerSince(long millis) {
        return powerLostAtMillis >= millis;
    }

    public void pause() {
        trace("is paused");
        disturbances++;
        machine.pause();
    }

    public void slowDown(int taskMicros) {
        trace("has a slow CPU");
        disturbances++;
        machine.setTaskMicros(taskMicros);
    }

    public void resume() {
        if (machine.isPaused()) {
            trace("resumes");
            machine.resume();
        }
    }

    /** For use within a {@link #call}. */
    public Collector collector() {
        return Objects.requireNonNull(running).collector();
    }

    /** Always completes, off the node. A node that runs undisturbed and yet does not answer in time fails the run. */
    public <T> CompletableFuture<T> call(String what, Function<Node, CompletableFuture<T>> request) {
        var reply = new CompletableFuture<T>();
        int number = calls++;
        openCalls.put(number, reply);
        if (!(running instanceof Running(Loop loop, Node node, Collector _))) {
            hangUp(number);
            return reply;
        }
        int disturbancesBefore = machine.isPaused() || isSlow() ? -1 : disturbances;
        loop.execute(() -> Futures.attempt(() -> request.apply(node)).whenComplete((result, thrown) -> {
            ServiceException error = thrown == null ? null : ServiceException.of(thrown);
            if (machine.isRunning() && openCalls.remove(number) != null) {
                world.schedule(
                        world.random().nextInt(2),
                        error == null ? () -> reply.complete(result) : () -> reply.completeExceptionally(error));
            }
        }));
        world.schedule(ANSWER_MILLIS_MAX, () -> {
            if (openCalls.containsKey(number) && disturbances == disturbancesBefore) {
                observer.fail("no answer within 8 seconds to " + what + " on " + name(), null);
            }
            hangUp(number);
        });
        return reply;
    }

    /** If a fault gets in the way, the operator tries again. */
    private void markAndStart(RestoreMark mark) {
        trace("is marked as restored");
        Platform platform = machine.start();
        platform.loop()
                .execute(() -> Futures.attempt(() -> Control.markRestored(platform.disk(), mark))
                        .whenComplete((_, thrown) -> {
                            pendingMark = thrown == null ? null : mark;
                            platform.loop()
                                    .schedule(
                                            thrown == null ? 0 : MARK_AGAIN_MILLIS,
                                            () -> world.schedule(0, () -> {
                                                if (running == null && machine.isRunning()) {
                                                    machine.kill();
                                                    start();
                                                }
                                            }));
                        }));
    }

    /** Adds what the running process has done to the run's counts. */
    public void countEpochs() {
        peek(Node::epochCounts).ifPresent(counts -> {
            observer.count("epochs", counts.epochs());
            observer.count("epochs gathered for a tick", counts.gathered());
            observer.count("epochs drafted before a delivery", counts.early());
            observer.count("repeats settled by slices", counts.settledRepeats());
        });
    }

    void dropCalls() {
        countEpochs();
        running = null;
        List.copyOf(openCalls.keySet()).forEach(this::hangUp);
    }

    private boolean isSlow() {
        return machine.taskMicros() > Machine.USUAL_TASK_MICROS;
    }

    private void hangUp(int number) {
        CompletableFuture<?> reply = openCalls.remove(number);
        if (reply != null) {
            world.schedule(1, () -> reply.completeExceptionally(new ServiceException(Failure.UNAVAILABLE, "no reply")));
        }
    }

    private void trace(String what) {
        observer.trace(() -> name() + " " + what);
    }
}
