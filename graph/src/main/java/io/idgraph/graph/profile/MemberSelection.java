package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The members of one profile that a {@link MemberFilter} lets through. */
public final class MemberSelection {
    private static final int UNTRIMMED_MIN = 256;

    private record Sighting(Identifier member, String type, long seen) {}

    private static final Comparator<Sighting> LATEST_FIRST = (a, b) -> Long.compare(b.seen, a.seen);

    private final MemberFilter filter;
    private final boolean wantsHashes;
    private List<Sighting> kept = new ArrayList<>(4);
    private int hashes;
    private int trimAt = UNTRIMMED_MIN;

    private MemberSelection(MemberFilter filter) {
        this.filter = filter;
        wantsHashes = filter.types().contains(Kind.EMAIL_HASH);
    }

    static List<Identifier> of(Profile profile, MemberFilter filter) {
        var selection = new MemberSelection(filter);
        IdentifierList members = profile.members();
        for (int member = 0; member < members.slots(); member++) {
            if (profile.has(member)) {
                selection.offer(members.array(), members.offset(member), profile.seen(member));
            }
        }
        return selection.result();
    }

    private void offer(byte[] array, int offset, long seen) {
        String type = PackedIdentifier.type(array, offset);
        if (wantsHashes && PackedIdentifier.countsAs(array, offset) == Kind.EMAIL) {
            Identifier hash = HashedEmails.hashOfAny(array, offset);
            // Early releases took any text under this type, even an address.
            if (HashedEmails.isHash(hash.packed(), 0)) {
                kept.add(new Sighting(hash, Kind.EMAIL_HASH, seen));
                hashes++;
            }
            if (type.equals(Kind.EMAIL_HASH)) {
                return;
            }
        }
        if (filter.types().isEmpty() || filter.types().contains(type)) {
            kept.add(new Sighting(Identifier.at(array, offset), type, seen));
        }
        if (kept.size() >= trimAt && filter.readsSeenTimes()) {
            trim();
            trimAt = Math.max(UNTRIMMED_MIN, 2 * kept.size());
        }
    }

    private List<Identifier> result() {
        if (kept.size() > 1 && (hashes > 1 || filter.readsSeenTimes())) {
            trim();
        }
        List<Identifier> members = new ArrayList<>(kept.size());
        for (Sighting each : kept) {
            members.add(each.member);
        }
        return members;
    }

    /** Without {@code hashed_emails} an address and its hash can both be members, and are listed once. */
    private void trim() {
        if (filter.readsSeenTimes()) {
            kept.sort(LATEST_FIRST);
        }
        List<Sighting> staying = new ArrayList<>(kept.size());
        Set<Identifier> listed = new HashSet<>();
        Map<String, Integer> counts = new HashMap<>();
        for (Sighting each : kept) {
            if ((!each.type.equals(Kind.EMAIL_HASH) || listed.add(each.member))
                    && counts.merge(each.type, 1, Integer::sum) <= filter.limit()) {
                staying.add(each);
            }
        }
        kept = staying;
    }
}
