package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.BackupStatus;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.TenantEntry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The status of backups names the first position that a restore can reach. */
class ArchivedFromTest extends BackupFixture {
    private final RestoreFixture restores = new RestoreFixture(cluster);

    @Test
    void aTenantThatWasBornInTheArchiveGoesBackToItsCreation() {
        set(Duration.ofDays(7));
        bearAndWrite();

        assertThat(shop().oldest().position()).isGreaterThan(1);
        assertThat(exactlyReachableFrom()).isEqualTo(1);
    }

    @Test
    void notOnceItsFirstLogIsPruned() {
        set(Duration.ofDays(7));
        TenantEntry shop = bearAndWrite();
        jumpClocks(Duration.ofDays(8));
        write(shop, 3);
        cluster.world.runFor(120_000);
        set(Duration.ofDays(30));
        cluster.world.runFor(20_000);

        assertThat(exactlyReachableFrom()).isGreaterThan(1);
    }

    @Test
    void oneThatIsOlderThanTheArchiveGoesBackAsFarAsItsStatusSays() {
        bearAndWrite();
        set(Duration.ofDays(7));
        cluster.world.runFor(20_000);

        assertThat(exactlyReachableFrom()).isLessThanOrEqualTo(shop().position());
    }

    private TenantEntry bearAndWrite() {
        cluster.world.runFor(10_000);
        store.refuse(name -> name.contains("/tenants/"));
        TenantEntry shop = cluster.put("shop", 1);
        write(shop, 16);
        store.refuse(_ -> false);
        cluster.world.runFor(20_000);
        return shop;
    }

    private long exactlyReachableFrom() {
        long from = shop().archivedFrom();
        assertThat(restores.failureOf(RestoreRequest.ofOne(URL, "shop", from, "first", 0)))
                .isNull();
        if (from > 1) {
            assertThat(restores.failureOf(RestoreRequest.ofOne(URL, "shop", from - 1, "before", 0)))
                    .isNotNull();
        }
        return from;
    }

    private BackupStatus.Tenant shop() {
        return status().tenants().stream()
                .filter(tenant -> tenant.name().equals("shop"))
                .findFirst()
                .orElseThrow();
    }
}
