package io.idgraph.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hunting them all takes minutes, and is left to {@code ./idgraph simulate planted}. */
@Tag("long")
class PlantedBugTest {
    private static final Path CHECKOUT = Path.of("../..");

    @Test
    void everyBugStillFitsTheCode(@TempDir Path classes) throws IOException {
        List<PlantedBug> bugs = PlantedBug.readAll(CHECKOUT);

        for (PlantedBug bug : bugs) {
            bug.compileInto(classes);
            assertThat(classes)
                    .isDirectoryRecursivelyContaining(
                            "glob:**/" + bug.source().getFileName().toString().replace(".java", ".class"));
        }
        assertThat(bugs).hasSizeGreaterThanOrEqualTo(5);
    }

    @Test
    void theSimulatorCatchesAReadThatDoesNotWait() throws IOException {
        PlantedBug bug = PlantedBug.readAll(CHECKOUT).stream()
                .filter(candidate -> candidate.name().equals("read-does-not-wait-for-slice"))
                .findFirst()
                .orElseThrow();

        assertThat(new BugHunt(200, 1).find(bug)).contains("a promise was broken");
    }
}
