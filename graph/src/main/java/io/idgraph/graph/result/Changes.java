package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link Change}s, which lie end to end. Numbers are varints, and IDs are their counters.
 *
 * <pre>
 * change   the position; the number of IDs before, and those IDs; a group for each ID after; perhaps the removed and
 *          redirects; 0
 * group    the ID; the number of identifiers that moved to it, and those identifiers
 * removed  a group whose ID is REMOVED, for hashes that gave way to addresses, or else GONE
 * redirect REDIRECTED, or ENDED; the number of former IDs that now lead to the last group's, or nowhere; those IDs
 * </pre>
 */
public final class Changes {
    /**
     * The most that is kept of one position's changes. More would be read whole by every node on its way. What passes
     * this may lack pieces, and must be dropped.
     */
    public static final int AT_ONCE_BYTES_MAX = 16 << 20;

    /** No counter has this value. */
    private static final long REMOVED = 1L << 48;

    /** Nor these. */
    private static final long GONE = 2L << 48;

    private static final long REDIRECTED = 3L << 48;
    private static final long ENDED = 4L << 48;

    private Changes() {}

    public static List<Change> decode(Keys keys, byte[] changes) {
        ProfileIds ids = new ProfileIds(keys);
        List<Change> decoded = new ArrayList<>();
        for (ByteReader in = new ByteReader(changes); in.hasMore(); ) {
            decoded.add(read(ids, in));
        }
        return decoded;
    }

    /** For one change or more. The reader stays where it is. */
    public static long firstPosition(ByteReader changes) {
        return changes.fork().varint();
    }

    /** The first {@code limit} changes after a position, and any more that share the position of the last of them. */
    public static byte[] select(byte[] changes, long after, int limit) {
        int start = 0;
        int end = 0;
        int taken = 0;
        long lastTaken = after;
        for (ByteReader in = new ByteReader(changes); in.hasMore(); end = in.position()) {
            long position = skip(in);
            if (position <= after) {
                start = in.position();
            } else if (taken++ < limit || position == lastTaken) {
                lastTaken = position;
            } else {
                break;
            }
        }
        return Arrays.copyOfRange(changes, start, end);
    }

    /**
     * Hands out the changes in order, in runs of whole positions. Only a run of one position passes {@code bytesMax}.
     *
     * @param lastPosition that of the last change
     */
    public static void forEachRun(
            byte[] changes, long lastPosition, int bytesMax, ObjLongConsumer<ByteReader> runAndLastPosition) {
        ByteReader in = new ByteReader(changes);
        int runStart = 0;
        long runPosition = lastPosition;
        while (in.hasMore() && changes.length > bytesMax) {
            int start = in.position();
            long position = in.fork().varint();
            if (position == lastPosition) {
                in.skip(in.remaining()); // A split into very many pieces ends its turn, and so comes last.
            }
            while (in.hasMore() && in.fork().varint() == position) {
                skip(in);
            }
            if (start > runStart && in.position() - runStart > bytesMax) {
                runAndLastPosition.accept(new ByteReader(changes, runStart, start - runStart), runPosition);
                runStart = start;
            }
            runPosition = position;
        }
        if (changes.length > 0) {
            runAndLastPosition.accept(new ByteReader(changes, runStart, changes.length - runStart), runPosition);
        }
    }

    private static Change read(ProfileIds ids, ByteReader in) {
        long position = in.varint();
        List<String> from = in.list(_ -> ids.text(in.varint()));
        List<String> to = new ArrayList<>();
        Map<Identifier, String> moved = new LinkedHashMap<>();
        List<Identifier> removed = List.of();
        boolean lostMembers = false;
        Map<String, @Nullable String> redirects = new LinkedHashMap<>();
        for (long counter = in.varint(); counter != ProfileIds.NONE; counter = in.varint()) {
            if (counter == REMOVED || counter == GONE) {
                lostMembers = counter == GONE;
                removed = in.list(Identifier::read);
                continue;
            }
            if (counter == REDIRECTED || counter == ENDED) {
                for (int left = in.count(); left > 0; left--) {
                    redirects.put(ids.text(in.varint()), counter == ENDED ? null : to.getLast());
                }
                continue;
            }
            String id = ids.text(counter);
            to.add(id);
            in.list(Identifier::read).forEach(identifier -> moved.put(identifier, id));
        }
        if (lostMembers && !to.contains(from.getFirst())) {
            redirects.put(from.getFirst(), null);
        }
        Change.Kind kind = lostMembers ? kindOfRemoval(from, to) : kind(from, to);
        return new Change(position, kind, from, to, moved, removed, redirects);
    }

    private static Change.Kind kindOfRemoval(List<String> from, List<String> to) {
        return to.isEmpty() ? Change.Kind.ENDED : to.equals(from) ? Change.Kind.SHRUNK : Change.Kind.SPLIT;
    }

