package io.idgraph.replication;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/**
 * A group that cannot go on without risking acknowledged writes.
 *
 * @param best the node with the best log left
 * @param absent the members that it waits for
 * @param forgetful the members whose disks are empty, damaged or old
 * @param isReopening the loss has been accepted, and the group will soon serve
 */
public record Stall(int group, String best, List<String> absent, List<String> forgetful, boolean isReopening) {
    public static Stall read(ByteReader in) {
        return new Stall(
                in.smallVarint(), in.string(), in.list(ByteReader::string), in.list(ByteReader::string), in.bool());
    }

    public void write(ByteWriter out) {
        out.varint(group).string(best).strings(absent).strings(forgetful).bool(isReopening);
    }
}
