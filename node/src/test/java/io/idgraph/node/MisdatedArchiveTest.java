package io.idgraph.node;

import static io.idgraph.node.RestoreFixture.history;
import static io.idgraph.node.RestoreFixture.one;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.replication.Stall;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The clocks are wrong for a while, so the dates of a snapshot and of the log after it are out of order. */
class MisdatedArchiveTest extends GrownClusterFixture {
    private static final List<String> LOST = List.of("n4", "n5");

    private final RestoreFixture source = new RestoreFixture(cluster);
    private int hoursOff;

    @ParameterizedTest
    @CsvSource({"10, 0, 0", "10, 0, 10", "0, -10, 0", "0, -10, -10"})
    void aCopyReachesEveryPosition(int hoursAtSnapshot, int hoursAfter, int hoursAtEnd) {
        TenantEntry shop = source.tenant("shop", 1);
        source.archive();
        write(shop, 0, 0);
        setClocks(hoursAtSnapshot);
        source.snapshotAll();
        write(shop, 50, hoursAfter);
        write(shop, 100, hoursAtEnd);

        RestoreFixture target = source.elsewhere();

        assertThat(target.export(target.restore(one("shop", null, 0)))).isEqualTo(source.export(shop));
    }

    /** The shard forgets objects that the snapshot has counted. The tenant itself loses nothing. */
    @ParameterizedTest
    @ValueSource(ints = {0, -10})
    void aLogThatIsWrittenAfterALossFollowsTheSnapshot(int hoursAfterLoss) {
        TenantEntry shop = source.tenant("shop", 1);
        TenantEntry neighbour = source.tenant("neighbour", 1);
        int shard = grow();
        List.of(shop, neighbour).forEach(tenant -> cluster.moveHome(tenant, shard, List.of(shard)));
        source.archive();
        write(shop, 0, 0);
        cluster.starve("n3", group -> group == shard);
        for (int first = 0; first < 200; first += 50) {
            write(neighbour, first, 0);
        }
        source.snapshotAll();
        List<String> beforeLoss = List.copyOf(source.store().names());

        setClocks(hoursAfterLoss);
        for (String lost : LOST) {
            cluster.world.machine(lost).kill();
            cluster.world.machine(lost).drive().wipe();
        }
        cluster.world.runFor(100);
        cluster.starve("n3", _ -> false);
        LOST.forEach(cluster::start);
        cluster.world.runFor(10_000);
        assertThat(acceptLoss(List.of()).stalls()).isNotEmpty().allMatch(Stall::isReopening);
        cluster.world.runFor(10_000);
        awaitCensus();
        write(shop, 50, hoursAfterLoss);
        // As if the cluster had been destroyed before the snapshots that follow a loss were whole.
        source.store().names().stream()
                .filter(name -> name.contains("/tenants/") && !beforeLoss.contains(name))
                .toList()
                .forEach(source.store()::lose);

        RestoreFixture target = source.elsewhere();

        assertThat(target.export(target.restore(one("shop", null, 0)))).isEqualTo(source.export(shop));
    }

    private void write(TenantEntry tenant, int first, int hours) {
        setClocks(hours);
        source.cluster.write("n0", tenant, history(first, first + 50));
        source.cluster.world.runFor(15_000);
    }

    private void setClocks(int hours) {
        long jump = Duration.ofHours(hours - hoursOff).toMillis();
        hoursOff = hours;
        source.cluster.world.machines().forEach(machine -> machine.jumpWallClock(jump));
        source.cluster.world.runFor(10_000);
    }
}
