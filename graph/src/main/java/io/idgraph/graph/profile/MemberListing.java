package io.idgraph.graph.profile;

import io.idgraph.wire.ByteWriter;

/** Lists a giant's members in pieces, each a {@link ProfileView} with some of them. It must not change meanwhile. */
public final class MemberListing {
    private final ProfileIds ids;
    private final Profile profile;
    private final long version;
    private final int slots;
    private int nextSlot;
    private int left;

    public MemberListing(ProfileIds ids, Profile profile) {
        this.ids = ids;
        this.profile = profile;
        version = profile.version();
        slots = profile.members().slots();
        left = profile.size();
    }

    public boolean hasMore() {
        return left > 0;
    }

    /** About how many bytes are still to come. */
    public long bytesLeft() {
        return (long) profile.members().byteSize() * left / slots;
    }

    public byte[] nextPiece(int bytesWanted) {
        IdentifierList members = profile.members();
        if (profile.version() != version || members.slots() != slots) {
            throw new IllegalStateException("a profile changed while it was being listed");
        }
        var out = new ByteWriter(bytesWanted + bytesWanted / 16);
        int start = PackedMembers.begin(ProfileView.writeHead(ids, profile, out).bool(true));
        int count = 0;
        int firstSlot = nextSlot;
        for (; count < left && out.size() < bytesWanted; nextSlot++) {
            if (profile.has(nextSlot)) {
                out.raw(members.array(), members.offset(nextSlot), members.length(nextSlot));
                count++;
            }
        }
        left -= count;
        PackedMembers.end(out, start, count);
        ProfileView.writeFormerIds(ids, profile.formerIds().ofRange(profile, firstSlot, nextSlot), out);
        return out.toBytes();
    }
}
