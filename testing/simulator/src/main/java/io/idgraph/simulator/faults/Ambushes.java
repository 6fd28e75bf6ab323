package io.idgraph.simulator.faults;

import io.idgraph.platform.Network.Lane;
import io.idgraph.replication.model.Envelope;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Message;
import io.idgraph.simulated.World;
import io.idgraph.simulator.run.SentCall;
import io.idgraph.simulator.run.SimulatedNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * Waits for a call that marks a step of a protocol, and takes out its sender or receiver within the next few
 * milliseconds: before the call arrives, while its effect commits, or before the answer is acted on.
 */
final class Ambushes {
    private static final List<Method> STEPS = List.of(
            Method.WRITE_EVENTS,
            Method.PLAN_EPOCH,
            Method.DRAFT_EPOCH,
            Method.PASS_ON_WRITE_SETS,
            Method.DELIVER_WRITE_SET,
            Method.DELIVER_EARLY_WRITE_SET,
            Method.DELIVER_WRITE_SET_AT_TICK,
            Method.CHANGE_POLICY,
            Method.ADOPT_HOME,
            Method.ASK_SLICE,
            Method.PIN_EXPORT);
    private static final int DELAY_MILLIS_MAX = 12;

    private record Trap(long untilMillis, BiPredicate<String, Envelope> test, Runnable action) {}

    private final List<Trap> traps = new ArrayList<>();
    private final Outages outages;
    private final World world;
    private final Consumer<SentCall> onCall;
    private final Set<Method> awaited = EnumSet.noneOf(Method.class);

    Ambushes(Outages outages, Consumer<SentCall> onCall) {
        this.onCall = onCall;
        this.outages = outages;
        this.world = outages.world();
        world.network().setFilter(this::watch);
    }

    void lay() {
        awaited.add(world.pick(STEPS));
    }

    void layAtEveryStep() {
        awaited.addAll(STEPS);
    }

    /** Acts once, if a matching message is sent within the time, and before it arrives. The test gets its sender. */
    void onReplication(long millis, BiPredicate<String, Envelope> test, Runnable action) {
        traps.add(new Trap(world.millis() + millis, test, action));
    }

    void callOff() {
        awaited.clear();
    }

    private void springTraps(Message message) {
        traps.removeIf(trap -> trap.untilMillis() < world.millis());
        for (Trap trap : List.copyOf(traps)) {
            if (trap.test().test(message.from(), Envelope.decode(message.bytes()))) {
                traps.remove(trap);
                world.schedule(0, trap.action());
            }
        }
    }

    private boolean watch(Message message) {
        if (message.lane() == Lane.REPLICATION) {
            springTraps(message);
        }
        SentCall call = SentCall.of(message);
        if (call != null) {
            onCall.accept(call);
        }
        Method method = call == null ? null : call.method();
        if (method != null) {
            outages.observer().count("called: " + method, 1);
            if (awaited.remove(method)) {
                outages.observer().count("ambushed: " + method, 1);
                SimulatedNode target = outages.cluster().node(world.chance(0.6) ? message.from() : message.to());
                world.schedule(world.random().nextInt(DELAY_MILLIS_MAX), () -> strike(target));
            }
        }
        return true;
    }

    private void strike(SimulatedNode node) {
        switch (world.random().nextInt(4)) {
            case 0 -> outages.kill(node);
            case 1 -> outages.cutPower(node);
            case 2 -> outages.pause(node);
            default -> outages.isolate(List.of(node));
        }
    }
}
