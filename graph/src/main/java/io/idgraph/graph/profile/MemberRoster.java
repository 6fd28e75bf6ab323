package io.idgraph.graph.profile;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;

/** A profile's members, ID and version. A packed record gives them for a fraction of what unpacking it costs. Reused. */
public final class MemberRoster {
    private final IdentifierList ofPacked;
    private IdentifierList members;
    private int size;
    private long id;
    private long version;

    public MemberRoster(Keys keys) {
        ofPacked = new IdentifierList(keys, 16, 512);
        members = ofPacked;
    }

    /** Takes those of a {@link ProfileRecord}. */
    public MemberRoster read(ByteReader record) {
        if (!PackedProfile.isPacked(record.array(), record.position())) {
            return of(Profile.read(ofPacked.keys(), record));
        }
        size = PackedProfile.size(record.array(), record.position());
        record.skip(PackedProfile.headLength(record.array(), record.position()));
        ofPacked.restore(record, size);
        members = ofPacked;
        id = record.varint();
        version = record.varint();
        return this;
    }

    public MemberRoster of(Profile profile) {
        members = profile.members();
        size = profile.size();
        id = profile.id();
        version = profile.version();
        return this;
    }

    public IdentifierList members() {
        return members;
    }

    public int size() {
        return size;
    }

    public long id() {
        return id;
    }

    public long version() {
        return version;
    }
}
