package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each object of the archive in turn is damaged or hidden. A cold restore then gives everything, or stops and says so. */
@Tag("long")
class ColdRestoreDamageTest {
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void nothingIsLostInSilence(boolean hides, boolean hasLaterFolder) {
        for (String object : new Story(hasLaterFolder).objects(hides)) {
            var story = new Story(hasLaterFolder);
            if (hides) {
                story.archive.store().lose(object);
            } else {
                story.archive.store().damage(object);
            }
            story.assertAllOrRefusal(object);
        }
    }

    private static final class Story extends ColdRestoreFixture {
        private final List<String> newestLog;

        Story(boolean hasLaterFolder) {
            archiveLink("login:bob");
            if (hasLaterFolder) {
                turnArchiveOff();
            }
            archive.archive();
            archiveErasureOfAda();
            newestLog = objectsOf("/log/", () -> archiveLink("login:eve"));
            cluster.nodeMachines().forEach(Machine::kill);
        }

        /** Nothing can show that the newest object of a log is missing. */
        List<String> objects(boolean toHide) {
            return archive.store().names().stream()
                    .filter(name -> !toHide || !newestLog.contains(name))
                    .toList();
        }

        void assertAllOrRefusal(String object) {
            restore(backup);
            cluster.world.runFor(15_000);
            if (census().isOpen()) {
                assertThat(cluster.call("n0", _ -> cluster.administration("n0").cluster())
                                .problems()
                                .toString())
                        .as(object)
                        .contains("census_waiting", ARCHIVE);
                return;
            }
            try {
                recover("shop", RecoveryRequest.EXACT);
            } catch (RuntimeException refusal) {
                assertThat(refusal).as(object).hasMessageContaining("archive");
                assertThatThrownBy(() -> has("shop", "login:ada")).as(object).hasMessageContaining("set aside");
                return;
            }
            assertThat(List.of(has("shop", "login:ada"), has("shop", "login:bob"), has("shop", "login:eve")))
                    .as(object)
                    .containsExactly(false, true, true);
        }
    }
}
