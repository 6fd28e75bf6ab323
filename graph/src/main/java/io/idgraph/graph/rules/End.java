package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Profile;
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

    @Nullable
    Draft draft;

    int member;

    void pointAt(byte[] newArray, int newOffset, int newLength, long newKey) {
        array = newArray;
        offset = newOffset;
        length = newLength;
        key = newKey;
        draft = null;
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

    Kind kind() {
        return PackedIdentifier.kind(array, offset);
    }

    Identifier identifier() {
        return Identifier.at(array, offset);
    }
}
