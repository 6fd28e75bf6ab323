package io.idgraph.graph.result;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of {@link Change}s, which lie end to end. Numbers are varints, and IDs are their counters.
 *
 * <pre>
 * change   the position; the number of IDs before, and those IDs; a group for each ID after; the removed and the
 *          redirects, in any number and order; 0
 * group    the ID; the number of identifiers that moved to it, and those identifiers
 * removed  a group whose ID is REMOVED
 * redirect REDIRECTS; where they lead, or 0; the number of older IDs, and each as its difference from the last
 * </pre>
 */
public final class Changes {
    /** Above every counter. */
    private static final long REMOVED = 1L << 48;

    private static final long REDIRECTS = REMOVED + 1;

    private Changes() {}

    public static List<Change> decode(Keys keys, byte[] changes) {
        ProfileIds ids = new ProfileIds(keys);
        List<Change> decoded = new ArrayList<>();
        for (ByteReader in = new ByteReader(changes); in.hasMore(); ) {
            decoded.add(read(ids, in));
        }
        return decoded;
    }

    /** None of the changes that were given is left out up to {@code through}, which is endless if none is at all. */
    public record Selection(byte[] changes, long through) {}

    /** The first {@code limit} changes after a position, and any more that share the position of the last of them. */
    public static Selection select(byte[] changes, long after, int limit) {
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
        return new Selection(
                Arrays.copyOfRange(changes, start, end), end < changes.length ? lastTaken : Long.MAX_VALUE);
    }

    private static Change read(ProfileIds ids, ByteReader in) {
        long position = in.varint();
        List<String> from = in.list(_ -> ids.text(in.varint()));
        List<String> to = new ArrayList<>();
        Map<Identifier, String> moved = new LinkedHashMap<>();
        List<Identifier> removed = new ArrayList<>(0);
        Map<String, @Nullable String> redirects = new LinkedHashMap<>();
        for (long counter = in.varint(); counter != ProfileIds.NONE; counter = in.varint()) {
            if (counter == REMOVED) {
                removed.addAll(in.list(Identifier::read));
            } else if (counter == REDIRECTS) {
                readRedirects(ids, in, redirects);
            } else {
                String id = ids.text(counter);
                to.add(id);
                in.list(Identifier::read).forEach(identifier -> moved.put(identifier, id));
            }
        }
        return new Change(position, kind(from, to, !moved.isEmpty()), from, to, moved, removed, redirects);
    }

    private static void readRedirects(ProfileIds ids, ByteReader in, Map<String, @Nullable String> redirects) {
        long target = in.varint();
        String leadsTo = target == ProfileIds.NONE ? null : ids.text(target);
        long older = 0;
        for (int left = in.count(); left > 0; left--) {
            older += in.zigzag();
            redirects.put(ids.text(older), leadsTo);
        }
    }

    private static Change.Kind kind(List<String> from, List<String> to, boolean anyMoved) {
        if (from.size() != 1) {
            return from.isEmpty() ? Change.Kind.CREATED : Change.Kind.MERGED;
        }
        if (from.equals(to)) {
            return anyMoved ? Change.Kind.GROWN : Change.Kind.SHRUNK;
        }
        return to.isEmpty() ? Change.Kind.ENDED : Change.Kind.SPLIT;
    }

    /** Passes over one change and returns its position. */
    private static long skip(ByteReader in) {
        long position = in.varint();
        for (int left = in.count(); left > 0; left--) {
            in.varint();
        }
        for (long counter = in.varint(); counter != ProfileIds.NONE; counter = in.varint()) {
            if (counter == REDIRECTS) {
                in.varint();
            }
            for (int left = in.count(); left > 0; left--) {
                if (counter == REDIRECTS) {
                    in.varint();
                } else {
                    in.skip(PackedIdentifier.length(in.array(), in.position()));
                }
            }
        }
        return position;
    }

    /** Collects the changes of a row of events. */
    public static final class Writer {
        /** Without room for what follows a long list, a buffer that had just grown to fit the list would double. */
        private static final int TAIL_BYTES = 64;

        private final ByteWriter out = new ByteWriter();

        public void created(long position, Profile profile) {
            begin(position).varint(0);
            writeWhole(profile);
            out.varint(ProfileIds.NONE);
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
            keeps(id);
        }

        /** Goes on like a split, except that the ID is left only if it {@link #keeps} it. */
        public void beginRemoval(long position, long id, Profile profile, IntList removed) {
            begin(position).varint(1).varint(id).varint(REMOVED).varint(removed.size());
            IdentifierList members = profile.members();
            removed.forEach((int member) -> out.raw(members.array(), members.offset(member), members.length(member)));
        }

        public void keeps(long id) {
            out.varint(id).varint(0);
        }

        /** To {@link ProfileIds#NONE} if they are gone. */
        public void redirect(LongList olderIds, long id) {
            if (!olderIds.isEmpty()) {
                out.varint(REDIRECTS).varint(id).varint(olderIds.size());
            }
            for (int i = 0; i < olderIds.size(); i++) {
                out.zigzag(olderIds.getLong(i) - (i == 0 ? 0 : olderIds.getLong(i - 1)));
            }
        }

        /** Adds a piece that has a new ID. */
        public void splitOff(Profile piece) {
            writeWhole(piece);
            redirect(piece.allFormerIds(), piece.id());
        }

        public void endSplit() {
            out.varint(ProfileIds.NONE);
        }

        private ByteWriter begin(long position) {
            out.reserve(2 * TAIL_BYTES);
            return out.varint(position);
        }

        public int byteSize() {
            return out.size();
        }

        public void clear() {
            out.resize(0);
        }

        public byte[] toBytes() {
            return out.toBytes();
        }

        private void writeWhole(Profile profile) {
            profile.writeMembers(out.varint(profile.id()).varint(profile.size()));
        }
    }
}
