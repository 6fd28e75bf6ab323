package io.idgraph.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class OldForkTest {
    @Test
    void aForkShowsAfterManyElections() {
        var catalog = new Catalog();
        var random = new Random(1);
        catalog.apply(Leaps.atElection(catalog.version(), random));
        long forked = catalog.version() + 1;

        for (int election = 0; election < 100; election++) {
            catalog.apply(Leaps.atElection(catalog.version(), random));
        }

        assertThat(catalog.hasSkipped(forked)).isTrue();
    }
}
