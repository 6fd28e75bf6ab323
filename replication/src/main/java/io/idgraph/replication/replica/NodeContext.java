package io.idgraph.replication.replica;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Replicas.StateMachineFactory;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.storage.NodeStore;

/** What the replicas of one node share. */
public record NodeContext(
        Platform platform,
        ReplicationSettings settings,
        NodeStore store,
        StateMachineFactory machines,
        Pace fetchPace) {
    public NodeContext(Platform platform, ReplicationSettings settings, StateMachineFactory machines) {
        this(
                platform,
                settings,
                new NodeStore(platform, settings),
                machines,
                new Pace(settings.catchUpBytesPerSecond()));
    }

    public Loop loop() {
        return platform.loop();
    }

    public long now() {
        return platform.loop().millis();
    }

    public String self() {
        return platform.network().localNode();
    }

    void send(String node, int group, Message message) {
        platform.network().send(node, Network.Lane.REPLICATION, new Envelope(group, message).encode());
    }
}
