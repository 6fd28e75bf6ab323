package io.idgraph.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandInChangesTest {
    private static final TenantLineage SOURCE = TenantLineage.ofSeed(7);
    private static final KeyEntry KEY = new KeyEntry(KeyHash.of("key"), "shop", KeyScope.ADMIN, 0, "");

    private Catalog catalog = new Catalog();

    @Test
    void aRestoredCopyHasItsSourcesSeedAndALineageOfItsOwn() {
        apply(
                new Change.TenantAsked("source", 7, 1, 1),
                made(50, 0),
                new Change.StandInOpened(50, 0, false, 1, List.of(KEY)));

        assertThat(catalog.tenant("source").entry().lineage()).isEqualTo(SOURCE);
        assertThat(catalog.tenant("shop").entry())
                .isEqualTo(new TenantEntry(50, "shop", 7, SOURCE.child(50), 1, 1, List.of(1, 2)));
        assertThat(SOURCE.child(50).child(51).root()).isEqualTo(SOURCE.id());
        assertThat(SOURCE.descendsFrom(50)).isFalse();
        assertThat(catalog.keys().of("shop")).containsExactly(KEY);
        assertThat(catalog.standIns()).isEmpty();
    }

    @Test
    void aRestoreNeverTakesTheNameOfATenant() {
        apply(
                made(50, 0),
                new Change.TenantAsked("shop", 8, 1, 1),
                new Change.StandInOpened(50, 0, false, 1, List.of(KEY)));
        apply(made(51, 0));

        assertThat(catalog.tenant("shop").entry().seed()).isEqualTo(8);
        assertThat(catalog.keys().of("shop")).isEmpty();
        assertThat(catalog.tenant(51)).isNull();
    }

    @Test
    void aLaterStandInEndsTheEarlierWhichNoRepeatBringsBack() {
        apply(made(50, 0), made(51, 0), made(50, 0), new Change.StandInOpened(50, 0, false, 1, List.of()));

        assertThat(catalog.tenant("shop")).isNull();
        assertThat(catalog.isReplaced(50, 7)).isTrue();
        assertThat(catalog.standIn("shop").entry().id()).isEqualTo(51);
    }

    @Test
    void oneThatHasTheNameCannotBeGivenUp() {
        apply(made(50, 0), new Change.StandInOpened(50, 0, false, 1, List.of()), new Change.StandInGivenUp(50));

        assertThat(catalog.tenant("shop").entry().id()).isEqualTo(50);
        assertThat(catalog.isReplaced(50, 7)).isFalse();
    }

    @Test
    void aRecoveryEndsTheTenantThatItReplaces() {
        apply(
                new Change.TenantAsked("shop", 7, 1, 1),
                made(50, 1),
                new Change.StandInOpened(50, 1, false, 1, List.of()));

        assertThat(catalog.tenant("shop").entry().id()).isEqualTo(50);
        assertThat(catalog.isReplaced(1, 7)).isTrue();
    }

    private static Change made(int id, int replaces) {
        var entry = new TenantEntry(id, "shop~", 7, SOURCE.child(id), 1, 1, List.of(1, 2));
        return new Change.StandInMade(new TenantRecord(entry, 2, 0), replaces);
    }

    /** Each change, and the catalog after it, pass through their stored forms. */
    private void apply(Change... changes) {
        for (Change change : changes) {
            catalog.apply(Change.read(new ByteWriter().add(change::writeTo).reader()));
            catalog = Catalog.read(catalog.writeTo(new ByteWriter()).reader());
        }
    }
}
