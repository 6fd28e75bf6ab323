package io.idgraph.cli.terminal;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Ends a restore or a recovery, which cannot know of erasures that never reached the archive. */
public final class ResendNotice {
    private ResendNotice() {}

    /** The time is null if the tenant lacks none. */
    public static void show(Terminal terminal, String tenant, @Nullable Long fromMillis) {
        if (fromMillis != null) {
            terminal.remark(tenant + ": send again all erasures"
                    + (fromMillis == 0
                            ? ""
                            : " since " + Instant.ofEpochMilli(fromMillis).truncatedTo(ChronoUnit.SECONDS))
                    + ", which it may lack.");
        }
    }
}
