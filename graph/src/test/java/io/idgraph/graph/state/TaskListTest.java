package io.idgraph.graph.state;

import static io.idgraph.graph.state.RepairTask.Cause.SPLIT;
import static io.idgraph.graph.state.RepairTask.Cause.UNBLOCK;
import static io.idgraph.graph.state.RepairTask.Cause.WITHDRAWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What stays of the tasks that a replayed log has queued again. */
class TaskListTest {
    private final Identifier member = Identifier.of("cookie:browser");
    private final TaskList tasks = new TaskList();

    @BeforeEach
    void theMemberThatALaterSplitNamedHasBeenErased() {
        tasks.add(new RepairTask(UNBLOCK, member, 50));
        tasks.add(new RepairTask(SPLIT, member, 100));
        tasks.add(new RepairTask(WITHDRAWN, null, 179));
    }

    @Test
    void aRepairedSplitStillReachesThePiecesOfALaterOne() {
        tasks.dropBefore(176);

        assertThat(tasks.between(0, tasks.end()))
                .containsExactly(new RepairTask(SPLIT, member, 176), new RepairTask(WITHDRAWN, null, 179));
        assertThat(tasks.earliest()).isEqualTo(176);
    }

    @Test
    void nothingStaysIfAllWasRepaired() {
        tasks.dropBefore(180);

        assertThat(tasks.isEmpty()).isTrue();
    }
}
