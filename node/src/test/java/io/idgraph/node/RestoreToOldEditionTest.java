package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Entries;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.platform.Loop;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore goes back to before the fifth edition, which is the first to store a suppression's time. */
class RestoreToOldEditionTest {
    private static final String ADA = "login:ada";

    private final RestoreFixture archive = new RestoreFixture();
    private final TestCluster cluster = archive.cluster;
    private final long now = cluster.world.machine("n0").wallMillis();

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aLaterSuppressionKeepsItsOwnTime(int partitions) {
        archive.archive();
        TenantEntry shop = storeUnderFourthEdition();
        cluster.write("n0", shop, new Event(Op.ERASE, "e", now, identifiers(ADA), Flags.SUPPRESS), link(now + 5, ADA));
        cluster.world.runFor(20_000);

        TenantEntry copy = archive.restore(RestoreRequest.ofOne(RestoreFixture.URL, "shop", 2, "copy", partitions));

        assertThat(archive.export(copy)).isEmpty();
        assertThat(List.of(
                        operator(Op.UNSUPPRESS, "old", now - 1, ADA),
                        operator(Op.UNSUPPRESS, "new", now, ADA),
                        link(now + 5, ADA),
                        link(now + 6, ADA)))
                .map(event -> cluster.write("n0", copy, event).status(0))
                .containsExactly(Status.STALE, Status.APPLIED, Status.ERASED, Status.APPLIED);
    }

    /** In the entry that creates the tenant, since the leader upgrades it at once. */
    private TenantEntry storeUnderFourthEdition() {
        var directory =
                FieldSupport.extraction().fieldValue("directory", Directory.class, cluster.administration("n0"));
        var loop = FieldSupport.extraction().fieldValue("loop", Loop.class, cluster.administration("n0"));
        TenantEntry made =
                cluster.world.await(directory.ensureTenant("shop", loop.millis() + CALL_MILLIS), CALL_MILLIS);
        cluster.world.runFor(10_000);
        var ref = new TenantRef(made.id(), made.seed());
        byte[] entry = Entries.of(
                Command.of(
                        Command.Kind.POLICY,
                        ref,
                        new ByteWriter().add(PolicyChange.NONE.under(Edition.FOURTH)::writeTo)),
                Command.ofEvents(ref, EventBatch.of(List.of(link(now - 9, ADA, "cookie:c")))));
        String leader = cluster.node("n0").replicas().group(made.home()).leader();
        cluster.world.await(cluster.node(leader).replicas().group(made.home()).propose(entry), CALL_MILLIS);
        cluster.world.runFor(10_000);
        return made;
    }
}
