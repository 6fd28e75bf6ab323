package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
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

    /** In the event's own list of identifiers, which is not in order of strength. */
    int placeInEvent;

    long key;

    /** What it counts as. */
    Kind kind = Kind.OTHER;

    @Nullable
    Draft draft;

    int member;

    /** Set for an event other than a link or release, if it has been erased and has not come back. */
    boolean isErased;

    private @Nullable Fingerprint fingerprint;
    private boolean isStandIn;

    void pointAt(byte[] newArray, int newOffset, int newLength, long newKey, Edition edition) {
        array = newArray;
        offset = newOffset;
        length = newLength;
        key = newKey;
        kind = edition.kindOf(array, offset);
        draft = null;
        isErased = false;
        fingerprint = null;
        isStandIn = false;
    }

    void pointAtMember(Draft holder, int number, Edition edition) {
        IdentifierList members = holder.profile.members();
        pointAt(members.array(), members.offset(number), members.length(number), members.hash(number), edition);
        placeIn(holder, number);
    }

    /** Takes a stand-in for the identifier that it stands for. */
    void seeThroughStandIn() {
        fingerprint = kind == Kind.OTHER ? Fingerprint.ofStandIn(array, offset) : null;
        if (fingerprint != null) {
            isStandIn = true;
            key = fingerprint.key();
            kind = fingerprint.kind();
        }
    }

    boolean isStandIn() {
        return isStandIn;
    }

    Fingerprint fingerprint(Keys keys) {
        if (fingerprint == null) {
            fingerprint = Fingerprint.of(keys, array, offset);
        }
        return fingerprint;
    }

    /** What the block list may call it. */
    Identifier storableName(Keys keys) {
        return isErased ? fingerprint(keys).standIn() : identifier();
    }

    int bit() {
        return 1 << placeInEvent;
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

    /** Whether the event spells an email otherwise than its profile does. */
    boolean differsFromMember() {
        return exists() && profile().members().kind(member) != PackedIdentifier.kind(array, offset);
    }

    /** Takes its member's spelling, so that no result depends on the event's. */
    void spellAsMember() {
        spellAs(profile().members().get(member));
    }

    void spellAs(Identifier spelling) {
        isStandIn = false;
        array = spelling.packed();
        offset = 0;
        length = array.length;
    }

    Identifier identifier() {
        return Identifier.at(array, offset);
    }
}
