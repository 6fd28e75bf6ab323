package io.idgraph.backup.restore;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** The bodies of the calls about restores, each named after its {@code Method}. */
final class RestoreMessages {
    private RestoreMessages() {}

    /** @param begunMillis by the cluster's clock, when the restore began that wants these names */
    record TakeOverRestores(long begunMillis, List<String> names) {
        static TakeOverRestores read(ByteReader in) {
            return new TakeOverRestores(in.i64(), in.list(ByteReader::string));
        }

        ByteWriter encode() {
            return new ByteWriter().i64(begunMillis).strings(names);
        }
    }

    record AskRestore(String id, int after) {
        static AskRestore read(ByteReader in) {
            return new AskRestore(in.string(), in.smallVarint());
        }

        ByteWriter encode() {
            return new ByteWriter().string(id).varint(after);
        }
    }

    record KeepStandIns(List<Long> lineages) {
        static KeepStandIns read(ByteReader in) {
            return new KeepStandIns(in.list(ByteReader::i64));
        }

        ByteWriter encode() {
            return new ByteWriter().list(lineages, (id, out) -> out.i64(id));
        }
    }
}
