package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.Entries;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

/** Under earlier editions, which piece of a split got which ID depended on the giant line, which the log does not have. */
class OldSplitsRecoveryTest extends LossFixture {
    private static final String[] NAMES =
            IntStream.range(0, 24).mapToObj(i -> "crm:" + i).toArray(String[]::new);

    private final Random random = new Random(8);
    private final TenantEntry tenant = storeUnderSecondEdition();

    OldSplitsRecoveryTest() {
        super(NodeSettings.defaults());
    }

    @Test
    void recordsThatAgreeKeepEveryId() {
        var before = profilesOf(tenant);
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(tenant.home(), tenant.id()).request().i64(tenant.seed()));
        cluster.awaitSetAside(true);

        TenantEntry recovered = recover(RecoveryRequest.EXACT);

        // Only a replay would have brought the log along.
        assertFeedsAreGone(recovered, 1);
        assertThat(profilesOf(recovered))
                .extracting(ProfileView::id)
                .isEqualTo(before.stream().map(ProfileView::id).toList());
    }

    @Test
    void theLogAloneNeedsConsentAndGivesNoOldIdAgain() {
        cluster.put("t", 2);
        cluster.world.runFor(30_000);
        var before = profilesOf(tenant);
        int slice = cluster.call("n0", service -> service.describe(tenant)).shards().stream()
                .filter(shard -> shard != tenant.home())
                .findFirst()
                .orElseThrow();
        cluster.starve("n0", shard -> shard == slice);
        cluster.world.runFor(5_000);
        IntStream.range(0, 10).forEach(i -> write(tenant, "cookie:late" + i));
        goBackToStarvedNode();
        cluster.world.runFor(10_000);

        assertThatThrownBy(() -> recover(RecoveryRequest.EXACT)).hasMessageContaining("new ID");
        var after = profilesOf(recover(RecoveryRequest.WITH_LOSS));

        assertThat(after)
                .extracting(ProfileView::id)
                .doesNotContainAnyElementsOf(
                        before.stream().map(ProfileView::id).toList());
        assertThat(after.stream().map(profile -> Set.copyOf(profile.members())).toList())
                .isEqualTo(before.stream()
                        .map(profile -> Set.copyOf(profile.members()))
                        .toList());
    }

    /** In the entry that creates the tenant, since the leader upgrades it at once. */
    private TenantEntry storeUnderSecondEdition() {
        var directory =
                FieldSupport.extraction().fieldValue("directory", Directory.class, cluster.administration("n0"));
        var loop = FieldSupport.extraction().fieldValue("loop", Loop.class, cluster.administration("n0"));
        TenantEntry made = cluster.world.await(directory.ensureTenant("t", loop.millis() + CALL_MILLIS), CALL_MILLIS);
        cluster.world.runFor(10_000);
        var ref = new TenantRef(made.id(), made.seed());
        var policy = new PolicyChange(100, Map.of(), null, false, null, null).underSecondEdition();
        commit(
                made.home(),
                Entries.of(
                        Command.of(Command.Kind.POLICY, ref, new ByteWriter().add(policy::writeTo)),
                        Command.of(Command.Kind.MOVE_GIANT_LINE, ref, new ByteWriter().varint(1)),
                        Command.ofEvents(
                                ref,
                                EventBatch.of(IntStream.rangeClosed(1, 300)
                                        .mapToObj(this::anyEvent)
                                        .toList()))));
        cluster.world.runFor(5_000);
        return made;
    }

    private Event anyEvent(int number) {
        String[] names = random.ints(0, NAMES.length)
                .distinct()
                .limit(3)
                .mapToObj(i -> NAMES[i])
                .toArray(String[]::new);
        int dice = random.nextInt(10);
        return dice < 4
                ? link(number, names)
                : operator(dice < 7 ? Op.UNLINK : dice < 8 ? Op.BLOCK : Op.UNBLOCK, "e" + number, number, names);
    }

    private void commit(int shard, byte[] entry) {
        String leader = cluster.node("n0").replicas().group(shard).leader();
        cluster.world.await(cluster.node(leader).replicas().group(shard).propose(entry), CALL_MILLIS);
    }

    private TenantEntry recover(RecoveryRequest request) {
        cluster.recover(cluster.call("n1", service -> service.tenant("t")), request);
        return cluster.call("n1", service -> service.tenant("t"));
    }

    private List<ProfileView> profilesOf(TenantEntry of) {
        return cluster.resolve("n2", of, LATEST, NAMES).profiles().stream()
                .filter(Objects::nonNull)
                .toList();
    }
}
