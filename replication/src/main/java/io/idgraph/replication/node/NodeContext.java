package io.idgraph.replication.node;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.Parcel;
import io.idgraph.platform.Platform;
import io.idgraph.replication.Counters;
import io.idgraph.replication.Guide;
import io.idgraph.replication.Replicas.StateMachineFactory;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Fitness;
import io.idgraph.replication.model.Message;

/** What the replicas of one node share. */
public record NodeContext(
        Platform platform,
        ReplicationSettings settings,
        NodeStore store,
        StateMachineFactory machines,
        RateLimiter fetchRate,
        Availability availability,
        CpuWatch cpu,
        Surroundings surroundings) {
    public NodeContext(Platform platform, ReplicationSettings settings, StateMachineFactory machines) {
        this(
                platform,
                settings,
                new NodeStore(platform, settings),
                machines,
                new RateLimiter(settings.catchUpBytesPerSecond()),
                new Availability(),
                new CpuWatch(platform.loop().cpuMeter()),
                new Surroundings());
    }

    public Guide guide() {
        return surroundings.guide();
    }

    public int secondsOfLoss() {
        return Counters.secondsOfLoss(guide().agreedMillis().orElse(loop().wallMillis()), loop().random());
    }

    public Fitness fitness() {
        return new Fitness(
                store.canWrite(),
                availability.isLoading(),
                availability.isRetiring(),
                store.log().syncMillis(),
                cpu.isStarved(now()) && guide().mayTellOfStarving());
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
        Parcel bytes = new Envelope(group, store.run(), message).encode();
        if (message instanceof Message.Append append && !append.entries().isEmpty()) {
            platform.beat().sendNow(node, Network.Lane.REPLICATION, bytes);
        } else if (message instanceof Message.Append || message instanceof Message.Appended) {
            platform.beat().send(node, Network.Lane.REPLICATION, bytes);
        } else if (message instanceof Message.Probe
                || message instanceof Message.ProbeAck
                || message instanceof Message.TermsRequest
                || message instanceof Message.Terms) {
            platform.network().sendExpress(node, Network.Lane.REPLICATION, bytes.toBytes());
        } else {
            platform.network().send(node, Network.Lane.REPLICATION, bytes);
        }
    }
}
