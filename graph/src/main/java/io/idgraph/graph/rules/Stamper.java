package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Work;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Stamp;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.IntStream;

/**
 * Gives a link that has just been applied its {@link Stamp}s, and changes nothing. The log has its identifiers sorted, so
 * each of the strongest gets one, and the gateway takes that of the first named. See journal/stamps-from-the-rules.md.
 */
final class Stamper {
    private final Home home;
    private final Slice slice;
    private final Outcomes.Builder outcomes;
    private final Work work;
    private final Ranking ranking;
    private final ProfileIds ids;
    private final Profile spare;
    private final ProfileReader reader = new ProfileReader();
    private final LongArrayList handles = new LongArrayList();

    Stamper(Home home, Slice slice, Outcomes.Builder outcomes, Work work) {
        this.home = home;
        this.slice = slice;
        this.outcomes = outcomes;
        this.work = work;
        ranking = home.limits().ranking();
        ids = new ProfileIds(home.keys());
        spare = new Profile(home.keys());
    }

    /** {@code leftOut} has a bit for the place of each identifier that did not count. No weaker one stands in for it. */
    void stamp(EventCursor link, int leftOut) {
        if (leftOut == Barring.all(link) && hasFingerprints(link)) {
            // Only the gateway knows which was the strongest, and it can tell from the status that this is nobody.
            return;
        }
        work.addFullEvent();
        for (int rest = strongestOf(ranking, link); rest != 0; rest &= rest - 1) {
            int place = Integer.numberOfTrailingZeros(rest);
            if ((leftOut & 1 << place) != 0 || !stampIfOwn(link, place)) {
                outcomes.addStampOfNobody(place);
            }
        }
    }

    private static boolean hasFingerprints(EventCursor link) {
        return IntStream.range(0, link.identifierCount())
                .anyMatch(i -> Fingerprint.isAt(link.array(), link.identifierOffset(i)));
    }

    static int strongestOf(Ranking ranking, EventCursor link) {
        byte[] array = link.array();
        int best = 0;
        int equals = 1;
        for (int i = 1; i < link.identifierCount(); i++) {
            int order = ranking.compare(array, link.identifierOffset(i), array, link.identifierOffset(best));
            best = order < 0 ? i : best;
            equals = order < 0 ? 1 << i : order == 0 ? equals | 1 << i : equals;
        }
        return equals;
    }

    private boolean stampIfOwn(EventCursor link, int place) {
        int offset = link.identifierOffset(place);
        int length = link.identifierLength(place);
        long key = slice.keys().identifier(link.array(), offset, length);
        for (int i = 0, count = slice.candidates(key, handles); i < count; i++) {
            long handle = handles.getLong(i);
            if (!reader.fetch(home.giantsOr(slice, handle), handle)) {
                continue;
            }
            Profile found = reader.unpack(spare);
            work.addUnpacking(reader.takeUnpackedBytes());
            int member = found.members().indexOf(link.array(), offset, length);
            if (member != IdentifierList.ABSENT) {
                Profile profile = found.holderOf(member);
                boolean isOwn = !new HandoverCheck(home, slice, work, link, place, profile, member).hasPassedOn();
                if (isOwn) {
                    outcomes.addStamp(place, ids.scrambled(profile.id()), profile.version());
                }
                return isOwn;
            }
        }
        return false;
    }
}
