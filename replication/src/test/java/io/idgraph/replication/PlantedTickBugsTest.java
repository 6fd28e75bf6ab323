package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.PlantedBugs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** These bugs cost only time, which the simulator does not judge. */
@Tag("long")
class PlantedTickBugsTest {
    @ParameterizedTest
    @MethodSource("io.idgraph.testkit.PlantedBugs#ofThisModule")
    void itsTestCatches(Path bug, @TempDir Path classes) throws Exception {
        assertThat(PlantedBugs.failureOf(bug, classes, BusyTickTest.class)).isInstanceOf(AssertionError.class);
    }
}
