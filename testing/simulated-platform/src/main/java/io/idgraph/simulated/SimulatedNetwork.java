package io.idgraph.simulated;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.PeerScreen;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The links between machines, and their faults. */
public final class SimulatedNetwork {
    private final World world;
    private final Map<Route, Link> links = new HashMap<>();
    private final Map<Route, Cable> cables = new HashMap<>();
    private NetworkConditions conditions = NetworkConditions.HEALTHY;
    private ToIntFunction<Message> holdUp = _ -> 0;
    private Predicate<Message> filter = message -> true;
    private Consumer<PeerScreen.Objection> objectionWatch = _ -> {};
    private Consumer<Message> deliveryWatch = _ -> {};
    private boolean requiresAddresses;
    private int lossNoticeMillisMax;
    private long messagesSent;
    private long bytesSent;

    SimulatedNetwork(World world) {
        this.world = world;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** Sees every message as it is sent, and drops those it answers false for. */
    public void setFilter(Predicate<Message> filter) {
        this.filter = filter;
    }

    /** A message for which this is above zero takes that many milliseconds, and others pass it. */
    public void holdUp(ToIntFunction<Message> millis) {
        holdUp = millis;
    }

    /** Sees each message that passes the receiver's screen while its sender is still in the same session. */
    public void watchDeliveries(Consumer<Message> watch) {
        deliveryWatch = watch;
    }

    /** Sees why handshakes fail, which the real network lists as problems. */
    public void watchObjections(Consumer<PeerScreen.Objection> watch) {
        objectionWatch = watch;
    }

    void objected(PeerScreen.Objection objection) {
        objectionWatch.accept(objection);
    }

    /** As on a real network, a process can then only reach nodes that it has learned of or heard from. */
    public void requireAddresses() {
        requiresAddresses = true;
    }

    /** As with TCP, both ends of a lost message then hear within this time that their connection broke. */
    public void noticeLosses(int millisMax) {
        lossNoticeMillisMax = millisMax;
    }

    /** Drops what one machine sends to another, including what is on its way. */
    public void cutOneWay(String from, String to) {
        if (!LoopIds.shareNode(from, to)) {
            link(from, to).cable.cut = true;
        }
    }

    /** The same for all but small messages, as a wrong MTU does. Probes then pass, and most work does not. */
    public void narrowOneWay(String from, String to, int messageBytesMax) {
        if (!LoopIds.shareNode(from, to)) {
            link(from, to).cable.messageBytesMax = messageBytesMax;
        }
    }

    public void cut(String one, String other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    /** Cuts these machines off from all others, both ways. */
    public void isolate(Collection<String> side) {
        for (Machine machine : world.machines()) {
            if (LoopIds.isFirst(machine.name()) && !side.contains(machine.name())) {
                side.forEach(name -> cut(name, machine.name()));
            }
        }
    }

    /** Ends all cuts. The conditions stay. */
    public void heal() {
        links.values().forEach(link -> {
            link.cable.cut = false;
            link.cable.messageBytesMax = Integer.MAX_VALUE;
        });
    }

    public long messagesSent() {
        return messagesSent;
    }

    public long bytesSent() {
        return bytesSent;
    }

    void delivered(Message message) {
        deliveryWatch.accept(message);
    }

    boolean requiresAddresses() {
        return requiresAddresses;
    }

    void carry(Message message, Endpoint.Origin from) {
        messagesSent++;
        bytesSent += message.bytes().length;
        world.trace(Arrays.hashCode(message.bytes()));
        Link link = link(message.from(), message.to());
        if (!filter.test(message)
                || link.cable.cut
                || message.bytes().length > link.cable.messageBytesMax
                || world.chance(conditions.loss())) {
            lose(link, message);
            return;
        }
        Flight flight = new Flight(link, message, from);
        int heldMillis = holdUp.applyAsInt(message);
        if (heldMillis > 0) {
            world.schedule(heldMillis, flight::land);
        } else if (world.chance(conditions.straggle())) {
            world.at(lateArrival(), flight::land);
        } else {
            link.lastArrival = Math.max(link.lastArrival, arrival());
            world.at(link.lastArrival, flight::land);
        }
        if (world.chance(conditions.duplication())) {
            world.at(lateArrival(), flight::land);
        }
    }

    void breakConnectionsTo(String node) {
        world.machines().forEach(machine -> reportUnreachable(node, machine.name()));
    }

    private void lose(Link link, Message message) {
        if (lossNoticeMillisMax > 0 && !link.breaking) {
            link.breaking = true;
            world.schedule(world.random().nextInt(lossNoticeMillisMax), () -> {
                link.breaking = false;
                breakConnection(message.from(), message.to());
                breakConnection(message.to(), message.from());
            });
        }
    }

    private void breakConnection(String observer, String node) {
        Machine machine = world.find(observer);
        Endpoint endpoint = machine == null ? null : machine.endpoint();
        if (endpoint != null) {
            endpoint.reportUnreachable(node);
        }
    }

    private void reportUnreachable(String node, String observer) {
        Endpoint endpoint = world.machine(observer).endpoint();
        if (endpoint != null && !link(node, observer).cable.cut) {
            world.at(arrival(), () -> endpoint.reportUnreachable(node));
        }
    }

    private long arrival() {
        return world.nanos()
                + world.random().nextLong(conditions.delayMicrosMin(), conditions.delayMicrosMax() + 1L) * 1_000;
    }

    private long lateArrival() {
        return arrival() + world.random().nextLong(conditions.straggleMillisMax() * World.NANOS_PER_MILLI + 1);
    }

    private Link link(String from, String to) {
        return links.computeIfAbsent(
                new Route(from, to),
                _ -> new Link(
                        cables.computeIfAbsent(new Route(LoopIds.nodeOf(from), LoopIds.nodeOf(to)), _ -> new Cable())));
    }

    /** A message and any copy of it. As on a connection, all that arrive go to one process. */
    private final class Flight {
        private final Link link;
        private final Message message;
        private final Endpoint.Origin from;
        private @Nullable Endpoint receiver;

        Flight(Link link, Message message, Endpoint.Origin from) {
            this.from = from;
            this.link = link;
            this.message = message;
        }

        void land() {
            Machine target = world.find(message.to());
            if (link.cable.cut || target == null) {
                lose(link, message);
                return;
            }
            if (receiver == null) {
                receiver = target.endpoint();
            }
            if (receiver != null) {
                receiver.receive(from, message.lane(), message.bytes().clone());
            } else if (target.isPowered()) {
                reportUnreachable(message.to(), message.from());
            }
        }
    }

    private record Route(String from, String to) {}

    /** Carries all links from the loops of one machine to those of another. */
    private static final class Cable {
        boolean cut;
        int messageBytesMax = Integer.MAX_VALUE;
    }

    private static final class Link {
        final Cable cable;
        boolean breaking;
        long lastArrival;

        Link(Cable cable) {
            this.cable = cable;
        }
    }
}
