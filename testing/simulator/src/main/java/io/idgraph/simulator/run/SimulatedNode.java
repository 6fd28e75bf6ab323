package io.idgraph.simulator.run;

import io.idgraph.cluster.shard.Siblings;
import io.idgraph.control.Control;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.identity.ClusterId;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.node.Node;
import io.idgraph.node.NodeSettings;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A machine that runs the real {@link Node} on each of its loops, and the clients' way to it. */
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
    private final int loopsMax;

    /** Empty until every loop has started. */
    private List<Running> running = List.of();

    private int loops = 1;
    private @Nullable Running called;

    String zone = "";
    private long memoryBytes = AMPLE_MEMORY_BYTES;
    private int disturbances;
    private int starts;
    private long powerLostAtMillis = Long.MIN_VALUE;
    private int calls;
    private int disks;
    private @Nullable RestoreMark pendingMark;

    private record Running(Loop loop, Node node, Collector collector) {}

    SimulatedNode(
            World world,
            Observer observer,
            Machine machine,
            Map<String, String> seeds,
            NodeSettings settings,
            int loopsMax) {
        this.loopsMax = loopsMax;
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
        return !running.isEmpty()
                && running.stream().allMatch(loop -> loop.node().isReady());
    }

    /** How many processes there have been. */
    public int starts() {
        return starts;
    }

    /** The replicas here that may answer. */
    public Collection<Group> groups() {
        return groupsByLoop().values().stream().flatMap(Collection::stream).toList();
    }

    public SortedMap<String, Collection<Group>> groupsByLoop() {
        SortedMap<String, Collection<Group>> groups = new TreeMap<>();
        for (int index = 0; index < running.size(); index++) {
            groups.put(
                    LoopIds.of(name(), index),
                    running.get(index).node().replicas().groups());
        }
        return groups;
    }

    /** Whether its directory has given the shard up, and has no tenant there. */
    boolean hasGivenUpEmpty(int shard) {
        return running.stream()
                .map(loop -> loop.node())
                .anyMatch(node -> node.replicas().hasGivenUp(shard)
                        && node.administration().cachedTenants().stream()
                                .noneMatch(tenant -> tenant.home() == shard
                                        || tenant.wantedHome() == shard
                                        || tenant.wantedShards().contains(shard)));
    }

    /** How many it runs, or last ran. */
    public int loops() {
        return loops;
    }

    /** Null unless the loop runs, is in a cluster, and is not waiting for a restore. */
    public @Nullable ClusterId cluster(int loop) {
        if (loop >= running.size() || running.get(loop).node().identity().isSealed()) {
            return null;
        }
        ClusterId id = running.get(loop).node().identity().cluster();
        return id.isKnown() ? id : null;
    }

    /** What one of the running loops holds at this moment. It must change nothing. */
    public <T> Optional<T> peek(Function<Node, T> question) {
        return running.isEmpty()
                ? Optional.empty()
                : Optional.of(running.get(calls % running.size()).node()).map(question);
    }

    /** The same of each. */
    public <T> Stream<T> peekAll(Function<Node, T> question) {
        return running.stream().map(Running::node).map(question);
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
            markAndStart(pendingMark, 0);
            return;
        }
        trace("starts");
        starts++;
        if (loopsMax > 1 && (starts == 1 || world.chance(0.3))) {
            loops = 1 + world.random().nextInt(loopsMax);
        }
        loops = Math.max(loops, machine.drive().loopsWithFiles());
        var whole = new NodeInfo(name(), machine.address(), "http://" + name(), zone, loops, memoryBytes);
        var siblings = new Siblings();
        SortedMap<Integer, Running> started = new TreeMap<>();
        for (int index = 0; index < loops; index++) {
            startLoop(whole.loop(index, loops), siblings, started);
        }
    }

    private void startLoop(NodeInfo info, Siblings siblings, SortedMap<Integer, Running> started) {
        int index = LoopIds.indexOf(info.id());
        Platform platform = machine.loop(index).start();
        platform.loop().execute(() -> {
            try {
                var node = new Node(platform, info, seeds, settings, siblings);
                started.put(
                        index,
                        new Running(platform.loop(), node, new Collector(platform.loop(), node.service(), observer)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            if (started.size() == loops) {
                running = List.copyOf(started.values());
            }
            if (index == 0 && loopsMax > 1) {
                Node first = started.firstEntry().getValue().node();
                platform.loop().every(Node.LOOPS_CHECK_MILLIS, () -> {
                    for (int listed = first.loopsListed(); loops < listed; loops++) {
                        observer.count("loops started because the cluster lists them", 1);
                        startLoop(info.loop(loops, listed), siblings, started);
                    }
                });
            }
        });
    }

    /** Begins a planned stop. The caller ends the process. */
    public void leave() {
        trace("begins to stop");
        disturbances++;
        running.forEach(each -> each.loop().execute(each.node()::leave));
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
        if (world.chance(0.5)) {
            machine.stealCpu(taskMicros);
        } else {
            machine.setTaskMicros(taskMicros);
        }
    }

    public void resume() {
        if (machine.isPaused()) {
            trace("resumes");
            machine.resume();
        }
    }

    /** For use within a {@link #call}. */
    public Collector collector() {
        return Objects.requireNonNull(called).collector();
    }

    /** Always completes, off the node. A node that runs undisturbed and yet does not answer in time fails the run. */
    public <T> CompletableFuture<T> call(String what, Function<Node, CompletableFuture<T>> request) {
        var reply = new CompletableFuture<T>();
        int number = calls++;
        openCalls.put(number, reply);
        if (running.isEmpty()) {
            hangUp(number);
            return reply;
        }
        Running chosen = running.get(number % running.size());
        int disturbancesBefore = machine.isPaused() || isSlow() ? -1 : disturbances;
        chosen.loop()
                .execute(() -> begin(chosen, request).whenComplete((result, thrown) -> {
                    ServiceException error = thrown == null ? null : ServiceException.of(thrown);
                    if (machine.isRunning() && openCalls.remove(number) != null) {
                        world.schedule(
                                world.random().nextInt(2),
                                error == null
                                        ? () -> reply.complete(result)
                                        : () -> reply.completeExceptionally(error));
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

    private <T> CompletableFuture<T> begin(Running loop, Function<Node, CompletableFuture<T>> request) {
        called = loop;
        return Futures.attempt(() -> request.apply(loop.node()));
    }

    /** If a fault gets in the way, the operator tries again. */
    private void markAndStart(RestoreMark mark, int loop) {
        trace("is marked as restored");
        Platform platform = machine.loop(loop).start();
        platform.loop()
                .execute(() -> Futures.attempt(() -> mark(platform, loop, mark)).whenComplete((_, thrown) -> {
                    if (thrown == null && loop + 1 < machine.drive().loopsWithFiles()) {
                        markAndStart(mark, loop + 1);
                        return;
                    }
                    pendingMark = thrown == null ? null : mark;
                    platform.loop()
                            .schedule(
                                    thrown == null ? 0 : MARK_AGAIN_MILLIS,
                                    () -> world.schedule(0, () -> {
                                        if (running.isEmpty() && machine.isRunning()) {
                                            machine.kill();
                                            start();
                                        }
                                    }));
                }));
    }

    /** A loop that was only just starting has nothing to mark. */
    private CompletableFuture<Void> mark(Platform platform, int loop, RestoreMark mark) {
        return loop > 0 && machine.loop(loop).drive().fileNames().stream().noneMatch(name -> name.startsWith("log-"))
                ? CompletableFuture.completedFuture(null)
                : Control.markRestored(platform.disk(), mark, machine.drive().loopsWithFiles());
    }

    /** Adds what the running process has done to the run's counts. */
    public void countEpochs() {
        peekAll(Node::windowsBorrowed)
                .filter(count -> count > 0)
                .forEach(count -> observer.count("windows borrowed from another loop", count));
        peekAll(Node::epochCounts).forEach(counts -> {
            observer.count("epochs", counts.epochs());
            observer.count("epochs gathered for a tick", counts.gathered());
            observer.count("epochs drafted before a delivery", counts.early());
            observer.count("epochs caught up by their leader", counts.caughtUp());
            observer.count("epochs sent before the last was delivered", counts.sentEarly());
            observer.count("repeats known to their leader", counts.knownRepeats());
            observer.count("repeats settled by slices", counts.settledRepeats());
        });
        peek(Node::sweeps).ifPresent(pace -> observer.count("hurried steps of sweeps", pace.hurriedSteps()));
    }

    void dropCalls() {
        called = null;
        countEpochs();
        running = List.of();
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
