package io.idgraph.replication;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Platform;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** All of one node's replicas. Only the signatures are in place so far. */
public final class ReplicaHost implements Replicas {
    public ReplicaHost(Platform platform, ReplicationSettings settings, StateMachineFactory machines) {}

    /** Gives an empty disk the founder's incarnation. Fails on a disk that has been used. */
    public static CompletableFuture<Void> format(Disk disk) {
        throw new UnsupportedOperationException();
    }

    /** Begins reading the disk, and returns at once. */
    public void start() {
        throw new UnsupportedOperationException();
    }

    @Override
    public @Nullable Member self() {
        return null;
    }

    @Override
    public @Nullable Group group(int id) {
        return null;
    }

    @Override
    public Collection<Group> groups() {
        return List.of();
    }

    @Override
    public void found(int id, List<Member> founders) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean canWrite() {
        return false;
    }
}
