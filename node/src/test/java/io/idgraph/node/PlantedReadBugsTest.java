package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.PlantedBugs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** These bugs show only in moments that the simulator seldom meets, so scripted tests have to catch them. */
@Tag("long")
class PlantedReadBugsTest {
    @ParameterizedTest
    @MethodSource("io.idgraph.testkit.PlantedBugs#ofThisModule")
    void itsTestCatches(Path bug, @TempDir Path classes) throws Exception {
        assertThat(PlantedBugs.failureOf(
                        bug,
                        classes,
                        ReadBarrierTest.class,
                        LookupTest.class,
                        CallStormTest.class,
                        DeparturesTest.class,
                        EpochMessagesTest.class,
                        OverlappingDeliveriesTest.class,
                        HeldAcksTest.class,
                        HomeMoveTest.class,
                        HopelessWritesTest.class))
                .isInstanceOf(AssertionError.class);
    }
}
