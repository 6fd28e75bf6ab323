package io.idgraph.cluster.recovery;

import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.Standing;
import io.idgraph.control.api.Directory;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A home that the directory may not lead to, since it or the home's shard has gone back. */
public record FoundHome(int tenant, Standing standing) {
    /** Asks every shard, and fails unless each answers. */
    public static CompletableFuture<List<FoundHome>> search(
            GroupCalls groups, Directory directory, List<Integer> tenants, long deadline) {
        List<FoundHome> found = new ArrayList<>();
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int tenant : tenants) {
            for (int shard : directory.shards()) {
                answers.add(groups.toLeader(shard, Method.ASK_STANDING, new Address(shard, tenant).request(), deadline)
                        .thenAccept(reply -> found.add(new FoundHome(tenant, Standing.read(reply)))));
            }
        }
        return Futures.all(answers)
                .thenApply(_ ->
                        found.stream().filter(each -> each.standing.hasHome()).toList());
    }
}
