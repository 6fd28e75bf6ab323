package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The copies are from before the finalize that allowed the key. */
class TypedKeysInColdRestoreTest extends ColdRestoreFixture {
    TypedKeysInColdRestoreTest() {
        super(BEFORE_FINALIZE);
    }

    @Test
    @ExpectedToFail(
            value = "the archive's keys are taken once, before the finalize",
            withExceptions = AssertionError.class)
    void theKeyIsBackAfterTheNextFinalize() {
        upgradeAndFinalize();
        cluster.call(
                "n0",
                _ -> cluster.administration("n0")
                        .createKey("shop", KeyHash.of("bidder"), KeyScope.RESOLVE, "", List.of("device")));
        cluster.world.runFor(30_000);

        restoreBackup();
        upgradeAndFinalize();
        cluster.world.runFor(30_000);

        var keys = cluster.call("n0", _ -> cluster.administration("n0").keys("shop"));
        assertThat(keys).hasSize(1);
    }
}
