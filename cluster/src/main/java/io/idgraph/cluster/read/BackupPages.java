package io.idgraph.cluster.read;

import io.idgraph.cluster.transfer.Fragments;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.state.Home;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The pages that a backup pulls. They are a checkpoint's own bytes, so they carry whatever the rules remember. */
final class BackupPages {
    private static final int HOME_PAGE_BYTES = 1 << 20;

    private BackupPages() {}

    /** Each page is whether it ends a chunk of the home's scan, and a fragment of that chunk. */
    static Scan ofHome(Home home) {
        Scan arrays = home.scan();
        var cutter = new Fragments.Cutter(arrays::next, HOME_PAGE_BYTES);
        return new Scan() {

            @Override
            public byte @Nullable [] next() {
                Fragments.Fragment fragment = cutter.next();
                return fragment == null
                        ? null
                        : new ByteWriter()
                                .bool(fragment.endsArray())
                                .raw(fragment.bytes())
                                .toBytes();
            }

            @Override
            public void close() {
                arrays.close();
            }
        };
    }
}
