package io.idgraph.cluster;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SalvagedIgnoredTimesTest extends SalvageFixture {
    @Test
    @ExpectedToFail(value = "a salvage forgets ignored times", withExceptions = AssertionError.class)
    void aLinkFromAWrongClockUndoesNoUnlinkAfterASalvage() {
        IntFunction<Event> believed = i -> link(9, "login:" + i, "cookie:" + i);
        each(i -> new Event(Op.LINK, null, 0, believed.apply(i).identifiers(), Flags.NONE, 9));
        each(i -> operator(Op.UNLINK, "u", 2, "login:" + i, "cookie:" + i));
        goBackOver(false, () -> each(i -> link(3, "login:" + i, "device:" + i)));
        TenantEntry salvaged = salvage();

        write(salvaged, PEOPLE, believed);

        assertThat(together(salvaged, "login:%d", "cookie:%d")).isZero();
    }
}
