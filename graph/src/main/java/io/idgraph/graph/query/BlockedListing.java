package io.idgraph.graph.query;

import io.idgraph.graph.answer.BlockedPage;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.state.Blocklist;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pages through the blocked identifiers, and then through the fingerprints of those that are erased. */
final class BlockedListing {
    /** A place below this is a number in the blocklist. One above it is that much more than a key among the floors. */
    private static final long ERASED = Keys.END;

    private static final long END = ERASED + Keys.END;
    private static final int FLOORS_PER_PAGE = 16_384;

    private BlockedListing() {}

    static long placeOf(@Nullable String cursor) {
        long place = Cursors.parse(cursor, END);
        return place < ERASED ? Cursors.parse(cursor, Integer.MAX_VALUE) : place;
    }

    static BlockedPage page(Home home, long from, int limit) {
        List<Identifier> page = new ArrayList<>();
        long next = from < ERASED ? addListed(home.blocklist(), from, limit, page) : from;
        if (next >= ERASED) {
            // A node of release 0.5.0 would refuse the cursor.
            next = home.edition().isAtLeast(Edition.FIFTH) ? addErased(home, next - ERASED, limit, page) : END;
        }
        return new BlockedPage(home.position(), page, next == END ? null : Cursors.text(next));
    }

    private static long addListed(Blocklist blocklist, long from, int limit, List<Identifier> page) {
        int next = blocklist.nextBlocked(Math.clamp(from, 0, Integer.MAX_VALUE));
        for (; next >= 0 && page.size() < limit; next = blocklist.nextBlocked(next + 1)) {
            page.add(blocklist.get(next));
        }
        return next < 0 ? ERASED : next;
    }

    private static long addErased(Home home, long fromKey, int limit, List<Identifier> page) {
        List<Fingerprint> found = new ArrayList<>();
        long nextKey = home.erasures().walkBlocked(fromKey, FLOORS_PER_PAGE, found::add);
        int room = limit - page.size();
        found.stream().limit(room).forEach(fingerprint -> page.add(fingerprint.asIdentifier()));
        return ERASED
                + (found.size() > room
                        ? Math.max(fromKey + Math.min(room, 1), found.get(room).key())
                        : nextKey);
    }
}
