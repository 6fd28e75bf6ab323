package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Quota;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandInIdTest {
    @Test
    void oneThatAnotherTenantHasIsDrawnAgain() {
        // A run with the same seed shows which ID will be drawn.
        int id = makeShopJustAfterBankTakes(5).id();
        assertThat(makeShopJustAfterBankTakes(6).id()).isEqualTo(id);

        TenantEntry shop = makeShopJustAfterBankTakes(id);

        assertThat(shop.clientName()).isEqualTo("shop");
        assertThat(shop.id()).isNotEqualTo(id);
    }

    private static TenantEntry makeShopJustAfterBankTakes(int id) {
        BareCluster cluster = new BareCluster(1).up(4);
        var bank =
                new TenantEntry(id, "bank" + TenantEntry.STAND_IN_SUFFIX, 2, TenantLineage.ofSeed(2), 1, 1, List.of(1));
        var _ = cluster.propose(List.of(new Change.StandInMade(new TenantRecord(bank, 1, 0), StandIns.NO_TENANT)));
        var wish = new StandIns.Wish("shop", 1, TenantLineage.ofSeed(1), StandIns.NO_TENANT, 1, 0, Quota.NONE);
        return cluster.world.await(
                cluster.control("n3").directory().standIns().make(wish, cluster.deadline("n3")),
                BareCluster.CALL_MILLIS);
    }
}
