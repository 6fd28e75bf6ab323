package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.catalog.Change;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cold backup is restored twice, without an archive, on machines that remember nothing. */
@Tag("long")
class RepeatedRestoreTest extends GrownClusterFixture {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    private final TenantEntry tenant = tenantWithHistory(2);

    @Test
    void aHomeThatWasOnItsWayRepeatsNoNumber() {
        int successor = grow();
        cluster.moveHome(tenant, tenant.home(), List.of(tenant.home()));
        cluster.wish(new Change.ReplicasWanted(tenant.home(), List.of("n0", "n1", "n2")));
        cluster.world.runFor(20_000);
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());
        cluster.wish(tenant, successor, List.of(tenant.home()));
        cluster.world.runFor(2_000);

        assertTwoRestoresShareNoNumber();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void norDoesOneWhoseClocksWereFastAtAnEarlierRestore(int fast) {
        List<Machine> wrong = cluster.nodeMachines().subList(0, fast);
        wrong.forEach(machine -> machine.jumpWallClock(DAY_MILLIS));
        rebootAndRestore(backUpAll());
        write(tenant, "cookie:early");
        wrong.forEach(machine -> machine.jumpWallClock(-DAY_MILLIS));

        assertTwoRestoresShareNoNumber();
    }

    @Test
    void theirNewTenantsShareNoIdAndNoPerson() {
        Map<Machine, Drive.Image> backup = backUpAll();
        rebootAndRestore(backup);
        TenantEntry first = cluster.put("first", 1);
        write(first, "login:patient");

        rebootAndRestore(backup);

        TenantEntry second = cluster.put("second", 1);
        assertThat(second.id()).isNotEqualTo(first.id());
        assertThat(idOf(second, "login:patient")).isNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {5_000, 5_250, 5_500, 5_750, 6_000, 6_500, 7_000, 8_000})
    void killingEveryNodeAsTheShardsReopenTakesNoFurtherCommand(long millis) {
        String id = idOf(tenant, "cookie:kept");
        restoreFounders(backUp());
        cluster.world.runFor(millis);
        cluster.nodeMachines().forEach(Machine::kill);

        cluster.startStopped();
        awaitCensus();

        assertThat(idOf(tenant, "cookie:kept")).isEqualTo(id);
    }

    private void assertTwoRestoresShareNoNumber() {
        Map<Machine, Drive.Image> backup = backUpAll();
        rebootAndRestore(backup);
        long position = write(tenant, "login:ada");
        String id = idOf(tenant, "login:ada");

        rebootAndRestore(backup);

        assertThat(CounterJump.eraOf(write(tenant, "login:bob"))).isNotEqualTo(CounterJump.eraOf(position));
        assertThat(idOf(tenant, "login:bob")).isNotEqualTo(id);
    }

    private Map<Machine, Drive.Image> backUpAll() {
        Map<Machine, Drive.Image> images = new LinkedHashMap<>();
        cluster.world.machines().stream()
                .filter(machine -> machine.name().matches("n[0-9]"))
                .forEach(machine -> images.put(machine, machine.drive().copy()));
        return images;
    }

    private void rebootAndRestore(Map<Machine, Drive.Image> backup) {
        backup.forEach((machine, image) -> {
            machine.losePower();
            machine.drive().restore(image, false);
            mark(machine.name(), true);
        });
        backup.keySet().forEach(machine -> cluster.start(machine.name()));
        cluster.world.runFor(20_000);
        awaitCensus();
    }
}
