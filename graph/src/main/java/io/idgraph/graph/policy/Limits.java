package io.idgraph.graph.policy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.PackedEditor;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Tally;
import io.idgraph.graph.result.HoldReason;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A policy in the form in which pairs are held against it. */
public final class Limits {
    private static final int LINKED_PAIRS_PER_MEMBER = 8;

    private record TypeLimit(Kind kind, String type, int most) {}

    private final Edition edition;
    private final boolean confirmsEmails;
    /** Whether an address and its hash are two identifiers, and yet one email. */
    private final boolean matchesHashes;

    private final int maxSize;
    private final TypeLimit[] typeLimits;
    private final WeakTypes weakTypes;
    private final long laterDaysUntil;
    private final Ranking ranking;
    private final WeakJoins weakJoins;
    private final List<String> aliasTypes;
    private final boolean hasAliasTypes;

    public Limits(Policy policy) {
        edition = policy.edition();
        confirmsEmails = policy.confirmEmails() && edition != Edition.FIRST;
        matchesHashes = edition.isAtLeast(Edition.THIRD) && !policy.hashedEmails();
        maxSize = policy.maxProfileSize();
        typeLimits = policy.limits().entrySet().stream()
                .map(limit -> new TypeLimit(
                        WeakTypes.kindNamed(limit.getKey(), edition, policy.hashedEmails()),
                        limit.getKey(),
                        limit.getValue()))
                .toArray(TypeLimit[]::new);
        weakTypes = new WeakTypes(edition, policy.weakTypes(), policy.hashedEmails());
        laterDaysUntil = edition.isAtLeast(Edition.SEVENTH) ? policy.fifthEditionUntil() : 0;
        ranking = edition.isAtLeast(Edition.SEVENTH) ? Ranking.of(policy) : Ranking.DEFAULT;
        weakJoins = policy.weakJoins();
        aliasTypes = policy.aliasTypes();
        hasAliasTypes = !aliasTypes.isEmpty();
    }

    public boolean hasAliasTypes() {
        return hasAliasTypes;
    }

    /** Whether it would be created as an alias. A member stays what it was created as, whatever the policy says later. */
    public boolean isOfAliasType(byte[] array, int offset) {
        return hasAliasTypes
                && PackedIdentifier.kind(array, offset) == Kind.OTHER
                && aliasTypes.contains(PackedIdentifier.type(array, offset));
    }

    /** The one by which the rules choose anchors and owners. Before the seventh edition the policy had no say. */
    public Ranking ranking() {
        return ranking;
    }

    /** The member whom the profile's ID follows. */
    public int ownerOf(Profile profile) {
        return ranking.isUsualFor(true)
                ? edition.ownerOf(profile)
                : profile.seniors().owner(ranking);
    }

    /** Of two profiles, the one with the lower rank has the better claim to its ID. */
    public long ownerRank(Profile profile) {
        int owner = ownerOf(profile);
        return ranking.isUsualFor(true)
                ? edition.rank(profile, owner)
                : profile.seniors().rank(owner, ranking);
    }

    /** Whether the tenant has left, for the seventh edition or a later one, rules under which a later day confirmed pairs. */
    public boolean mayHaveConfirmedByDays(long mark) {
        return laterDaysUntil != 0 && mark <= laterDaysUntil + Event.AHEAD_MILLIS_MAX;
    }

    public WeakJoins weakJoins() {
        return weakJoins;
    }

    /** See {@link io.idgraph.graph.table.Prefetch}. */
    public int prefetch() {
        return typeLimits.length + weakTypes.prefetch();
    }

    public Edition edition() {
        return edition;
    }

    public boolean confirmsEmails() {
        return confirmsEmails;
    }

    /** Whether the reasons between two profiles need their {@link Tally#emailHashes}, which reads their members. */
    public boolean matchesHashes() {
        return matchesHashes;
    }

    public boolean isWeak(byte[] array, int offset) {
        return weakTypes.include(array, offset);
    }

    public Strength levelOf(byte[] array, int offset) {
        return weakTypes.levelOf(array, offset);
    }

    /** The highest level among a profile's members, with or without its emails. */
    public Strength highestLevel(Tally profile, boolean withEmails) {
        return weakTypes.highestLevel(profile, withEmails);
    }

    /** The types that are not built in, and whose counts this asks a {@link Tally} for. */
    public List<String> ownTypesCounted() {
        return Stream.concat(
                        Arrays.stream(typeLimits)
                                .filter(limit -> limit.kind == Kind.OTHER)
                                .map(TypeLimit::type),
                        weakTypes.ownTypes().stream())
                .distinct()
                .toList();
    }

