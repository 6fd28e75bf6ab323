package io.idgraph.graph.epoch;

import io.idgraph.graph.lookup.LookupEntry.Copy;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileRecord;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.function.LongFunction;

/**
 * Copies an epoch's small profiles into their members' lookup entries. That is a third of the work of running it, and
 * needs nothing but its write sets, so an epoch of lanes leaves it to the node that delivers them.
 */
public final class LookupCopies {
    private final Rule rule;
    private final LookupHasher hasher;
    private final Profile unpacked;
    private final LongFunction<ByteWriter> streamOfKey;

    /** Which profiles are copied: those of at most this size whose version is past this position. */
    public record Rule(int sizeMax, long after) {
        public static Rule read(ByteReader in) {
            return new Rule(in.smallVarint(), in.varint());
        }

        public void writeTo(ByteWriter out) {
            out.varint(sizeMax).varint(after);
        }
    }

    public LookupCopies(Keys keys, Rule rule, LongFunction<ByteWriter> streamOfKey) {
        this.rule = rule;
        this.streamOfKey = streamOfKey;
        hasher = new LookupHasher(keys);
        unpacked = new Profile(keys);
    }

    /** For each profile that these mutations reshape. */
    public void writeFor(ByteReader writeSet) {
        Mutations.forEach(writeSet, (meaning, _, start) -> {
            if (meaning == Mutations.Meaning.RESHAPES_PROFILE) {
                ByteReader record = Mutations.recordAt(writeSet.array(), (int) start);
                if (record.hasMore()) {
                    ProfileRecord.read(record, unpacked);
                    writeFor(unpacked);
                }
            }
        });
    }

    void writeFor(Profile profile) {
        if (profile.size() > rule.sizeMax || profile.version() <= rule.after) {
            return;
        }
        var copy = new Copy(profile.id(), profile.version(), profile.size());
        IdentifierList members = profile.members();
        for (int member = 0; member < members.slots(); member++) {
            if (!members.isHole(member)) {
                LookupKey key = hasher.keyOf(members.array(), members.offset(member));
                copy.writeMutation(key, streamOfKey.apply(key.key()));
            }
        }
    }
}
