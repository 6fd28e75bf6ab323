package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Party;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.profile.FirstClaim;
import io.idgraph.graph.profile.Member;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.profile.Tally;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Enough of a profile on another shard, and of some of its members, to tell whether their pairs could link. It has the
 * emails only if the limits need them.
 *
 * @param counts for each kind, three numbers: the members, the hashes among them, and the vendors' types that mean it
 * @param ends by their canonical spellings
 */
public record ProfileTally(
        long id,
        int size,
        int linkedPairs,
        List<Integer> counts,
        @Nullable Set<Identifier> emailHashes,
        Map<String, Integer> ownTypes,
        Member person,
        Member phone,
        FirstClaim firstClaim,
        Map<Identifier, End> ends)
        implements Tally {
    private static final int COUNTS_PER_KIND = 3;

    /** A member that was asked for, as the profile spells it, with its {@link Profile#splitAt(int)}. */
    public record End(Identifier shown, long splitAt, Member member) {}

    private record RemoteParty(ProfileTally profile, Identifier shown, Member member) implements Party {
        @Override
        public Kind kind() {
            return shown.countsAs();
        }

        @Override
        public Strength level(Limits limits) {
            return limits.levelOf(shown.packed(), 0);
        }

        @Override
        public Member person() {
            return profile.person;
        }

        @Override
        public Member phone() {
            return profile.phone;
        }

        @Override
        public FirstClaim firstClaim() {
            return profile.firstClaim;
        }

        @Override
        public boolean isOfOwnType() {
            return !isAlias() && Seniors.Role.of(shown.packed(), 0) == Seniors.Role.OWN_TYPE;
        }
    }

    public static Finder<ProfileTally> finder(Rounds rounds, Limits limits) {
        List<String> types = limits.ownTypesCounted();
        ByteWriter question = new ByteWriter().bool(limits.matchesHashes()).strings(types);
        boolean withPhone = limits.edition().isAtLeast(Edition.SIXTH);
        if (withPhone) {
            question.bool(true);
        }
        boolean withClaim = limits.edition().isAtLeast(Edition.SEVENTH);
        if (withClaim) {
            question.bool(true);
        }
        return new Finder<>(
                rounds, ReadOp.Detail.TALLY, question.toBytes(), in -> read(in, types, withPhone, withClaim));
    }

    static void write(Profile profile, IntList ends, ByteReader question, ByteWriter out) {
        out.varint(profile.id()).varint(profile.size()).varint(profile.linkedPairs());
        out.varint((long) COUNTS_PER_KIND * Kind.values().length);
        for (Kind kind : Kind.values()) {
            out.varint(profile.count(kind)).varint(profile.countHashes(kind)).varint(profile.countVendors(kind));
        }
        out.optional(
                question.bool() ? profile.emailHashes() : null,
                (hashes, to) -> to.list(List.copyOf(hashes), Identifier::writeTo));
        Member.personOf(profile).writeTo(out);
        List<String> types = question.list(ByteReader::string);
        if (question.hasMore() && question.bool()) {
            Member.phoneOf(profile).writeTo(out);
        }
        if (question.hasMore() && question.bool()) {
            FirstClaim.on(profile).writeTo(out);
        }
        types.forEach(type -> out.varint(profile.countOwnType(type)));
        out.list(
                ends,
                (end, to) -> Member.in(profile, end)
                        .writeTo(to.raw(profile.members().get(end).packed()).varint(profile.splitAt(end))));
    }

    private static ProfileTally read(ByteReader in, List<String> types, boolean withPhone, boolean withClaim) {
        ProfileTally tally = new ProfileTally(
                in.varint(),
                in.smallVarint(),
                in.smallVarint(),
                in.list(ByteReader::smallVarint),
                in.optional(from -> Set.copyOf(from.list(Identifier::read))),
                new HashMap<>(),
                Member.read(in),
                withPhone ? Member.read(in) : Member.NOBODY,
                withClaim ? FirstClaim.read(in) : FirstClaim.NONE,
                new HashMap<>());
        types.forEach(type -> tally.ownTypes.put(type, in.smallVarint()));
        in.list(from -> new End(Identifier.read(from), from.varint(), Member.read(from)))
                .forEach(end -> tally.ends.put(end.shown.canonical(), end));
        return tally;
    }

    public Identifier shown(Identifier canonical) {
        return Objects.requireNonNull(ends.get(canonical)).shown;
    }

    public long splitAt(Identifier canonical) {
        return Objects.requireNonNull(ends.get(canonical)).splitAt;
    }

    public Party party(Identifier canonical) {
        End end = Objects.requireNonNull(ends.get(canonical));
        return new RemoteParty(this, end.shown, end.member);
    }

    @Override
    public int count(Kind kind) {
        return counts.get(COUNTS_PER_KIND * kind.ordinal());
    }

    @Override
    public int countHashes(Kind kind) {
        return counts.get(COUNTS_PER_KIND * kind.ordinal() + 1);
    }

    @Override
    public int countVendors(Kind kind) {
        return counts.get(COUNTS_PER_KIND * kind.ordinal() + 2);
    }

    @Override
    public int countOwnType(String type) {
        return ownTypes.getOrDefault(type, 0);
    }
}
