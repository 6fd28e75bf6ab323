package io.idgraph.cluster.api;

import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a shard for the changes of many of its tenants.
 *
 * @param limit about how many changes are wanted of each
 * @param bytesWanted of all together
 */
public record ChangeSurvey(int shard, List<Place> places, int limit, int bytesWanted) {
    /** So many take a loop well under a millisecond. */
    public static final int PLACES_MAX = 1_000;

    /** How far a tenant's reader has come. */
    public record Place(int tenant, long after) {}

    /** What the shard says of one tenant. The ordinal is sent. */
    public enum Verdict {
        /** There is a page, which is empty only at the end. */
        PAGE,
        /** It has changes, for which there was no room. */
        LATER,
        /** Only a read of its own can tell, as when it has moved or its reader is far behind. */
        READ_ALONE
    }

    /** It has a page if the verdict says so. */
    public record Finding(Verdict verdict, @Nullable FeedPage page) {
        static Finding read(ByteReader in) {
            Verdict verdict = in.constant(Verdict.values());
            return new Finding(
                    verdict, verdict == Verdict.PAGE ? FeedPage.read(FeedPage.End.read(in), in.nested()) : null);
        }
    }

    /** The findings lack none of the news up to the mark. */
    public record Reply(FeedNews.Mark mark, ByteReader packed) {
        public static Reply read(ByteReader in) {
            return new Reply(FeedNews.Mark.read(in), new ByteReader(in.raw(in.remaining())));
        }

        /** One for each place. Any thread. */
        public List<Finding> findings() {
            return packed.fork().list(Finding::read);
        }
    }

    public static ChangeSurvey read(ByteReader in) {
        return new ChangeSurvey(
                in.smallVarint(),
                in.list(item -> new Place(item.smallVarint(), item.varint())),
                in.smallVarint(),
                in.smallVarint());
    }

    public ByteWriter writeTo(ByteWriter out) {
        return out.varint(shard)
                .list(places, (place, item) -> item.varint(place.tenant).varint(place.after))
                .varint(limit)
                .varint(bytesWanted);
    }
}
