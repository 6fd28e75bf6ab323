package io.idgraph.replication.storage;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The names of checkpoint files. A group has one checkpoint, and a draft replaces it in one step. */
public final class CheckpointFiles {
    private static final String PREFIX = "checkpoint-";
    private static final String DRAFT_SUFFIX = ".draft";
    private static final Pattern NAME = Pattern.compile(PREFIX + "-?[0-9]{1,10}");

    private CheckpointFiles() {}

    public static String name(int group) {
        return PREFIX + group;
    }

    static String draftName(int group) {
        return name(group) + DRAFT_SUFFIX;
    }

    static boolean isDraft(String name) {
        return name.startsWith(PREFIX) && name.endsWith(DRAFT_SUFFIX);
    }

    static @Nullable Integer groupOf(String name) {
        return NAME.matcher(name).matches() ? (int) Long.parseLong(name.substring(PREFIX.length())) : null;
    }
}
