package io.idgraph.graph.state;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Horizons and floors, which keep out what a tenant has removed. No way of going back may lose them.
 *
 * @param expiry null before the fifth edition
 */
public record Tombstones(
        Horizons horizons,
        List<ErasureTombstone> floors,
        @Nullable Expiry expiry) {
    /** In place of a position that is kept, for floors of a history that has gone on beside the tenant's. */
    public static final long OTHER_HISTORY = Long.MAX_VALUE;

    private static final String ID_START = "auto-restore-";
    private static final String DATED_ID_START = ID_START + "suppression-";
    private static final Pattern ID_WITH_GAP = Pattern.compile(ID_START + "[0-9]+-gap-([0-9]{1,18})-([0-9]{1,18})");

    private static final Pattern ID_WITH_IGNORED =
            Pattern.compile(ID_START + "[0-9]+-ignored-([0-9a-f]{1,16})-([0-9a-f]{1,16})");

    /**
     * The policy's days at a position.
     *
     * @param sweeps null before the sixth edition
     */
    public record Expiry(
            long position,
            Map<String, Integer> daysByType,
            @Nullable SweepHistory sweeps) {
        public static @Nullable Expiry of(Home home) {
            return home.edition().isAtLeast(Edition.FIFTH) && !home.horizons().isEmpty()
                    ? new Expiry(home.position(), home.policy().expireAfterDays(), home.sweeps())
                    : null;
        }
    }

    public Tombstones(Horizons horizons, List<ErasureTombstone> floors) {
        this(horizons, floors, null);
    }

    /** Empty before the sixth edition, and without a horizon. */
    public Optional<SweepHistory> sweeps() {
        return Optional.ofNullable(expiry).map(Expiry::sweeps);
    }

    /** Whether a restore's erasure with this ID has its suppression's time. The others have their floors'. */
    public static boolean datesASuppression(String id) {
        return id.startsWith(DATED_ID_START);
    }

    /** What an erasure covers by itself. The ID of a restore's has the gap in its floor. */
    public static Times timesOf(String id, long ts) {
        Matcher gap = ID_WITH_GAP.matcher(id);
        return gap.matches()
                ? new Times(Long.parseLong(gap.group(1)), Long.parseLong(gap.group(2)), ts)
                : Times.upTo(ts);
    }

    /** The ignored times that a restore's erasure with this ID adds to its floor. */
    public static IgnoredSpans.@Nullable Span ignoredOf(String id) {
        Matcher span = ID_WITH_IGNORED.matcher(id);
        return span.matches()
                ? new IgnoredSpans.Span(
                        HexFormat.fromHexDigitsToLong(span.group(1)), HexFormat.fromHexDigitsToLong(span.group(2)))
                : null;
    }

    public static Tombstones read(ByteReader in) {
        return new Tombstones(Horizons.read(in), in.list(ErasureTombstone::read));
    }

    public void writeTo(ByteWriter out) {
        out.add(horizons::writeTo).list(floors, ErasureTombstone::writeTo);
    }

    /** Takes the rest of the reader. */
    public Tombstones withExpiryFrom(ByteReader in) {
        if (!in.hasMore()) {
            return this;
        }
        long position = in.varint();
        Map<String, Integer> daysByType = new TreeMap<>();
        in.list(item -> daysByType.put(item.string(), item.smallVarint()));
        return new Tombstones(
                horizons, floors, new Expiry(position, daysByType, in.hasMore() ? SweepHistory.read(in) : null));
    }

    /** Nothing may follow. */
    public void writeExpiry(ByteWriter out) {
        if (expiry != null) {
            out.varint(expiry.position())
                    .list(
                            expiry.daysByType().entrySet(),
                            (days, item) -> item.string(days.getKey()).varint(days.getValue()));
            if (expiry.sweeps() != null) {
                expiry.sweeps().writeTo(out);
            }
        }
    }

    /**
     * The entries that give these floors to a tenant which has gone back. Its profiles may differ from those that were
     * erased, so they spare the other members. One that has its floor already may have come back since, and stays.
     *
     * @param keptThrough the position up to which the tenant has its own record of suppressions
     */
    public EventBatch entriesFor(Erasures erasures, long keptThrough, long position) {
        Map<Fingerprint, ErasureTombstone> latest = new LinkedHashMap<>();
        floors.forEach(floor -> latest.put(floor.of(), floor));
        String id = ID_START + position;
        EventBatch.Builder entries = new EventBatch.Builder();
        for (ErasureTombstone floor : latest.values()) {
            ErasureTombstone own = erasures.floorOf(floor.of());
            if (keptThrough == OTHER_HISTORY && own != null && own.hasReturnedSince(floor)) {
                continue;
            }
            boolean isSuppressed = own != null && own.state() == ErasureTombstone.State.SUPPRESSED;
            boolean isNewer = keptThrough == OTHER_HISTORY ? !isSuppressed : floor.changedAt() > keptThrough;
            boolean suppresses =
                    (own == null || isNewer) ? floor.state() == ErasureTombstone.State.SUPPRESSED : isSuppressed;
            List<Identifier> named = List.of(floor.of().asIdentifier());
            boolean suppressesUndated = suppresses && floor.suppressedAt() == ErasureTombstone.UNDATED;
            Times times = floor.times();
            String gap = times.haveGap() ? "-gap-" + times.allUpTo() + "-" + times.spanStart() : "";
            boolean erases =
                    own == null || !own.times().and(times).equals(own.times()) || (suppresses && !isSuppressed);
            if (erases) {
                entries.add(new Event(
                        Op.ERASE,
                        id + gap,
                        floor.ts(),
                        named,
                        Flags.ONLY_NAMED | (suppressesUndated ? Flags.SUPPRESS : 0)));
            }
            if (erases || Objects.requireNonNull(own).state() != ErasureTombstone.State.RETURNED) {
                addIgnored(floor, own == null ? IgnoredSpans.NONE : own.ignored(), id, entries);
            }
            long ownTime = own == null ? ErasureTombstone.UNDATED : own.suppressedAt();
            boolean wasLiftedBetween = suppresses
                    && !suppressesUndated
                    && floor.changedAt() > keptThrough
                    && floor.suppressedAt() < ownTime;
            if (wasLiftedBetween) {
                entries.add(Op.UNSUPPRESS, id, 0, named);
            }
            if (wasLiftedBetween || (suppresses && floor.suppressedAt() > ownTime)) {
                entries.add(new Event(
                        Op.ERASE,
                        DATED_ID_START + position,
                        floor.suppressedAt(),
                        named,
                        Flags.ONLY_NAMED | Flags.SUPPRESS));
            }
            if (isSuppressed && !suppresses) {
                entries.add(Op.UNSUPPRESS, id, 0, named);
            }
        }
        return entries.build();
    }

    /** For an identifier that is erased by then, so that the entries do nothing else. */
    private static void addIgnored(ErasureTombstone floor, IgnoredSpans known, String id, EventBatch.Builder entries) {
        for (IgnoredSpans.Span span : floor.ignored().spans()) {
            if (!known.include(span.first(), span.last())) {
                entries.add(new Event(
                        Op.ERASE,
                        "%s-ignored-%x-%x".formatted(id, span.first(), span.last()),
                        floor.times().allUpTo(),
                        List.of(floor.of().asIdentifier()),
                        Flags.ONLY_NAMED));
            }
        }
    }
}
