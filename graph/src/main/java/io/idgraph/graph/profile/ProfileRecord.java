package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;

/**
 * The stored form of a profile. What a repeated link needs comes first, so that it touches few cache lines.
 *
 * <pre>
 * head     packed form: a byte of members (1 to 64), a byte of edges, and 8 bytes for each edge: see {@link PackedProfile}
 *          long form: a zero byte, varints of members and edges, and for each edge its ends and its mark as varints
 * members  the packed identifiers
 * then     varints: ID, version, position of the last split, each member's age; last, the {@link Holds}
 * </pre>
 *
 * A first byte above 64 is kept for later forms. The owner is not stored, since it follows from types and ages.
 */
public final class ProfileRecord {
    static final int LONG_FORM = 0;

    private ProfileRecord() {}

    /** Replaces the profile's content with the record's. */
    public static void read(ByteReader in, Profile profile) {
        profile.clear();
        int members = in.u8();
        if (members == LONG_FORM) {
            members = in.count();
            profile.edges().read(in, in.count());
        } else if (members <= PackedProfile.MAX_MEMBERS) {
            PackedProfile.readEdges(in, profile.edges());
        } else {
            throw new MalformedException("unknown form of profile record: " + members);
        }
        profile.members().read(in, members);
        profile.setId(in.varint());
        profile.setVersion(in.varint());
        profile.setSplitAt(in.varint());
        for (int member = 0; member < members; member++) {
            profile.enrol(member, in.varint());
        }
        profile.holds().read(in);
    }

    /** What users see of a packed record, without its members and without unpacking it. */
    public static ProfileView viewOfPacked(ProfileIds ids, byte[] record, int length) {
        int members = record[0];
        int at = PackedProfile.headLength(record, 0);
        for (int member = 0; member < members; member++) {
            at += PackedIdentifier.length(record, at);
        }
        ByteReader in = new ByteReader(record, at, length - at);
        return new ProfileView(ids.text(in.varint()), in.varint(), members, null);
    }

    /** The profile must have no holes among its members. */
    static void write(Profile profile, ByteWriter out) {
        if (PackedProfile.fits(profile)) {
            PackedProfile.writeEdges(profile.edges(), out.u8(profile.size()));
        } else {
            out.u8(LONG_FORM).varint(profile.size()).varint(profile.edges().size());
            profile.edges().writeTo(out);
        }
        profile.members().writeTo(out);
        out.varint(profile.id()).varint(profile.version()).varint(profile.splitAt());
        for (int member = 0; member < profile.size(); member++) {
            out.varint(profile.age(member));
        }
        profile.holds().writeTo(out);
    }
}
