package io.idgraph.simulated;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.platform.PeerScreen;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process's side of the network. */
final class Endpoint implements Network {
    private final SimulatedNetwork network;
    private final String localNode;
    private final SimulatedLoop loop;
    private final Map<Lane, Receiver> receivers = new EnumMap<>(Lane.class);
    private final List<Consumer<String>> unreachableListeners = new ArrayList<>();
    private final Set<String> addressBook = new HashSet<>();
    /** By peer, the session with which a handshake has succeeded. */
    private final Map<String, Object> connected = new HashMap<>();

    private Origin origin = new Origin(this, new Object());
    private @Nullable PeerScreen screen;
    private long messagesReceived;

    /** A process, and its session, which lasts until it ends all its connections. */
    record Origin(Endpoint endpoint, Object session) {}

    Endpoint(SimulatedNetwork network, String localNode, SimulatedLoop loop) {
        this.network = network;
        this.localNode = localNode;
        this.loop = loop;
    }

    @Override
    public String localNode() {
        return localNode;
    }

    @Override
    public void send(String node, Lane lane, byte[] message) {
        if (message.length > MESSAGE_BYTES_MAX) {
            throw new AssertionError("a message of " + message.length + " bytes would never arrive");
        }
        if (node.equals(localNode)) {
            loop.execute(() -> deliver(node, lane, message));
        } else if (!loop.isStopped() && passes(lane) && (!network.requiresAddresses() || knows(node))) {
            network.carry(new Message(localNode, node, lane, message), origin);
        }
    }

    @Override
    public void listen(Lane lane, Receiver receiver) {
        receivers.put(lane, receiver);
    }

    @Override
    public void learn(String node, String address) {
        addressBook.add(node);
    }

    @Override
    public void onUnreachable(Consumer<String> listener) {
        unreachableListeners.add(listener);
    }

    @Override
    public long messagesReceived() {
        return messagesReceived;
    }

    @Override
    public void consult(PeerScreen given) {
        screen = given;
        disconnectAll();
    }

    @Override
    public void disconnectAll() {
        connected.clear();
        origin = new Origin(this, new Object());
    }

    /** A session covers all peers. The others shake hands again, which takes no time. */
    @Override
    public void disconnect(String node) {
        disconnectAll();
    }

    boolean knows(String node) {
        return addressBook.contains(node);
    }

    void receive(Origin from, Lane lane, byte[] message) {
        String node = from.endpoint().localNode;
        addressBook.add(node);
        loop.execute(() -> {
            if (!from.session().equals(connected.get(node)) && !shakeHands(from)) {
                from.endpoint().reportUnreachable(localNode);
            } else if (passes(lane)) {
                messagesReceived += LoopIds.shareNode(node, localNode) ? 0 : 1;
                if (from.equals(from.endpoint().origin) && !from.endpoint().loop.isStopped()) {
                    network.delivered(new Message(node, localNode, lane, message));
                }
                deliver(node, lane, message);
            }
        });
    }

    /** Takes no time. The sender counts as the one that dialed. */
    private boolean shakeHands(Origin from) {
        Endpoint peer = from.endpoint();
        if (screen != null && peer.screen != null) {
            byte[] own = screen.describeSelf();
            byte[] theirs = peer.screen.describeSelf();
            if (own == null || theirs == null || !from.equals(peer.origin)) {
                return false;
            }
            PeerScreen.Objection toPeer = screen.objectionTo(peer.localNode, new ByteReader(theirs), false);
            PeerScreen.Objection toSelf = peer.screen.objectionTo(localNode, new ByteReader(own), true);
            if (toPeer == null && toSelf != null) {
                screen.refusedBy(peer.localNode, toSelf.kind());
            } else if (toPeer != null && toSelf == null) {
                peer.screen.refusedBy(localNode, toPeer.kind());
            }
            List<PeerScreen.Objection> objections =
                    Stream.of(toPeer, toSelf).filter(Objects::nonNull).toList();
            objections.forEach(network::objected);
            if (!objections.isEmpty()) {
                return false;
            }
        }
        connected.put(peer.localNode, from.session());
        return true;
    }

    private boolean passes(Lane lane) {
        return screen == null || screen.passes(lane);
    }

    /** A MalformedException is not caught: no simulated peer sends garbage, so here it is a bug. */
    private void deliver(String fromNode, Lane lane, byte[] message) {
        Receiver receiver = receivers.get(lane);
        if (receiver != null) {
            receiver.receive(fromNode, message);
        }
    }

    void reportUnreachable(String node) {
        loop.execute(() -> unreachableListeners.forEach(listener -> listener.accept(node)));
    }
}
