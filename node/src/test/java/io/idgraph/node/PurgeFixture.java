package io.idgraph.node;

import static io.idgraph.node.TestCluster.CALL_MILLIS;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.TimeLimit;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** One person whose values lie in every kind of record, among many others. */
abstract class PurgeFixture extends GrownClusterFixture {
    static final String LOGIN = "login:ada-lovelace-1815";
    static final String EMAIL = "email:countess.lovelace@analytical-engine.org";
    static final String COOKIE = "cookie:0f8fad5b-d9cb-469f-a165-70867728950e";

    final RestoreFixture fixture = new RestoreFixture(cluster);
    final ValueSearch ada = new ValueSearch(cluster, List.of(LOGIN, EMAIL, COOKIE));
    private int events;

    /** With the usual sizes no segment or checkpoint is replaced by chance. */
    PurgeFixture() {
        super(NodeSettings.defaults());
    }

    TenantEntry tenantWithAda(int partitions) {
        TenantEntry shop = fixture.tenant("shop", partitions);
        writeOthers(shop);
        cluster.write(
                "n2",
                shop,
                link(1, LOGIN, EMAIL, COOKIE),
                link(2, LOGIN, "login:held-partner"),
                link(3, LOGIN, "device:retracted"),
                operator(Op.UNLINK, "retraction", 4, LOGIN, "device:retracted"));
        writeOthers(shop);
        return shop;
    }

    /** Enough to fill a block of the history. */
    void writeOthers(TenantEntry tenant) {
        for (int batch = 0; batch < 8; batch++, events += 200) {
            cluster.write("n0", tenant, RestoreFixture.history(events, events + 200));
        }
    }

    /** The home of a spread tenant loses entries that its slices have. */
    void setAside(TenantEntry tenant) {
        int home = fixture.describe(tenant).home();
        cluster.world.runFor(1_000);
        cluster.starve("n0", shard -> shard == home);
        IntStream.range(0, 40).forEach(i -> write(tenant, "cookie:lost" + i));
        goBackToStarvedNode();
        cluster.awaitSetAside(true);
    }

    void archiveFor(Duration keep) {
        cluster.world.await(
                cluster.node("n0").backups().set(ARCHIVE, OptionalLong.of(keep.toMillis()), TimeLimit.NONE),
                CALL_MILLIS);
        fixture.snapshotAll();
    }

    void awaitPurge(TenantEntry tenant, long erasure) {
        within(Duration.ofMinutes(2), () -> fixture.describe(tenant).purgedTo() >= erasure);
        assertThat(ada.onNodes()).isEmpty();
    }

    void within(Duration limit, BooleanSupplier condition) {
        for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
            assertThat(seconds)
                    .as(() -> "seconds, with values in " + ada.onNodes())
                    .isLessThan((int) limit.toSeconds());
            cluster.world.runFor(1_000);
        }
    }
}
