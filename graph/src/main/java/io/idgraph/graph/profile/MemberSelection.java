package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Writes the members of a profile that a {@link MemberFilter} lets through. One thread can use it again and again. */
public final class MemberSelection {
    private static final Kind[] KINDS = Kind.values();
    private static final int UNTRIMMED_MIN = 256;
    private static final Comparator<Sighting> LATEST_FIRST = (a, b) -> Long.compare(b.seen, a.seen);

    /** Where a member, or its hash, lies. */
    private static final class Sighting {
        byte[] array = {};
        int offset;
        int type;
        long seen;
    }

    private final byte[] firstHash = HashedEmails.blankHash();
    private MemberFilter filter = MemberFilter.NONE;
    private List<String> types = List.of();

    /** The place of {@code email_sha256} among the filter's types, or -1. */
    private int hashType;

    /** The same for each built-in type. */
    private final int[] typesOfKinds = new int[KINDS.length];

    private Sighting[] kept = {};
    private int[] countsByType = {};
    private int count;
    private int hashes;
    private int trimAt;

    /** Writes them end to end, and gives their number. */
    int write(Profile profile, MemberFilter wanted, ByteWriter out) {
        begin(wanted);
        IdentifierList members = profile.members();
        for (int member = 0; member < members.slots(); member++) {
            if (profile.has(member)) {
                offer(members.array(), members.offset(member), profile.seen(member));
            }
        }
        return finish(out);
    }

    /** The same for a record in the packed form. */
    public int write(byte[] record, MemberFilter wanted, ByteWriter out) {
        begin(wanted);
        int at = PackedProfile.headLength(record, 0);
        for (int member = 0, size = PackedProfile.size(record, 0); member < size; member++) {
            offer(record, at, PackedProfile.seenIfAny(record, member));
            at += PackedIdentifier.length(record, at);
        }
        return finish(out);
    }

    @SuppressWarnings("ReferenceEquality") // A connection's lookups share one filter.
    private void begin(MemberFilter wanted) {
        if (wanted != filter || wanted.types().isEmpty()) {
            filter = wanted;
            types = wanted.types().isEmpty() ? new ArrayList<>() : wanted.types();
            hashType = types.indexOf(Kind.EMAIL_HASH);
            for (Kind kind : KINDS) {
                typesOfKinds[kind.ordinal()] = types.indexOf(kind.type());
            }
        }
        count = 0;
        hashes = 0;
        trimAt = wanted.readsSeenTimes() ? UNTRIMMED_MIN : Integer.MAX_VALUE;
    }

    private void offer(byte[] array, int offset, long seen) {
        Kind kind = PackedIdentifier.kind(array, offset);
        int type = kind == Kind.OTHER || filter.types().isEmpty()
                ? placeOf(PackedIdentifier.type(array, offset))
                : typesOfKinds[kind.ordinal()];
        if (type >= 0 && type != hashType) {
            keep(array, offset, type, seen);
        }
        if (hashType >= 0 && PackedIdentifier.countsAs(array, offset) == Kind.EMAIL) {
            byte[] hash = firstHash;
            if (hashes == 0 && HashedEmails.isAddress(array, offset)) {
                HashedEmails.putHash(array, offset, hash);
            } else {
                hash = HashedEmails.hashOfAny(array, offset).packed();
            }
            // Early releases took any text under this type, even an address.
            if (HashedEmails.isHash(hash, 0)) {
                hashes++;
                keep(hash, 0, hashType, seen);
            }
        }
    }

    private int placeOf(String type) {
        if (filter.types().isEmpty() && !types.contains(type)) {
            types.add(type);
        }
        return types.indexOf(type);
    }

    private void keep(byte[] array, int offset, int type, long seen) {
        if (count == kept.length) {
            kept = Arrays.copyOf(kept, 2 * count + 4);
            Arrays.setAll(kept, i -> i < count ? kept[i] : new Sighting());
        }
        Sighting next = kept[count++];
        next.array = array;
        next.offset = offset;
        next.type = type;
        next.seen = seen;
        if (count >= trimAt) {
            trim();
            trimAt = Math.max(UNTRIMMED_MIN, 2 * count);
        }
    }

    private int finish(ByteWriter out) {
        if (count > 1 && (hashes > 1 || filter.readsSeenTimes())) {
            trim();
        }
        for (int i = 0; i < count; i++) {
            out.raw(kept[i].array, kept[i].offset, PackedIdentifier.length(kept[i].array, kept[i].offset));
        }
        return count;
    }

    /** Without {@code hashed_emails} an address and its hash can both be members, and are listed once. */
    private void trim() {
        if (filter.readsSeenTimes()) {
            Arrays.sort(kept, 0, count, LATEST_FIRST);
        }
        countsByType = IntArrays.ensureCapacity(countsByType, types.size());
        Arrays.fill(countsByType, 0);
        Set<Identifier> listed = hashes > 1 ? new HashSet<>() : null;
        int staying = 0;
        for (int i = 0; i < count; i++) {
            Sighting each = kept[i];
            boolean isNew = listed == null || each.type != hashType || listed.add(Identifier.at(each.array, 0));
            if (isNew && ++countsByType[each.type] <= filter.limit()) {
                kept[i] = kept[staying];
                kept[staying++] = each;
            }
        }
        count = staying;
    }
}
