package io.idgraph.replication.checkpoint;

import io.idgraph.platform.Disk;
import io.idgraph.replication.log.CorruptFileException;
import io.idgraph.replication.log.FileCheck;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.log.NodeStore;
import java.io.IOException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The names of checkpoint files. A group has one checkpoint, and a draft replaces it in one step. */
public final class CheckpointFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
    private static final String PREFIX = "checkpoint-";
    private static final String DRAFT_SUFFIX = ".draft";
    private static final Pattern NAME = Pattern.compile(PREFIX + "-?[0-9]{1,10}");

    private CheckpointFiles() {}

    public static String name(int group) {
        return PREFIX + group;
    }

    public static boolean isCheckpoint(String name) {
        return groupOf(name) != null;
    }

    /** Tells each group of its checkpoint, and deletes the files that nothing needs. */
    public static void recover(Disk disk, NodeStore store, boolean logIsSound) throws IOException {
        for (String name : disk.list()) {
            Integer id = groupOf(name);
            // A fetch can outrun its record, and a delete can fall behind its own. Either way nothing depends on the
            // checkpoint, and keeping it would give the replica a log that it never had, or has given up.
            boolean isStray = id != null && logIsSound && !store.group(id).hasLog();
            if (isDraft(name) || isStray) {
                store.discard(name);
            } else if (id != null) {
                recoverOne(disk, store, store.group(id));
            }
        }
    }

    /** For the checkpoints as they are now. */
    public static Stream<FileCheck> checks(NodeStore store) {
        return store.groups().stream()
                .filter(group -> group.checkpointIndex() > 0)
                .map(CheckpointFiles::check);
    }

    private static FileCheck check(GroupStore group) {
        long index = group.checkpointIndex();
        return FileCheck.ofWhole(name(group.id()), damage -> {
            if (group.checkpointIndex() == index) {
                warnOf(group, damage);
                group.checkpointDamaged();
            }
        });
    }

    private static void warnOf(GroupStore group, CorruptFileException damage) {
        LOG.warn("{} is damaged ({}) and will be replaced", name(group.id()), damage.getMessage());
    }

    private static void recoverOne(Disk disk, NodeStore store, GroupStore group) throws IOException {
        try (CheckpointReader reader = CheckpointReader.open(disk, group.id())) {
            group.checkpointed(reader.position(), reader.size());
        } catch (CorruptFileException e) {
            warnOf(group, e);
            group.checkpointDamaged();
            if (group.isSaved() && !group.hasLog()) {
                store.discard(name(group.id())); // The group has left.
            }
        }
    }

    static String draftName(int group) {
        return name(group) + DRAFT_SUFFIX;
    }

    private static boolean isDraft(String name) {
        return name.startsWith(PREFIX) && name.endsWith(DRAFT_SUFFIX);
    }

    private static @Nullable Integer groupOf(String name) {
        return NAME.matcher(name).matches() ? (int) Long.parseLong(name.substring(PREFIX.length())) : null;
    }
}
