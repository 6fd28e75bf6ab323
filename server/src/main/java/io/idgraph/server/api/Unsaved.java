package io.idgraph.server.api;

import io.idgraph.server.http.HttpError;
import io.idgraph.server.intake.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Why a tenant's valid events in a request for many have no outcomes. */
enum Unsaved {
    OVERLOADED(null),
    OVER_QUOTA(null),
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
        if (thrown == null) {
            return UNAVAILABLE;
        }
        HttpError error = Api.errorOf(thrown);
        return switch (error.status()) {
            case 404 -> UNKNOWN_TENANT;
            case 413 -> TOO_LARGE;
            case 429 -> error.code().equals(HttpError.OVER_QUOTA) ? OVER_QUOTA : OVERLOADED;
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
