package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.checks.storms.Figure;
import io.idgraph.checks.storms.Storm;
import io.idgraph.checks.storms.StormRunner;
import io.idgraph.checks.storms.Strength;
import io.idgraph.testkit.http.Api;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(SharedCluster.class)
@Tag("long")
class StormsTest {
    /** These depend on the machine's speed, or on having many people to count. */
    private static final String UNJUDGED = ".*(_ms|_percent|seconds|_capacity).*";

    private static Api api;
    private static StormRunner runner;

    @BeforeAll
    static void startNeighbours() throws IOException {
        api = new Api(SharedCluster.cluster().urls(), SharedCluster.cluster().adminKey(), null);
        runner = new StormRunner(api, null, Strength.SMALL, 1);
    }

    @AfterAll
    static void disconnect() {
        api.close();
    }

    @ParameterizedTest
    // Each of the others differs from one of these only in its shape.
    @EnumSource(names = {"HUB", "BLOB", "PLACEHOLDER", "RACES", "RING", "SHATTER", "OVERLOAD"})
    void aSmallStormGetsRightAnswersOnOneShardAndSpread(Storm storm) throws IOException {
        for (int partitions : List.of(1, 4)) {
            StormRunner.Report report = runner.run(storm, partitions, _ -> {});

            assertThat(report.violations().broken())
                    .as("%s", report.violations())
                    .isEmpty();
            assertThat(report.figures())
                    .filteredOn(figure -> !figure.name().matches(UNJUDGED))
                    .isNotEmpty()
                    .allMatch(Figure::isMet);
        }
    }
}
