package io.idgraph.cluster.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.PlantedBugs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The simulator has no door and no floods, so {@link FlowControlTest} has to catch these bugs. */
@Tag("long")
class PlantedFlowBugsTest {
    @ParameterizedTest
    @MethodSource("io.idgraph.testkit.PlantedBugs#ofThisModule")
    void itsTestCatches(Path bug, @TempDir Path classes) throws Exception {
        assertThat(PlantedBugs.failureOf(bug, classes, FlowControlTest.class, ProposalWindowTest.class))
                .isInstanceOfAny(AssertionError.class, IllegalStateException.class);
    }
}
