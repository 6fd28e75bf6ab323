package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.state.Home;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a pair: where its packed identifier lies and, if it exists, which member of which profile it is. Reused.
 */
final class End {
    private static final byte[] NOWHERE = {};

    byte[] array = NOWHERE;
    int offset;
    int length;
    long key;

    /** What it counts as. */
    Kind kind = Kind.OTHER;

    @Nullable
    Draft draft;

    int member;

    void pointAt(byte[] newArray, int newOffset, int newLength, long newKey, Edition edition) {
        array = newArray;
        offset = newOffset;
        length = newLength;
        key = newKey;
        kind = edition.kindOf(array, offset);
        draft = null;
    }

    void clear() {
        array = NOWHERE;
        length = 0;
    }

    void placeIn(Draft newDraft, int newMember) {
        draft = newDraft;
        member = newMember;
    }

    boolean exists() {
        return draft != null;
    }

    boolean sharesProfileWith(End other) {
        return draft != null && draft.equals(other.draft);
    }

    /** The number of the edge that links the two, or {@link Edges#ABSENT}. */
    int edgeTo(End other) {
        return sharesProfileWith(other) ? profile().edges().find(member, other.member) : Edges.ABSENT;
    }

    /** For an end that {@link #exists}. */
    Draft draft() {
        return Objects.requireNonNull(draft);
    }

    Profile profile() {
        return draft().profile;
    }

    boolean isBlockedIn(Home home) {
        // A blocked identifier is alone in its profile, which spares most ends the search.
        return profile().size() == 1 && home.blocklist().isBlocked(array, offset, length);
    }

    /** Whether the event spells an email otherwise than its profile does. */
    boolean differsFromMember() {
        return exists() && profile().members().kind(member) != PackedIdentifier.kind(array, offset);
    }

    /** Takes its member's spelling, so that no result depends on the event's. */
    void spellAsMember() {
        array = profile().members().get(member).packed();
        offset = 0;
        length = array.length;
    }

    Identifier identifier() {
        return Identifier.at(array, offset);
    }
}
