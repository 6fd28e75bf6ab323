package io.idgraph.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Disk;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogFileTest {
    private final World world = new World(1);
    private final Machine machine = world.addMachine("a");
    private final Catalog catalog = new Catalog();
    private final CatalogFile.Content content = new CatalogFile.Content(catalog, false);

    @Test
    void aPowerLossWhileSavingLeavesTheOldCopyOrTheNew() {
        var file = new CatalogFile(machine.start().disk());
        for (int delay = 0; delay < 40; delay++) {
            world.await(file.save(content), 1_000);
            catalog.apply(new Change.TenantAsked("t" + delay, 1, 1, 1));
            file.save(content);
            world.runFor(delay / 8);
            machine.losePower();
            file = new CatalogFile(machine.start().disk());
            assertThat(file.load().catalog().version()).isBetween(catalog.version() - 1, catalog.version());
        }
    }

    @Test
    void savingTouchesNoFileOnTheLoop() {
        var file = new CatalogFile(machine.start().disk());
        CompletableFuture<Void> saved = file.save(content);
        assertThat(machine.drive().fileNames()).isEmpty();

        world.await(saved, 1_000);
        assertThat(machine.drive().fileNames()).containsExactly("directory");
    }

    @Test
    void aSmallChangeIsSavedAloneAndItsDamageIsNotTakenForAnOlderCopy() throws IOException {
        Disk disk = machine.start().disk();
        IntStream.range(0, 1_000).forEach(i -> catalog.apply(new Change.TenantAsked("t" + i, i, 1, 1)));
        world.await(new CatalogFile(disk).save(content), 1_000);
        var file = new CatalogFile(disk);
        CatalogFile.Content loaded = file.load();

        loaded.catalog().apply(new Change.KeyRevoked(KeyHash.of("leaked")));
        world.await(file.save(loaded), 1_000);

        assertThat(disk.open("directory.changes").size()).isBetween(1L, 64L);
        assertThat(CatalogFile.catalogOn(disk).keys().revoked()).containsExactly(KeyHash.of("leaked"));
        disk.open("directory.changes").truncate(8);
        assertThat(CatalogFile.catalogOn(disk).version()).isZero();
    }

    @Test
    void aDamagedCopyIsNotBelieved() throws IOException {
        Disk disk = machine.start().disk();
        catalog.apply(new Change.TenantAsked("shop", 1, 1, 1));
        world.await(new CatalogFile(disk).save(content), 1_000);
        disk.open("directory").write(12, new byte[] {'x'}, 0, 1);

        assertThat(new CatalogFile(disk).load().catalog().version()).isZero();
    }
}
