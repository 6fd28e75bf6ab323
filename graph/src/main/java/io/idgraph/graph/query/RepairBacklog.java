package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import io.idgraph.graph.state.TaskList;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * The head of what a home has waiting for automatic repair. The numbers are those of {@link TaskList}s.
 *
 * @param parts the first of their tasks
 */
public record RepairBacklog(
        long position,
        Policy policy,
        List<Identifier> hubs,
        long partsDone,
        long partsEnd,
        List<RepairTask> parts,
        long retriesDone,
        long retriesEnd) {
    private static final int HUBS_PER_STEP = 64;
    private static final int PARTS_PER_STEP = 1024;

    static RepairBacklog of(Home home) {
        TaskList parts = home.repairs().parts();
        TaskList retries = home.repairs().retries();
        return new RepairBacklog(
                home.position(),
                home.policy(),
                home.blocklist().suspects(HUBS_PER_STEP),
                parts.done(),
                parts.end(),
                parts.between(parts.done(), parts.done() + PARTS_PER_STEP),
                retries.done(),
                retries.end());
    }

    public static RepairBacklog read(ByteReader in) {
        return new RepairBacklog(
                in.varint(),
                Policy.read(in),
                in.list(Identifier::read),
                in.varint(),
                in.varint(),
                in.list(RepairTask::read),
                in.varint(),
                in.varint());
    }

    /** Whether more hubs may wait. */
    public boolean isFullOfHubs() {
        return hubs.size() == HUBS_PER_STEP;
    }

    void writeTo(ByteWriter out) {
        policy.writeTo(out.varint(position));
        out.list(hubs, Identifier::writeTo).varint(partsDone).varint(partsEnd).list(parts, RepairTask::writeTo);
        out.varint(retriesDone).varint(retriesEnd);
    }
}
