package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How many members of each type a profile has. A tenant's own types are counted only once a limit asks about one. */
final class TypeCounts {
    private static final int KINDS = Kind.values().length;

    private final Profile profile;
    private final int[] byKind = new int[KINDS];
    private final int[] hashesByKind = new int[KINDS];
    private final int[] vendorsByKind = new int[KINDS];
    private @Nullable Object2IntOpenHashMap<String> byOwnType;

    TypeCounts(Profile profile) {
        this.profile = profile;
    }

    int of(Kind kind) {
        return byKind[kind.ordinal()];
    }

    int hashesOf(Kind kind) {
        return hashesByKind[kind.ordinal()];
    }

    int vendorsOf(Kind kind) {
        return vendorsByKind[kind.ordinal()];
    }

    /** The count of a type that is not built in. */
    int ofOwnType(String type) {
        if (of(Kind.OTHER) + hashesOf(Kind.EMAIL) + hashesOf(Kind.PHONE) == 0) {
            return 0;
        }
        if (byOwnType == null) {
            byOwnType = new Object2IntOpenHashMap<>();
            IdentifierList members = profile.members();
            for (int member = 0; member < members.slots(); member++) {
                if (profile.has(member) && members.kind(member) == Kind.OTHER && !profile.isAlias(member)) {
                    byOwnType.addTo(typeOf(member), 1);
                }
            }
        }
        return byOwnType.getInt(type);
    }

    @Nullable
    Set<Identifier> emailHashes() {
        int left = of(Kind.EMAIL);
        if (left > Tally.EMAILS_LISTED_MAX) {
            return null;
        }
        IdentifierList members = profile.members();
        Set<Identifier> hashes = new LinkedHashSet<>();
        for (int member = 0; left > 0; member++) {
            if (profile.has(member) && members.countsAs(member) == Kind.EMAIL) {
                hashes.add(HashedEmails.hashOfAny(members.array(), members.offset(member)));
                left--;
            }
        }
        return hashes;
    }

    void count(int member, int difference) {
        Kind kind = profile.members().kind(member);
        if (kind == Kind.OTHER && profile.isAlias(member)) {
            return;
        }
        Kind counted = profile.members().countsAs(member);
        byKind[counted.ordinal()] += difference;
        hashesByKind[counted.ordinal()] += counted == kind ? 0 : difference;
        Kind vendors = counted == Kind.OTHER ? profile.members().vendorsKind(member) : null;
        if (vendors != null) {
            vendorsByKind[vendors.ordinal()] += difference;
        }
        if (byOwnType != null && kind == Kind.OTHER) {
            byOwnType.addTo(typeOf(member), difference);
        }
    }

    void addAll(TypeCounts other) {
        Arrays.setAll(byKind, kind -> byKind[kind] + other.byKind[kind]);
        Arrays.setAll(hashesByKind, kind -> hashesByKind[kind] + other.hashesByKind[kind]);
        Arrays.setAll(vendorsByKind, kind -> vendorsByKind[kind] + other.vendorsByKind[kind]);
        byOwnType = null;
    }

    void clear() {
        Arrays.fill(byKind, 0);
        Arrays.fill(hashesByKind, 0);
        Arrays.fill(vendorsByKind, 0);
        byOwnType = null;
    }

    private String typeOf(int member) {
        return PackedIdentifier.type(
                profile.members().array(), profile.members().offset(member));
    }
}
