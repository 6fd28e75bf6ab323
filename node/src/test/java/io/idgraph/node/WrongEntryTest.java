package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Network;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.Message;
import io.idgraph.wire.ByteWriter;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader with a bug or bad memory hands out a wrong entry. */
class WrongEntryTest {
    private static final String VALUE = "~".repeat(20);

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry tenant = cluster.put("t", 1);

    @Test
    void aFollowerThatWasSentAFlippedBitDoesNotAnswerFromIt() {
        String leader = cluster.leaderOfHome(tenant);
        String follower = followerOf(leader);
        flipValueIn(sent -> sent.lane() == Network.Lane.REPLICATION && sent.to().equals(follower));

        long position = cluster.write(leader, tenant, link(1, "login:a", "cookie:" + VALUE))
                .position(0);
        flipValueIn(_ -> false);
        cluster.world.runFor(10_000);

        assertThat(cluster.resolve(follower, tenant, position, "login:a").profiles())
                .isEqualTo(cluster.resolve(leader, tenant, position, "login:a").profiles());
    }

    @Test
    @ExpectedToFail(value = "only an entry of the log has a checksum", withExceptions = AssertionError.class)
    void aBitThatFlipsBeforeTheProposalIsNotSaved() {
        String leader = cluster.leaderOfHome(tenant);
        flipValueIn(sent -> sent.lane() != Network.Lane.REPLICATION && sent.to().equals(leader));
        cluster.write(followerOf(leader), tenant, link(1, "login:a", "cookie:" + VALUE));
        flipValueIn(_ -> false);

        assertThat(cluster.resolve(leader, tenant, IdentityService.LATEST, "cookie:" + VALUE)
                        .profiles())
                .doesNotContainNull();
    }

    @Test
    void anEntryThatNamesNoTenantStopsNoNode() {
        logUnreadableEntry();

        assertThat(cluster.nodeMachines()).allMatch(Machine::isRunning);
    }

    @Test
    void norDoesOneOfTheControlGroup() {
        String leader = cluster.world
                .await(cluster.administration("n0").cluster(), 5_000)
                .controlLeader();
        var _ = cluster.node(leader)
                .replicas()
                .group(0)
                .propose(new ByteWriter().u8(4).u8(100).toBytes());

        assertThatCode(() -> cluster.world.runFor(5_000)).doesNotThrowAnyException();
        assertThat(cluster.nodeMachines()).allMatch(Machine::isRunning);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void itsShardsTenantsCanBeRecoveredAndTheOthersServe(int partitions) {
        TenantEntry other = cluster.put("other", 1);
        cluster.put("t", partitions);
        cluster.world.runFor(10_000);
        long saved = cluster.write("n0", tenant, link(1, "login:a", "cookie:a")).position(0);

        logUnreadableEntry();

        cluster.write("n0", other, link(1, "login:b"));
        assertThat(cluster.failureOf("n0", service -> service.describe(tenant))).isEqualTo(Failure.SET_ASIDE);
        cluster.awaitSetAside(true);
        assertThat(cluster.recover(tenant, false).logEnd()).isEqualTo(saved);
    }

    private void logUnreadableEntry() {
        byte[] unknownKind = new ByteWriter().u8(2).u8(100).toBytes();

        var _ = cluster.node(cluster.leaderOfHome(tenant))
                .replicas()
                .group(tenant.home())
                .propose(unknownKind);
        cluster.world.runFor(5_000);
    }

    private static String followerOf(String leader) {
        return leader.equals("n0") ? "n1" : "n0";
    }

    private void flipValueIn(Predicate<Message> isDamaged) {
        cluster.world.network().setFilter(sent -> {
            int at = new String(sent.bytes(), ISO_8859_1).indexOf(VALUE);
            if (at >= 0 && isDamaged.test(sent)) {
                sent.bytes()[at] ^= 2;
            }
            return true;
        });
    }
}
