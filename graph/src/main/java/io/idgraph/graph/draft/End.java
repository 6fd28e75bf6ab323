package io.idgraph.graph.draft;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.policy.Party;
import io.idgraph.graph.policy.Strength;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.FirstClaim;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Member;
import io.idgraph.graph.profile.Partners;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.state.Home;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a pair: where its packed identifier lies and, if it exists, which member of which profile it is. Reused.
 */
public final class End implements Party {
    private static final byte[] NOWHERE = {};

    public byte[] array = NOWHERE;
    public int offset;
    public int length;
    public long key;

    /** What it counts as. */
    public Kind kind = Kind.OTHER;

    @Nullable
    ProfileDraft draft;

    public int member;

    /** Among the identifiers of its event, if it is from one. */
    public int place;

    public void pointAt(byte[] newArray, int newOffset, int newLength, long newKey, Edition edition) {
        array = newArray;
        offset = newOffset;
        length = newLength;
        key = newKey;
        kind = edition.kindOf(array, offset);
        draft = null;
    }

    public void pointAt(Identifier identifier, Home home) {
        byte[] packed = identifier.packed();
        pointAt(packed, 0, packed.length, home.keys().identifier(packed), home.edition());
    }

    public void pointAtMember(ProfileDraft in, int number, Edition edition) {
        IdentifierList members = in.profile.members();
        pointAt(members.array(), members.offset(number), members.length(number), members.hash(number), edition);
        placeIn(in, number);
    }

    public void clear() {
        array = NOWHERE;
        length = 0;
    }

    public void placeIn(ProfileDraft newDraft, int newMember) {
        draft = newDraft;
        member = newMember;
    }

    public boolean exists() {
        return draft != null;
    }

    public boolean sharesProfileWith(End other) {
        return draft != null && draft.equals(other.draft);
    }

    /** The number of the edge that links the two, or {@link Edges#ABSENT}. */
    public int edgeTo(End other) {
        return sharesProfileWith(other) ? profile().edges().find(member, other.member) : Edges.ABSENT;
    }

    /** For an end that {@link #exists}. */
    public ProfileDraft draft() {
        return Objects.requireNonNull(draft);
    }

    @Override
    public Profile profile() {
        return draft().profile;
    }

    @Override
    public Kind kind() {
        return kind;
    }

    @Override
    public Strength level(Limits limits) {
        return limits.levelOf(array, offset);
    }

    @Override
    public Member member() {
        return Member.in(profile(), member);
    }

    @Override
    public boolean isAlias() {
        return kind == Kind.OTHER && exists() && profile().isAlias(member);
    }

    @Override
    public Member person() {
        return Member.personOf(profile());
    }

    @Override
    public Member phone() {
        return Member.phoneOf(profile());
    }

    @Override
    public FirstClaim firstClaim() {
        return FirstClaim.on(profile());
    }

    @Override
    public boolean isOfOwnType() {
        return kind == Kind.OTHER && !isAlias() && Seniors.Role.of(array, offset) == Seniors.Role.OWN_TYPE;
    }

    public long age() {
        return profile().age(member);
    }

    public long history() {
        return profile().history(member);
    }

    public Partners partners() {
        return profile().holds().of(member);
    }

    public boolean isBlockedIn(Home home) {
        // A blocked identifier is alone in its profile, which spares most ends the search.
        return profile().size() == 1 && home.blocklist().isBlocked(key, array, offset, length);
    }

    /** Whether the event spells an email otherwise than its profile does. */
    public boolean differsFromMember() {
        return exists() && profile().members().kind(member) != PackedIdentifier.kind(array, offset);
    }

    /** Takes its member's spelling, so that no result depends on the event's. */
    public void spellAsMember() {
        array = profile().members().get(member).packed();
        offset = 0;
        length = array.length;
    }

    public Identifier identifier() {
        return Identifier.at(array, offset);
    }
}
