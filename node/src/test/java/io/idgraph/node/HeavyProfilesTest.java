package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Entries;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.platform.Loop;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Profiles that the second edition left in slices, with more held partners than one entry of the log holds. */
@Tag("long")
class HeavyProfilesTest {
    private static final int MEMBERS = 300;
    private static final int PROFILES = Event.IDENTIFIERS_MAX;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @Test
    void anEventThatNamesThemAllIsSaved() {
        var directory =
                FieldSupport.extraction().fieldValue("directory", Directory.class, cluster.administration("n0"));
        var loop = FieldSupport.extraction().fieldValue("loop", Loop.class, cluster.administration("n0"));
        TenantEntry tenant = cluster.world.await(directory.ensureTenant("t", loop.millis() + CALL_MILLIS), CALL_MILLIS);
        cluster.world.runFor(10_000);
        storeUnderSecondEdition(tenant);
        cluster.put("t", 4);
        cluster.world.runFor(60_000);
        var before = cluster.call("n0", service -> service.describe(tenant));
        assertThat(before.shards()).hasSize(4);

        Status status = cluster.write("n1", tenant, operator(Op.UNLINK, "u", 2, oneOfEach(0)))
                .status(0);

        var after = cluster.call("n0", service -> service.describe(tenant)).counts();
        assertThat(status).isEqualTo(Status.APPLIED);
        assertThat(before.counts().held() - after.held()).isEqualTo(PROFILES * (PROFILES - 1) / 2);
        assertThat(after.identifiers()).isEqualTo(before.counts().identifiers());
    }

    /** In the entry that creates the tenant, since the leader upgrades it at once. */
    private void storeUnderSecondEdition(TenantEntry tenant) {
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < PROFILES * (MEMBERS - 1); i++) {
            events.add(link(1, member(i % PROFILES, i / PROFILES), member(i % PROFILES, i / PROFILES + 1)));
        }
        IntStream.range(0, MEMBERS).forEach(member -> events.add(link(1, oneOfEach(member))));
        var ref = new TenantRef(tenant.id(), tenant.seed());
        var policy = new PolicyChange(MEMBERS, Map.of(), null, false, null, null).underSecondEdition();
        byte[] entry = Entries.of(
                Command.of(Command.Kind.POLICY, ref, new ByteWriter().add(policy::writeTo)),
                Command.ofEvents(ref, EventBatch.of(events)));
        var home = cluster.node(
                        cluster.node("n0").replicas().group(tenant.home()).leader())
                .replicas()
                .group(tenant.home());
        cluster.world.await(home.propose(entry), CALL_MILLIS);
        cluster.world.runFor(5_000);
    }

    private static String[] oneOfEach(int member) {
        return IntStream.range(0, PROFILES)
                .mapToObj(profile -> member(profile, member))
                .toArray(String[]::new);
    }

    private static String member(int profile, int member) {
        return "cookie:" + profile + "/" + member + "/long.value".repeat(44);
    }
}
