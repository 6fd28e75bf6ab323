package io.idgraph.platform.system;

import io.idgraph.platform.Loop;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Asks peers where a node is that cannot be reached. New addresses otherwise spread only through the control group,
 * which cannot elect a leader while its own members have moved.
 */
final class AddressSearch {
    private static final int PEERS_ASKED = 3;
    private static final int REST_MILLIS = 1_000;

    private final Loop loop;
    private final Map<String, Peer> peers;
    private final BiConsumer<Peer, Frame> send;

    AddressSearch(Loop loop, Map<String, Peer> peers, BiConsumer<Peer, Frame> send) {
        this.loop = loop;
        this.peers = peers;
        this.send = send;
    }

    void askFor(Peer sought) {
        if (loop.millis() < sought.nextSearchMillis) {
            return;
        }
        sought.nextSearchMillis = loop.millis() + REST_MILLIS;
        List<Peer> connected = new ArrayList<>(peers.values());
        connected.removeIf(peer -> !peer.isConnected());
        Collections.shuffle(connected, loop.random());
        Frame question =
                new Frame(Frame.ADDRESS, new ByteWriter().string(sought.node).toBytes());
        connected.stream().limit(PEERS_ASKED).forEach(peer -> send.accept(peer, question));
    }

    /** Only a peer that is connected to the node answers, so no stale address goes round. */
    void take(Peer from, Frame frame) {
        ByteReader in = new ByteReader(frame.body());
        Peer sought = peers.get(in.string());
        if (sought == null) {
            return;
        }
        if (in.hasMore()) {
            sought.learn(in.string());
        } else if (sought.connection != null && sought.isConnected()) {
            Hello met = sought.connection.claimed();
            if (met != null) {
                send.accept(
                        from,
                        new Frame(
                                Frame.ADDRESS,
                                new ByteWriter()
                                        .string(met.node())
                                        .string(met.address())
                                        .toBytes()));
            }
        }
    }
}
