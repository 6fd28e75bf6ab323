package io.idgraph.simulator;

import io.idgraph.simulated.World;
import io.idgraph.simulator.run.Cluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives a healed cluster a minute for each thing that is demanded of it. */
record Patience(World world, Cluster cluster) {
    static final long LIMIT_MILLIS = 60_000;
    private static final long POLL_MILLIS = 200;

    interface Complaint {
        /** Null if all is well. */
        @Nullable
        String find();
    }

    void answered(String what, Supplier<CompletableFuture<Boolean>> call) {
        eventually(() -> succeeds(call.get()) ? null : "no answer to " + what + ": " + cluster.ailment());
    }

    boolean succeeds(CompletableFuture<Boolean> call) {
        return world.await(call, LIMIT_MILLIS);
    }

    void eventually(Complaint complaint) {
        long deadline = world.millis() + LIMIT_MILLIS;
        for (String found = complaint.find(); found != null; found = complaint.find()) {
            if (world.millis() > deadline) {
                throw new AssertionError("a minute after healing, " + found);
            }
            world.runFor(POLL_MILLIS);
        }
    }
}
