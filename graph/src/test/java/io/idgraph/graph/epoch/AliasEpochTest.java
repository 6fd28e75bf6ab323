package io.idgraph.graph.epoch;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A spread tenant treats aliases just as a whole one does, though it reads only what its events name. */
class AliasEpochTest {
    @Test
    void amongLinksAndCuts() {
        withAliases(new EpochTest()).tinyWorlds();
    }

    @Test
    void amongExpiries() {
        withAliases(new RemovalEpochTest()).tinyWorldsThatExpire();
    }

    @Test
    void amongErasures() {
        withAliases(new RemovalEpochTest()).tinyWorldsThatErase();
    }

    private static <T extends EpochFixture> T withAliases(T worlds) {
        worlds.aliasTypes = List.of("crm");
        return worlds;
    }
}
