package io.idgraph.cluster.state;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What a home tells readers of a position that it has committed and run. */
public record Publication(View view, boolean hasLookupTable, boolean mayRemove) {
    /** The placement is left out if it is that of {@code known}. */
    public static Publication read(ByteReader in, @Nullable Publication known) {
        return new Publication(View.read(in, known == null ? null : known.view()), in.bool(), in.bool());
    }

    /** For the request whose reply will be {@linkplain #read read} with this one. */
    public static long placedEpochOf(@Nullable Publication known) {
        return known == null ? View.NO_PLACEMENT_KNOWN : known.view().placedEpoch();
    }

    public void writeTo(ByteWriter out, long placedEpochKnown) {
        view.writeTo(out, placedEpochKnown);
        out.bool(hasLookupTable).bool(mayRemove);
    }

    public long position() {
        return view.position();
    }
}
