package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A cluster with an archive, and a cold backup in which the tenant has only ada. */
abstract class ColdRestoreFixture extends LossFixture {
    /** Copies from then take writes before {@code backup set}, and so can still fork. */
    static final Levels BEFORE_FINALIZE = new Levels(Levels.SECOND, Levels.SECOND);

    final RestoreFixture archive = new RestoreFixture(cluster);
    final TenantEntry original = archive.tenant("shop", 1);
    final List<Drive.Image> backup;
    private final AtomicReference<Levels> release;

    ColdRestoreFixture() {
        this(Levels.OF_THIS_RELEASE);
    }

    ColdRestoreFixture(Levels levels) {
        this(new AtomicReference<>(levels));
    }

    private ColdRestoreFixture(AtomicReference<Levels> release) {
        super(clusterOf(release::get));
        this.release = release;
        cluster.write("n1", original, TestCluster.link(1, "login:ada"));
        archive.archive();
        cluster.world.runFor(10_000);
        backup = backUp();
    }

    static TestCluster clusterOf(Supplier<Levels> release) {
        return new TestCluster(1, TestCluster.TINY, _ -> 4L << 30, 3, _ -> 1, _ -> release.get());
    }

    void upgradeAndFinalize() {
        release.set(Levels.OF_THIS_RELEASE);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(5_000);
        cluster.call("n0", _ -> cluster.administration("n0").finalizeUpgrade());
        cluster.world.runFor(5_000);
    }

    void archiveLink(String identifier) {
        write(archive.find("shop"), identifier);
        cluster.world.runFor(10_000);
    }

    void archiveErasureOfAda() {
        cluster.write("n1", archive.find("shop"), TestCluster.operator(Op.ERASE, "e", 5, "login:ada"));
        cluster.world.runFor(10_000);
    }

    void setArchive(String url) {
        cluster.call("n0", _ -> cluster.node("n0").backups().set(url, OptionalLong.empty(), TimeLimit.NONE));
        cluster.world.runFor(10_000);
    }

    void turnArchiveOff() {
        cluster.call("n0", _ -> cluster.node("n0").backups().turnOff(TimeLimit.NONE));
    }

    void restoreFromBeforeArchive(Runnable meanwhile) {
        turnArchiveOff();
        archive.store().names().forEach(archive.store()::lose);
        cluster.world.runFor(10_000);
        List<Drive.Image> without = backUp();
        archive.archive();
        meanwhile.run();
        markAndStart(without);
        awaitCensus();
    }

    void save(Event... events) {
        cluster.write("n1", archive.find("shop"), events);
        cluster.world.runFor(10_000);
    }

    /** Gives copies with a link that the archive never gets, and restores the backup, which lacks it. */
    List<Drive.Image> restoreBackupPastLaterCopies() {
        archive.store().refuse(name -> name.contains("/log/"));
        archiveLink("login:late");
        List<Drive.Image> later = backUp();
        cluster.nodeMachines().forEach(Machine::kill);
        archive.store().refuse(_ -> false);
        restoreBackup();
        return later;
    }

    void restoreBackup() {
        restore(backup);
        awaitCensus();
    }

    RecoveryProgress recover(String name, RecoveryRequest request) {
        return cluster.recover(archive.find(name), request);
    }

    boolean has(String name, String identifier) {
        return idOf(archive.find(name), identifier) != null;
    }

    void assertAdaIsNotServed() {
        boolean isOpen = cluster.failureOf("n1", service -> service.describe(original)) == null;
        assertThat(isOpen && has("shop", "login:ada"))
                .as("the erased person is served")
                .isFalse();
    }

    static void delete(RestoreFixture in, String name) {
        in.cluster.call("n0", service -> service.deleteTenant(name));
        in.cluster.world.runFor(10_000);
    }

    /** The names of the objects that the step adds. */
    List<String> objectsOf(String folder, Runnable step) {
        List<String> before = archive.store().names();
        step.run();
        List<String> added = archive.store().names().stream()
                .filter(name -> name.contains(folder) && !before.contains(name))
                .toList();
        assertThat(added).isNotEmpty();
        return added;
    }

    void stopAndDamage(List<String> objects) {
        cluster.nodeMachines().forEach(Machine::kill);
        objects.forEach(archive.store()::damage);
    }
}
