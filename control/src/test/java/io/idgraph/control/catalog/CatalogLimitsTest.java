package io.idgraph.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.wire.ByteWriter;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CatalogLimitsTest {
    private final Catalog catalog = new Catalog();

    @Test
    void tenantsStopAtTheLimitOfTheReleaseThatLoggedThem() {
        IntStream.rangeClosed(0, 50_000).forEach(i -> replay(new Change.OldTenantAsked(tenant(i))));
        assertThat(catalog.tenants()).hasSize(50_000);

        IntStream.rangeClosed(50_000, Catalog.TENANTS_MAX).forEach(i -> replay(tenant(i)));
        assertThat(catalog.tenants()).hasSize(100_000);
        assertThat(catalog.tenant("t99999")).isEqualTo(catalog.tenant(100_000)).isNotNull();
        assertThat(catalog.tenant("t100000")).isNull();
    }

    @Test
    void aKeyThatAnEarlierReleaseRefusedIsNotMadeByAReplay() {
        IntStream.rangeClosed(0, 100_000).forEach(i -> replay(new Change.OldKeyCreated(key(i))));
        assertThat(catalog.keys().find(key(100_000).hash())).isNull();

        replay(new Change.KeyCreated(key(100_000)));
        assertThat(catalog.keys().of("t100000")).containsExactly(key(100_000));
    }

    @Test
    void anImageShowsOneVersionWhateverFollows() {
        for (int i = 0; i < 3_000; i++) {
            replay(tenant(i));
            replay(new Change.KeyCreated(key(i)));
        }
        IntStream.range(0, 1_500).filter(i -> i < 700 || i % 2 == 0).forEach(this::delete);
        byte[] whole = catalog.writeTo(new ByteWriter()).toBytes();
        CatalogImage image = catalog.image();
        IntStream.range(2_000, 3_000).forEach(this::delete);

        Catalog copy = Catalog.read(image.writePiece(0, new ByteWriter()).reader());
        IntStream.range(1, image.pieces())
                .forEach(piece ->
                        copy.readPiece(image.writePiece(piece, new ByteWriter()).reader()));

        assertThat(copy.writeTo(new ByteWriter()).toBytes()).isEqualTo(whole);
        assertThat(copy.tenantsOn(1)).isEqualTo(1_900);
        assertThat(copy.keys().revoked()).hasSize(1_100);
        assertThat(copy.keys().find(key(2_500).hash())).isEqualTo(key(2_500));
        assertThat(catalog.keys().find(key(2_500).hash())).isNull();
        assertThat(catalog.tenant("t2500")).isNull();
    }

    private void delete(int i) {
        TenantEntry entry = catalog.tenant("t" + i).entry();
        replay(new Change.TenantDeleted(new Deletion(entry.id(), entry.name(), entry.lineage(), 1)));
    }

    private void replay(Change change) {
        catalog.apply(Change.read(new ByteWriter().add(change::writeTo).reader()));
    }

    private static Change.TenantAsked tenant(int i) {
        return new Change.TenantAsked("t" + i, i, 1, 1);
    }

    private static KeyEntry key(int i) {
        return new KeyEntry(KeyHash.of("k" + i), "t" + i, KeyScope.READ, 0, "");
    }
}
