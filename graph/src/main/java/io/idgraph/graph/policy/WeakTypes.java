package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.identifier.VendorTypes;
import io.idgraph.graph.profile.Tally;
import java.util.List;
import java.util.Objects;

/** The types that a policy says people share, and the {@link Strength} that follows for identifiers and profiles. */
final class WeakTypes {
    private final Edition edition;
    private final boolean[] weakKinds = new boolean[Kind.values().length];
    private final List<String> weakTypes;
    /** Those that are neither built in nor hashes, and are not weak already as a vendor's. */
    private final List<String> weakOwnTypes;

    WeakTypes(Edition edition, List<String> listed, boolean hashedEmails) {
        this.edition = edition;
        weakTypes = List.copyOf(listed);
        weakTypes.stream()
                .map(type -> kindNamed(type, edition, hashedEmails))
                .forEach(kind -> weakKinds[kind.ordinal()] = kind != Kind.OTHER);
        weakOwnTypes = weakTypes.stream()
                .filter(type ->
                        Kind.of(type) == Kind.OTHER && !type.equals(Kind.EMAIL_HASH) && !type.equals(Kind.PHONE_HASH))
                .filter(type -> !weakKinds[
                        Objects.requireNonNullElse(VendorTypes.kindOf(type), Kind.OTHER)
                                .ordinal()])
                .toList();
    }

    /** Where an address and its hash are one identifier, no result may depend on which of the two has come. */
    static Kind kindNamed(String type, Edition edition, boolean hashedEmails) {
        boolean isEmail = edition.isAtLeast(Edition.THIRD) && hashedEmails && type.equals(Kind.EMAIL_HASH);
        return isEmail ? Kind.EMAIL : Kind.of(type);
    }

    List<String> ownTypes() {
        return weakOwnTypes;
    }

    int prefetch() {
        return weakKinds.length;
    }

    boolean include(byte[] array, int offset) {
        if (weakKinds[edition.kindOf(array, offset).ordinal()]) {
            return true;
        }
        if (PackedIdentifier.kind(array, offset) != Kind.OTHER) {
            return false;
        }
        String type = PackedIdentifier.type(array, offset);
        Kind vendors = edition != Edition.FIRST ? VendorTypes.kindOf(type) : null;
        return weakTypes.contains(type) || (vendors != null && weakKinds[vendors.ordinal()]);
    }

    Strength levelOf(byte[] array, int offset) {
        if (!include(array, offset)) {
            return Strength.STRONG;
        }
        Kind kind = edition.kindOf(array, offset);
        boolean isBrowser = kind == Kind.DEVICE
                || kind == Kind.COOKIE
                || (kind == Kind.OTHER && VendorTypes.kindOf(PackedIdentifier.type(array, offset)) != null);
        return isBrowser ? Strength.BROWSER : Strength.WEAK;
    }

    /** The highest level among a profile's members, with or without its emails. */
    Strength highestLevel(Tally profile, boolean withEmails) {
        if (profile.count(Kind.LOGIN) > 0 && !weakKinds[Kind.LOGIN.ordinal()]) {
            return Strength.STRONG;
        }
        Strength level = profile.count(Kind.LOGIN) > 0 ? Strength.WEAK : Strength.BROWSER;
        if (withEmails) {
            level = level.orHigher(highestContact(profile, Kind.EMAIL, Kind.EMAIL_HASH));
        }
        level = level.orHigher(highestContact(profile, Kind.PHONE, Kind.PHONE_HASH));
        int strong =
                profile.count(Kind.OTHER) + strongBrowsers(profile, Kind.DEVICE) + strongBrowsers(profile, Kind.COOKIE);
        for (int i = 0; strong > 0 && i < weakOwnTypes.size(); i++) {
            int weak = profile.countOwnType(weakOwnTypes.get(i));
            strong -= weak;
            level = weak > 0 && VendorTypes.kindOf(weakOwnTypes.get(i)) == null ? level.orHigher(Strength.WEAK) : level;
        }
        return strong > 0 ? Strength.STRONG : level;
    }

    private Strength highestContact(Tally profile, Kind kind, String hashType) {
        if (profile.count(kind) == 0) {
            return Strength.BROWSER;
        }
        boolean allWeak = weakKinds[kind.ordinal()]
                || (profile.count(kind) == profile.countHashes(kind) && weakTypes.contains(hashType));
        return allWeak ? Strength.WEAK : Strength.STRONG;
    }

    /** What devices, or cookies, add to the members of other types if they are strong, or take from them if weak. */
    private int strongBrowsers(Tally profile, Kind kind) {
        return weakKinds[kind.ordinal()] ? -profile.countVendors(kind) : profile.count(kind);
    }
}
