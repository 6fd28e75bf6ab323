package io.idgraph.graph.query;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * The commonest read, straight from a whole tenant's tables: {@link ReadPlanner#resolve} without members. Nothing can
 * change meanwhile, so it needs no rounds and no proofs.
 */
public final class WholeResolution {
    private final Home home;
    private final Slice slice;
    private final ProfileIds ids;
    private final ProfileReader reader = new ProfileReader();

    public WholeResolution(Home home, Slice slice) {
        this.home = home;
        this.slice = slice;
        ids = new ProfileIds(slice.keys());
    }

    /** Writes what {@link Resolution#read} reads. */
    public ByteWriter write(List<Identifier> identifiers, ByteWriter out) {
        out.varint(home.position()).varint(identifiers.size());
        long[] keys = new long[Math.min(Slice.TOUCH_KEYS, identifiers.size())];
        for (int first = 0; first < identifiers.size(); first += keys.length) {
            int count = Math.min(keys.length, identifiers.size() - first);
            for (int i = 0; i < count; i++) {
                keys[i] = slice.keys().identifier(identifiers.get(first + i).packed());
            }
            slice.touch(keys, count);
            for (int i = 0; i < count; i++) {
                if (fetchProfileOf(identifiers.get(first + i).packed(), keys[i])) {
                    reader.view(ids).writeTo(out.varint(Resolution.NEW));
                } else {
                    out.varint(Resolution.UNKNOWN);
                }
            }
        }
        return out;
    }

    private boolean fetchProfileOf(byte[] identifier, long key) {
        for (int i = 0, count = slice.candidates(key); i < count; i++) {
            long handle = slice.candidate(i);
            if (reader.fetch(home.giantsOr(slice, handle), handle)
                    && reader.indexOf(identifier, 0, identifier.length) != IdentifierList.ABSENT) {
                return true;
            }
        }
        return false;
    }
}
