package io.idgraph.server.intake;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.api.PipelinedLookupsTest;
import io.idgraph.testkit.PlantedBugs;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The simulator sends no JSON or HTTP, so the parsers' own tests have to catch the bugs in their fast paths. */
@Tag("long")
class PlantedParserBugsTest {
    @ParameterizedTest
    @MethodSource("io.idgraph.testkit.PlantedBugs#ofThisModule")
    void itsTestCatches(Path bug, @TempDir Path classes) throws Exception {
        assertThat(PlantedBugs.failureOf(
                        bug,
                        classes,
                        FieldNamesTest.class,
                        JsonScannerTest.class,
                        TenantTableTest.class,
                        PipelinedLookupsTest.class))
                .isNotInstanceOf(LinkageError.class);
    }
}
