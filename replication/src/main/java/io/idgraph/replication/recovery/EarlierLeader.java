package io.idgraph.replication.recovery;

import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.node.NodeContext;
import java.util.OptionalLong;

/**
 * What a reopening replica has heard from a leader. If the group serves without it, as when another reopening came first,
 * the reopened log would outrank writes that were acknowledged since.
 */
final class EarlierLeader {
    /** A leader that has no majority gives up after one. */
    private static final int SILENCES_TO_SHOW_MAJORITY = 2;

    private final NodeContext context;
    private OptionalLong firstHeardMillis = OptionalLong.empty();
    private long lastHeardMillis;
    private long commitIndex;
    private boolean hasMajority;

    EarlierLeader(NodeContext context) {
        this.context = context;
    }

    void heard(long itsCommitIndex) {
        if (!isSpeaking()) {
            firstHeardMillis = OptionalLong.of(context.now());
        }
        lastHeardMillis = context.now();
        commitIndex = itsCommitIndex;
        hasMajority |= lastHeardMillis - firstHeardMillis.orElseThrow()
                >= SILENCES_TO_SHOW_MAJORITY * context.settings().silenceMillis();
    }

    boolean isSpeaking() {
        return firstHeardMillis.isPresent()
                && context.now() - lastHeardMillis < context.settings().silenceMillis();
    }

    boolean hasServedBefore(EntryId reopening) {
        return hasMajority && commitIndex < reopening.index();
    }

    void forget() {
        firstHeardMillis = OptionalLong.empty();
        hasMajority = false;
    }
}
