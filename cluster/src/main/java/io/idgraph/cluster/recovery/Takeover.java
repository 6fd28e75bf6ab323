package io.idgraph.cluster.recovery;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.StandInStage;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.concurrent.CompletableFuture;

/** What a stand-in's home knows of its taking the name, which a directory that has gone back does not. */
public record Takeover(StandInStage stage, boolean hasOutlivedPredecessor) {
    public static CompletableFuture<Takeover> ask(
            GroupCalls groups, TenantEntry standIn, TenantEntry predecessor, long deadline) {
        ByteWriter request = new Address(standIn.home(), standIn.id()).request().varint(predecessor.id());
        return groups.toLeader(standIn.home(), Method.ASK_TAKEOVER, request, deadline)
                .thenApply(Takeover::read);
    }

    static CompletableFuture<ByteWriter> answer(Shard shard, int standIn, int predecessor) {
        return shard.latestEvenIfSetAside(standIn)
                .thenCompose(made -> shard.latestEvenIfSetAside(predecessor)
                        .thenApply(old -> new ByteWriter()
                                .constant(made.map(TenantReplica::stage).orElse(StandInStage.NONE))
                                .bool(old.filter(TenantReplica::isDropped).isPresent()
                                        && made.filter(here -> !here.isDropped())
                                                .isPresent())));
    }

    private static Takeover read(ByteReader in) {
        return new Takeover(in.constant(StandInStage.values()), in.bool());
    }

    public boolean isStandInFinished() {
        return stage == StandInStage.FINISHED || hasHappened();
    }

    /** Earlier releases logged no stage. */
    public boolean hasHappened() {
        return stage == StandInStage.IN_USE || (stage != StandInStage.UNFINISHED && hasOutlivedPredecessor);
    }
}
