package io.idgraph.simulator.run;

import io.idgraph.cluster.Node;
import io.idgraph.cluster.NodeSettings;
import io.idgraph.cluster.call.Failure;
import io.idgraph.cluster.call.Futures;
import io.idgraph.cluster.call.ServiceException;
import io.idgraph.cluster.control.NodeInfo;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Group;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A machine that runs the real {@link Node}, and the clients' way to it. */
public final class SimulatedNode {
    private static final long MEMORY_BYTES = 4L << 30;
    private static final long ANSWER_MILLIS_MAX = 8_000;

    private final World world;
    private final Observer observer;
    private final Machine machine;
    private final Map<String, String> seeds;
    private final NodeSettings settings;
    private final Set<CompletableFuture<?>> openCalls = new LinkedHashSet<>();
    private @Nullable Running running;
    private int pauses;
    private int starts;

    private record Running(Loop loop, Node node) {}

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

    /** Does nothing if the node is running. */
    public void start() {
        if (machine.isRunning()) {
            return;
        }
        trace("starts");
        starts++;
        Platform platform = machine.start();
        var info = new NodeInfo(name(), machine.address(), "http://" + name(), "", 1, MEMORY_BYTES);
        platform.loop().execute(() -> {
            try {
                running = new Running(platform.loop(), new Node(platform, info, seeds, settings));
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
        dropCalls();
    }

    public void pause() {
        trace("is paused");
        pauses++;
        machine.pause();
    }

    public void resume() {
        if (machine.isPaused()) {
            trace("resumes");
            machine.resume();
        }
    }

    /** Always completes, off the node. A node that runs undisturbed and yet does not answer in time fails the run. */
    public <T> CompletableFuture<T> call(String what, Function<Node, CompletableFuture<T>> request) {
        var reply = new CompletableFuture<T>();
        openCalls.add(reply);
        if (!(running instanceof Running(Loop loop, Node node))) {
            hangUp(reply);
            return reply;
        }
        int pausesBefore = machine.isPaused() ? -1 : pauses;
        loop.execute(() -> Futures.attempt(() -> request.apply(node)).whenComplete((result, thrown) -> {
            ServiceException error = thrown == null ? null : ServiceException.of(thrown);
            if (machine.isRunning() && openCalls.remove(reply)) {
                world.schedule(
                        world.random().nextInt(2),
                        error == null ? () -> reply.complete(result) : () -> reply.completeExceptionally(error));
            }
        }));
        world.schedule(ANSWER_MILLIS_MAX, () -> {
            if (openCalls.contains(reply) && pauses == pausesBefore) {
                observer.fail("no answer within 8 seconds to " + what + " on " + name(), null);
            }
            hangUp(reply);
        });
        return reply;
    }

    void dropCalls() {
        running = null;
        List.copyOf(openCalls).forEach(this::hangUp);
    }

    private void hangUp(CompletableFuture<?> reply) {
        if (openCalls.remove(reply)) {
            world.schedule(1, () -> reply.completeExceptionally(new ServiceException(Failure.UNAVAILABLE, "no reply")));
        }
    }

    private void trace(String what) {
        observer.trace(() -> name() + " " + what);
    }
}
