package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.PlantedBugs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Bugs in fast paths that the simulator misses, or does not reach. */
@Tag("long")
class PlantedShortcutBugsTest {
    @ParameterizedTest
    @MethodSource("io.idgraph.testkit.PlantedBugs#ofThisModule")
    void itsTestCatches(Path bug, @TempDir Path classes) throws Exception {
        assertThat(PlantedBugs.failureOf(
                        bug,
                        classes,
                        LookAheadTest.class,
                        LookalikeEventsTest.class,
                        Class.forName("io.idgraph.graph.epoch.StampPropertiesTest"),
                        Class.forName("io.idgraph.graph.identifier.UsualIdentifiersTest")))
                .isInstanceOf(AssertionError.class);
    }
}