    /** Why one more pair may not be linked inside a profile, or null. */
    public @Nullable HoldReason reasonWithin(Tally profile) {
        return tooManyPairs(profile.linkedPairs() + 1) && tooManyPairs(pairsCounted(profile) + 1)
                ? HoldReason.EDGE_LIMIT
                : null;
    }

    /** Whether the profile is surely within all limits. It counts all of a tenant's own types as one. */
    public boolean allow(PackedEditor profile) {
        for (TypeLimit limit : typeLimits) {
            if (profile.count(limit.kind) > limit.most) {
                return false;
            }
        }
        return profile.size() <= maxSize && !tooManyPairs(profile.linkedPairs());
    }

    /** Why not even an operator may join two profiles, or null. */
    public @Nullable HoldReason capBetween(Tally a, Tally b) {
        if (a.size() + b.size() > maxSize) {
            return HoldReason.PROFILE_SIZE;
        }
        return tooManyPairs(a.linkedPairs() + b.linkedPairs() + 1)
                        && tooManyPairs(pairsCounted(a) + pairsCounted(b) + 1)
                ? HoldReason.EDGE_LIMIT
                : null;
    }

    /** Why an alias may not join another profile, or null. */
    public @Nullable HoldReason capOnAlias(Tally own, Tally other) {
        return own.size() > 1 ? HoldReason.ALIAS_TAKEN : other.size() >= maxSize ? HoldReason.PROFILE_SIZE : null;
    }

    /** Each alias has one pair, which does not count. Its callers first try the cheaper number. */
    private static int pairsCounted(Tally profile) {
        return profile.linkedPairs() - profile.aliases();
    }

    /** Whether both profiles have some type, and together more of it than they may. */
    public boolean passTypeLimit(Tally a, Tally b) {
        for (TypeLimit limit : typeLimits) {
            if (together(a, b, limit.kind, limit.type) > limit.most) {
                return true;
            }
        }
        return false;
    }

    /**
     * Whether the profile has more logins or emails than their limits, or more members than the default allows. A type
     * without a limit has the default's.
     */
    public boolean mayBeSeveralPeople(Tally profile) {
        int hashes = matchesHashes ? profile.countHashes(Kind.EMAIL) : 0;
        return profile.size() > Policy.DEFAULT.maxProfileSize()
                || profile.count(Kind.LOGIN) > mostOfOnePerson(Kind.LOGIN)
                || Math.max(hashes, profile.count(Kind.EMAIL) - hashes) > mostOfOnePerson(Kind.EMAIL);
    }

    private int mostOfOnePerson(Kind kind) {
        return Arrays.stream(typeLimits)
                .filter(limit -> limit.kind == kind)
                .mapToInt(TypeLimit::most)
                .min()
                .orElse(Objects.requireNonNull(Policy.DEFAULT.limits().get(kind.type())));
    }

    /** Whether the profile has emails, and the other has them all in their other spellings. */
    public boolean hasOnlyEmailsOf(Tally profile, Tally other) {
        Set<Identifier> own = matchesHashes && profile.count(Kind.EMAIL) > 0 && other.count(Kind.EMAIL) > 0
                ? profile.emailHashes()
                : null;
        Set<Identifier> others = own == null ? null : other.emailHashes();
        return others != null && others.containsAll(own);
    }

    private boolean tooManyPairs(int linkedPairs) {
        return linkedPairs > LINKED_PAIRS_PER_MEMBER * maxSize;
    }

    /** Whether each profile has one of a built-in type that the other lacks. */
    public boolean bothBring(Tally a, Tally b, Kind kind) {
        return together(a, b, kind, kind.type()) > 0;
    }

    /** How many of a type two profiles have together, or 0 unless each has one that the other lacks. */
    private int together(Tally a, Tally b, Kind kind, String type) {
        int inA = count(a, kind, type);
        int inB = inA == 0 ? 0 : count(b, kind, type);
        if (inB == 0) {
            return 0;
        }
        boolean mayMatch = matchesHashes && kind == Kind.EMAIL && a.countHashes(kind) + b.countHashes(kind) > 0;
        Set<Identifier> ofA = mayMatch ? a.emailHashes() : null;
        Set<Identifier> ofB = ofA == null ? null : b.emailHashes();
        if (ofA == null || ofB == null) {
            return inA + inB;
        }
        int common = (int) ofA.stream().filter(ofB::contains).count();
        return common == ofA.size() || common == ofB.size() ? 0 : ofA.size() + ofB.size() - common;
    }

    private int count(Tally profile, Kind kind, String type) {
        return kind == Kind.OTHER ? profile.countOwnType(type) : edition.count(profile, kind);
    }
}
