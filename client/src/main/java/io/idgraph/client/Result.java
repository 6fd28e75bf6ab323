package io.idgraph.client;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What became of one event.
 *
 * @param position its place in the tenant's log; 0 if it was refused
 * @param reason the code of the cause, if it was refused
 * @param message that cause in words
 * @param ignored the identifiers that were left out of a link
 * @param stillConnected for an unlink, whether other links keep its ends in one profile
 * @param removed for an erasure, how many identifiers went, and for an unsuppress, how many suppressions. A duplicate does not say
 * @param heldPartners for an erasure, the first 1,000 of those that only held pairs tied to them. They stay
 * @param profileId with {@code version} and {@code profileOf}, see {@link Tenant#sendWithProfiles}
 * @param archived for an erasure, whether the archive is known to have it, so that no restore undoes it. Null if there is no archive
 */
public record Result(
        Status status,
        long position,
        @Nullable String reason,
        @Nullable String message,
        List<HeldPair> held,
        List<Ignored> ignored,
        boolean stillConnected,
        long removed,
        List<String> heldPartners,
        @Nullable String profileId,
        long version,
        @Nullable String profileOf,
        @Nullable Boolean archived) {
    public Result(
            Status status,
            long position,
            @Nullable String reason,
            @Nullable String message,
            List<HeldPair> held,
            List<Ignored> ignored,
            boolean stillConnected,
            long removed,
            List<String> heldPartners,
            @Nullable String profileId,
            long version,
            @Nullable String profileOf) {
        this(
                status,
                position,
                reason,
                message,
                held,
                ignored,
                stillConnected,
                removed,
                heldPartners,
                profileId,
                version,
                profileOf,
                null);
    }

    public Result(
            Status status,
            long position,
            @Nullable String reason,
            @Nullable String message,
            List<HeldPair> held,
            List<Ignored> ignored,
            boolean stillConnected) {
        this(status, position, reason, message, held, ignored, stillConnected, 0, List.of(), null, 0, null);
    }

    /** All but {@link #REFUSED} mean that the event is saved. A write key sees {@link #SAVED} for all but a hold and {@link #EXPIRED}. */
    public enum Status {
        APPLIED,
        HELD,
        STALE,
        DUPLICATE,
        /** It was older than the horizons of all its identifiers, which are under {@code ignored}. */
        EXPIRED,
        /** It counted for nothing, since it names somebody who has been erased. */
        ERASED,
        SAVED,
        REFUSED,
        /** One that a newer cluster gave. {@link #isSaved} still tells whether the event was saved. */
        @JsonEnumDefaultValue
        UNKNOWN;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public record HeldPair(List<String> pair, String reason) {}

    public record Ignored(@Nullable String identifier, String reason) {}

    public static Result refused(String reason, @Nullable String message) {
        return new Result(Status.REFUSED, 0, reason, message, List.of(), List.of(), false);
    }

    static Result toResend(String reason, @Nullable String message) {
        return new Result(Status.UNKNOWN, 0, reason, message, List.of(), List.of(), false);
    }

    Result withProfileOf(Result other) {
        return new Result(
                status,
                position,
                reason,
                message,
                held,
                ignored,
                stillConnected,
                removed,
                heldPartners,
                other.profileId,
                other.version,
                other.profileOf,
                archived);
    }

    /** The newest position that it shows. A stamp can be from after its link, if it came with a later delivery or lookup. */
    long asOf() {
        return Math.max(position, version);
    }

    public boolean isSaved() {
        return status != Status.REFUSED && !mustBeResent();
    }

    /** The status {@code retry} is never shown to a caller, so it has no constant. It is the one with no position. */
    boolean mustBeResent() {
        return status == Status.UNKNOWN && position == 0;
    }
}
