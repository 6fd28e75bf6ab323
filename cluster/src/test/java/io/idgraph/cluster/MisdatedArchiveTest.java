package io.idgraph.cluster;

import static io.idgraph.cluster.RestoreFixture.history;
import static io.idgraph.cluster.RestoreFixture.one;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The clocks are wrong for a while, so the dates of a snapshot and of the log after it are out of order. */
class MisdatedArchiveTest {
    private final RestoreFixture source = new RestoreFixture();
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

    private void write(TenantEntry tenant, int first, int hours) {
        setClocks(hours);
        source.cluster.write("n0", tenant, history(first, first + 50));
        source.cluster.world.runFor(15_000);
    }

    private void setClocks(int hours) {
        long jump = Duration.ofHours(hours - hoursOff).toMillis();
        hoursOff = hours;
        source.cluster.nodeMachines().forEach(machine -> machine.jumpWallClock(jump));
        source.cluster.world.runFor(10_000);
    }
}
