package io.idgraph.simulated;

import io.idgraph.platform.Network;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** One process's side of the network. */
final class Endpoint implements Network {
    private final SimulatedNetwork network;
    private final String localNode;
    private final SimulatedLoop loop;
    private final Map<Lane, Receiver> receivers = new EnumMap<>(Lane.class);
    private final List<Consumer<String>> unreachableListeners = new ArrayList<>();
    private final Set<String> addressBook = new HashSet<>();
    private long messagesReceived;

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
            receive(node, lane, message);
        } else if (!loop.isStopped() && (!network.requiresAddresses() || knows(node))) {
            network.carry(new Message(localNode, node, lane, message));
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

    boolean knows(String node) {
        return addressBook.contains(node);
    }

    /** A MalformedException is not caught: no simulated peer sends garbage, so here it is a bug. */
    void receive(String fromNode, Lane lane, byte[] message) {
        addressBook.add(fromNode);
        loop.execute(() -> {
            messagesReceived += fromNode.equals(localNode) ? 0 : 1;
            Receiver receiver = receivers.get(lane);
            if (receiver != null) {
                receiver.receive(fromNode, message);
            }
        });
    }

    void reportUnreachable(String node) {
        loop.execute(() -> unreachableListeners.forEach(listener -> listener.accept(node)));
    }
}
