package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A quota or backup setting never undoes one that was sent after it. */
class LateSettingsTest extends BackupFixture {
    private final TenantEntry tenant = cluster.put("shop", 1);

    private record Sent(long ageMillis, long millisLeft) implements TimeLimit {
        static Sent ago(long millis) {
            return new Sent(millis, 7_000 - millis);
        }
    }

    @Test
    void anEarlierQuotaIsRefused() {
        assertThat(setQuota("n0", tenant, 5, 0)).isNull();
        assertThat(setQuota("n1", tenant, 500, 2_000)).isEqualTo(Failure.UNAVAILABLE);
        assertThat(quota()).isEqualTo(5);
    }

    @Test
    void alsoIfItsNodeHasMissedTheLaterOne() {
        String gateway =
                cluster.node("n2").replicas().group(ShardEntry.CONTROL_GROUP).isLeader() ? "n1" : "n2";
        var holding = new NetworkConditions(1_000_000, 1_000_000, 0, 0, 1, 1);
        cluster.world.network().setFilter(sent -> {
            boolean isHeld = sent.from().equals(gateway) && new SentCall(sent).isRequestFor(Method.CONTROL_CHANGE);
            cluster.world.network().setConditions(isHeld ? holding : NetworkConditions.HEALTHY);
            return true;
        });
        var early = cluster.node(gateway).metering().setQuota(tenant, limitOf(500), Sent.ago(0));
        cluster.world.runFor(100);
        assertThat(setQuota("n0", tenant, 5, 0)).isNull();
        cluster.world.runFor(8_000);
        assertThat(early).isCompletedExceptionally();
        assertThat(quota()).isEqualTo(5);
    }

    @Test
    void aSlowCallIsTakenIfNoneHasOvertakenIt() {
        assertThat(setQuota("n0", cluster.put("other", 1), 5, 0)).isNull();
        assertThat(setQuota("n1", tenant, 500, 2_000)).isNull();
        assertThat(quota()).isEqualTo(500);
    }

    @Test
    void soIsAQuickOneAfterTheClocksWereSetBack() {
        assertThat(setQuota("n0", tenant, 5, 0)).isNull();
        for (Machine machine : cluster.nodeMachines()) {
            machine.jumpWallClock(-10_000);
        }
        cluster.world.runFor(3_000);
        assertThat(setQuota("n1", tenant, 500, 0)).isNull();
        assertThat(quota()).isEqualTo(500);
    }

    @Test
    void aNodeThatCannotReachTheControlGroupIsNamedAndServesNobodyByTheOldQuota() {
        KeyHash key = KeyHash.of("a key");
        cluster.call("n0", _ -> cluster.administration("n0").createKey("shop", key, KeyScope.WRITE, ""));
        cluster.world.runFor(2_000);
        cluster.world.network().isolate(List.of("n2"));
        cluster.world.runFor(3_000);
        assertThat(unconfirmedOfQuota(5)).containsExactly("n2");

        cluster.world.runFor(20_000);
        assertThat(cluster.administration("n2").cachedKey(key)).isNull();
        cluster.world.network().heal();
        assertThat(cluster.world.runUntil(() -> cluster.administration("n2").cachedKey(key) != null, 5_000))
                .isTrue();
        assertThat(cluster.administration("n2").cachedTenant("shop").quota().identifiers())
                .isEqualTo(5);
        assertThat(unconfirmedOfQuota(6)).isEmpty();
    }

    @Test
    void anEarlierBackupSettingIsRefused() {
        set(Duration.ofDays(9));
        var shorter = OptionalLong.of(Duration.ofDays(2).toMillis());
        assertThat(cluster.failureOf("n1", _ -> cluster.node("n1").backups().set(URL, shorter, Sent.ago(2_000))))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(cluster.failureOf("n1", _ -> cluster.node("n1").backups().turnOff(false, Sent.ago(2_000))))
                .isEqualTo(Failure.UNAVAILABLE);
        assertThat(status().setting().keepMillis()).isEqualTo(Duration.ofDays(9).toMillis());
    }

    private Failure setQuota(String node, TenantEntry of, long identifiers, long ageMillis) {
        return cluster.failureOf(
                node, _ -> cluster.node(node).metering().setQuota(of, limitOf(identifiers), Sent.ago(ageMillis)));
    }

    private List<String> unconfirmedOfQuota(long identifiers) {
        return cluster.call(
                        "n0", _ -> cluster.node("n0").metering().setQuota(tenant, limitOf(identifiers), Sent.ago(0)))
                .unconfirmedNodes();
    }

    private static Quota limitOf(long identifiers) {
        return new Quota(Quota.UNCHANGED, Quota.UNCHANGED, identifiers);
    }

    private long quota() {
        return cluster.administration("n0").cachedTenant("shop").quota().identifiers();
    }
}
