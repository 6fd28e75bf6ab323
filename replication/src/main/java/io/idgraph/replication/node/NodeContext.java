package io.idgraph.replication.node;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Replicas.StateMachineFactory;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Fitness;
import io.idgraph.replication.model.Message;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * What the replicas of one node share.
 *
 * @param clusterMillis the time by the clocks of several nodes, once some have been read
 */
public record NodeContext(
        Platform platform,
        ReplicationSettings settings,
        NodeStore store,
        StateMachineFactory machines,
        Supplier<OptionalLong> clusterMillis,
        RateLimiter fetchRate,
        Availability availability) {
    public NodeContext(
            Platform platform,
            ReplicationSettings settings,
            StateMachineFactory machines,
            Supplier<OptionalLong> clusterMillis) {
        this(
                platform,
                settings,
                new NodeStore(platform, settings),
                machines,
                clusterMillis,
                new RateLimiter(settings.catchUpBytesPerSecond()),
                new Availability());
    }

    public Fitness fitness() {
        return new Fitness(
                store.canWrite(),
                !availability.isLoading() && !availability.isRetiring(),
                availability.isOnProbation(now()),
                store.log().syncMillis());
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

    public void send(String node, int group, Message message) {
        byte[] bytes = new Envelope(group, message).encode();
        if (message instanceof Message.Append || message instanceof Message.Appended) {
            platform.beat().send(node, Network.Lane.REPLICATION, bytes);
        } else if (message instanceof Message.Probe || message instanceof Message.ProbeAck) {
            platform.network().sendExpress(node, Network.Lane.REPLICATION, bytes);
        } else {
            platform.network().send(node, Network.Lane.REPLICATION, bytes);
        }
    }
}
