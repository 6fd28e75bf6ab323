package io.idgraph.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Disk;
import io.idgraph.platform.Platform;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.replication.model.Entry;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Run;
import io.idgraph.replication.model.Trust;
import io.idgraph.simulated.Mutator;
import io.idgraph.simulated.World;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Damages records before their frame is sealed. Damage on the disk fails the checksum, and so reaches no decoder. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogRecordFuzzTest {
    private static final int RUNS = 3000 * Mutator.EFFORT;
    private static final List<String> NODES = List.of("a", "b", "c");

    @Test
    void recoveryReadsARecordOrTakesTheDiskForLost() throws IOException {
        byte[] sound = everyKindOfRecord();
        assertThat(recover(sound)).isNotEqualTo(Trust.LOST);

        var mutator = new Mutator(new SplittableRandom(1));
        int doubted = 0;
        for (int run = 0; run < RUNS; run++) {
            doubted += recover(mutator.mutate(sound)) == Trust.LOST ? 1 : 0;
        }

        assertThat(doubted).isBetween(RUNS / 10, RUNS * 9 / 10);
    }

    private static byte[] everyKindOfRecord() {
        var out = new ByteWriter();
        new DiskRecord(1).write(out);
        new Runs().writeOwn(out);
        new Runs().recordPeer("b", new Run.Point(7, 2), out);
        out.constant(RecordKind.OLD_DISK)
                .i64(1)
                .zigzag(2)
                .bool(true)
                .varint(0)
                .zigzag(5)
                .varint(0)
                .varint(0);
        out.constant(RecordKind.OLD_WITNESSES).strings(NODES).bool(true);
        var members = new Membership(NODES, List.of("d"));
        Platform platform = new World(1).addMachine("a").start();
        GroupStore group = new NodeStore(platform, ReplicationSettings.tiny()).group(1);
        group.found(members, Trust.PROVEN);
        group.write(out);
        new EntryId(1, 4).write(out.constant(RecordKind.CLEAR).i32(1));
        for (int index = 5; index < 7; index++) {
            Entry.of(1, members).write(out.constant(RecordKind.ENTRY).i32(1).varint(index));
        }
        return out.toBytes();
    }

    private static Trust recover(byte[] records) throws IOException {
        var world = new World(1);
        Platform platform = world.addMachine("a").start();
        Disk disk = platform.disk();
        LogSegment segment = LogSegment.draft(disk, 0, 1, LogSegment.NO_NUMBER, 0);
        world.await(
                segment.publish(new DirectoryChanges(disk), FrameFile.newFrame().raw(records)), 1000);

        var store = new NodeStore(platform, ReplicationSettings.tiny());
        var recovery = new LogRecovery(disk, new SyncNote(disk, "a"), new DiskRecord(1), store::group);
        recovery.open();
        while (recovery.step()) {}
        store.groups().forEach(GroupStore::recovered);
        return recovery.trust();
    }
}
