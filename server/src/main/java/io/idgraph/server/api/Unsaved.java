package io.idgraph.server.api;

import io.idgraph.server.intake.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Why a tenant's valid events in a request for many have no outcomes. */
enum Unsaved {
    OVERLOADED(null),
    UNAVAILABLE(null),
    UNKNOWN_TENANT(RefusalReason.UNKNOWN_TENANT),
    TOO_LARGE(RefusalReason.REQUEST_TOO_LARGE);

    private static final Unsaved[] ALL = values();

    private final @Nullable RefusalReason refusal;

    Unsaved(@Nullable RefusalReason refusal) {
        this.refusal = refusal;
    }

    /** Nothing was thrown if time ran out. */
    static Unsaved after(@Nullable Throwable thrown) {
        return switch (thrown == null ? 503 : Api.errorOf(thrown).status()) {
            case 404 -> UNKNOWN_TENANT;
            case 413 -> TOO_LARGE;
            case 429 -> OVERLOADED;
            default -> UNAVAILABLE;
        };
    }

    static Unsaved at(int place) {
        return ALL[~place];
    }

    /** A negative number, to stand for an event's place among the outcomes. */
    int place() {
        return ~ordinal();
    }

    /** Null if the events must be sent again. */
    @Nullable
    RefusalReason refusal() {
        return refusal;
    }
}