    private static Change.Kind kind(List<String> from, List<String> to) {
        return switch (from.size()) {
            case 0 -> Change.Kind.CREATED;
            case 1 -> to.size() > 1 ? Change.Kind.SPLIT : to.equals(from) ? Change.Kind.GROWN : Change.Kind.MERGED;
            default -> Change.Kind.MERGED;
        };
    }

    /** Passes over one change and returns its position. */
    private static long skip(ByteReader in) {
        long position = in.varint();
        for (int left = in.count(); left > 0; left--) {
            in.varint();
        }
        for (long counter = in.varint(); counter != ProfileIds.NONE; counter = in.varint()) {
            for (int left = in.count(); left > 0; left--) {
                if (counter == REDIRECTED || counter == ENDED) {
                    in.varint();
                } else {
                    in.skip(PackedIdentifier.length(in.array(), in.position()));
                }
            }
        }
        return position;
    }

    /** The members that one profile loses, as far as a change can list them. */
    public static final class Removed {
        private final ByteWriter packed = new ByteWriter();
        private final LongArrayList formerIds = new LongArrayList(0);
        private int count;

        public void add(Identifier member, long[] idsLedToIt) {
            if (packed.size() <= AT_ONCE_BYTES_MAX) {
                member.writeTo(packed);
                formerIds.addElements(formerIds.size(), idsLedToIt);
                count++;
            }
        }
    }

    /** Collects the changes of a row of events. */
    public static final class Writer {
        /** Without room for what follows a long list, a buffer that had just grown to fit the list would double. */
        private static final int TAIL_BYTES = 64;

        private static final byte[] NONE = {};

        private final ByteWriter out = new ByteWriter();
        private long lastPosition;
        private int startOfLastPosition;

        public void created(long position, Profile profile) {
            begin(position).varint(0);
            writeWhole(profile);
            out.varint(ProfileIds.NONE);
        }

        /** The same for members that lie end to end. */
        public void created(long position, long id, int count, ByteWriter members) {
            begin(position).varint(0).varint(id).varint(count);
            out.raw(members.array(), 0, members.size()).varint(ProfileIds.NONE);
        }

        /** The identifiers that the surviving ID has gained lie end to end. */
        public void grownOrMerged(
                long position,
                LongList formerIds,
                long id,
                int gainedCount,
                ByteWriter gained,
                List<Identifier> removed) {
            begin(position).varint(formerIds.size());
            for (int i = 0; i < formerIds.size(); i++) {
                out.varint(formerIds.getLong(i));
            }
            out.varint(id).varint(gainedCount).reserve(gained.size() + TAIL_BYTES);
            out.raw(gained.array(), 0, gained.size());
            if (!removed.isEmpty()) {
                out.varint(REMOVED).list(removed, Identifier::writeTo);
            }
            out.varint(ProfileIds.NONE);
        }

        public void beginSplit(long position, long id) {
            begin(position).varint(1).varint(id);
            out.varint(id).varint(0);
        }

        /** Like {@link #beginSplit}, for a profile that loses members and perhaps its ID. */
        public void beginRemoval(long position, long id, boolean keepsId, Removed removed) {
            begin(position).varint(1).varint(id).varint(GONE);
            if (out.size() - startOfLastPosition <= AT_ONCE_BYTES_MAX) {
                out.varint(removed.count).reserve(removed.packed.size() + TAIL_BYTES);
                out.raw(removed.packed.array(), 0, removed.packed.size());
                writeIds(ENDED, removed.formerIds);
            } else {
                out.varint(0);
            }
            if (keepsId) {
                out.varint(id).varint(0);
            }
        }

        /** Adds a piece that has a new ID. */
        public void splitOff(Profile piece) {
            if (out.size() - startOfLastPosition <= AT_ONCE_BYTES_MAX) {
                writeWhole(piece);
                writeIds(REDIRECTED, piece.formerIds().ofAll(piece));
            }
        }

        public void endSplit() {
            out.varint(ProfileIds.NONE);
        }

        private ByteWriter begin(long position) {
            if (position != lastPosition) {
                lastPosition = position;
                startOfLastPosition = out.size();
            }
            out.reserve(2 * TAIL_BYTES);
            return out.varint(position);
        }

        public long lastPosition() {
            return lastPosition;
        }

        public int byteSize() {
            return out.size();
        }

        public void clear() {
            out.resize(0);
            startOfLastPosition = 0;
        }

        public byte[] toBytes() {
            return out.size() == 0 ? NONE : out.toBytes();
        }

        private void writeIds(long fate, LongList ids) {
            if (!ids.isEmpty()) {
                out.varint(fate).varint(ids.size());
                ids.forEach((long id) -> out.varint(id));
            }
        }

        private void writeWhole(Profile profile) {
            profile.writeMembers(out.varint(profile.id()).varint(profile.size()));
        }
    }
}
