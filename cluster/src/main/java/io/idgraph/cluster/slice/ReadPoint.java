package io.idgraph.cluster.slice;

import io.idgraph.cluster.state.Publication;
import io.idgraph.cluster.state.View;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.table.Keys;

/**
 * Where a read of a spread tenant starts.
 *
 * @param position the least {@code as_of}. If it is past the publication's, each slice must show that it has got there
 * @param waits whether a replica that is behind waits to catch up. If not, the read is overtaken
 */
public record ReadPoint(Publication publication, long position, boolean waits) {
    /** For a publication that the home has chosen for this very read. */
    public static ReadPoint awaiting(Publication publication) {
        return new ReadPoint(publication, publication.position(), true);
    }

    public ReadPoint atLeast(long least) {
        return least <= position ? this : new ReadPoint(publication, least, waits);
    }

    public View view() {
        return publication.view();
    }

    /** The position that a slice's last write set must have, where the publication does not vouch for it. */
    public long slicePositionMin() {
        return position > publication.position() ? position : 0;
    }

    public ReadPlanner planner(Keys keys) {
        return new ReadPlanner(
                keys, view().placement(), position, publication.hasLookupTable(), publication.mayRemove());
    }
}
