package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.api.IdentityService.LATEST;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A spread tenant whose log has expired, and one of whose shards has gone back. */
abstract class SalvageFixture extends LossFixture {
    static final int PEOPLE = 60;

    final TenantEntry tenant = tenantWithHistory(4);

    SalvageFixture() {
        super(NodeSettings.defaults().withEventsKept(1_000));
    }

    void goBackOver(boolean homeGoesBack, Runnable lostOnOneShard) {
        expireTheLog();
        beforeTheLoss();
        cluster.world.runFor(2_000);
        int victim = homeGoesBack ? tenant.home() : tenant.home() % 4 + 1;
        cluster.starve("n0", shard -> shard == victim);
        // Until it stops leading, it would keep what it proposes.
        cluster.world.runFor(5_000);
        lostOnOneShard.run();
        for (int repeat = 0; repeat < 4; repeat++) {
            long ts = 2L + repeat;
            each(i -> link(ts, "cookie:" + "long-".repeat(90) + i));
        }
        goBackToStarvedNode();
        cluster.awaitSetAside(true);
    }

    void expireTheLog() {
        for (int round = 0; round < 100; round++) {
            each(i -> link(1, "cookie:" + "long-".repeat(90) + i));
        }
    }

    /** Unless this writes to every slice, the one that goes back is as of a position that has left the log. */
    void beforeTheLoss() {}

    void limitEmails(int most) {
        var change = new PolicyChange(null, Map.of("email", most), null, null, null, null);
        cluster.call("n1", service -> service.putTenant("t", change));
    }

    /** For how many people the two identifiers are in one profile. */
    int together(TenantEntry of, String one, String other) {
        return (int) IntStream.range(0, PEOPLE)
                .filter(i -> idOf(of, one.formatted(i)) != null)
                .filter(i -> idOf(of, one.formatted(i)).equals(idOf(of, other.formatted(i))))
                .count();
    }

    TenantEntry salvage() {
        RecoveryProgress progress;
        do {
            progress = cluster.call("n1", service -> service.salvage(tenant, null));
        } while (!progress.done());
        cluster.awaitSetAside(false);
        return cluster.call("n1", service -> service.tenant("t"));
    }

    void each(IntFunction<Event> event) {
        write(tenant, PEOPLE, event);
    }

    void write(TenantEntry to, int count, IntFunction<Event> event) {
        cluster.write("n1", to, IntStream.range(0, count).mapToObj(event).toArray(Event[]::new));
    }

    List<ProfileView> profilesOf(TenantEntry of, List<String> identifiers) {
        return identifiers.stream()
                .map(one -> cluster.resolve("n1", of, LATEST, one).profiles().getFirst())
                .toList();
    }
}
