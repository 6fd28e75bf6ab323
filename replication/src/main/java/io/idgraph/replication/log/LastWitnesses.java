package io.idgraph.replication.log;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * The nodes that were the last to be in touch with this disk. If it is a snapshot, it is they who went on working with
 * the original; a node that had left by then knows no more than the snapshot does.
 *
 * @param awaited the machine has rebooted, and none of them has checked the disk since
 */
public record LastWitnesses(List<String> nodes, boolean awaited) {
    static final LastWitnesses NONE = new LastWitnesses(List.of(), false);

    LastWitnesses afterReboot() {
        return new LastWitnesses(nodes, !nodes.isEmpty());
    }

    void write(ByteWriter out) {
        out.constant(RecordKind.WITNESSES).strings(nodes).bool(awaited);
    }

    static LastWitnesses read(ByteReader in) {
        return new LastWitnesses(in.list(ByteReader::string), in.bool());
    }
}
