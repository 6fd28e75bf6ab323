package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event to save. Identifiers are {@code type:value}, and times are epoch milliseconds.
 *
 * <p>The {@code id} of anything but a link is what makes a repeat harmless: use a new one for each decision, and the
 * same one whenever that decision is sent again.
 */
public record Event(
        String op,
        @Nullable String id,
        @Nullable Long ts,
        List<String> identifiers,
        @Nullable Boolean confirmed,
        @Nullable String scope,
        @Nullable Boolean suppress,
        @Nullable Boolean ifOnePerson,
        @Nullable Boolean unsure) {
    public Event {
        identifiers = List.copyOf(identifiers);
    }

    public Event(
            String op,
            @Nullable String id,
            @Nullable Long ts,
            List<String> identifiers,
            @Nullable Boolean confirmed,
            @Nullable String scope,
            @Nullable Boolean suppress,
            @Nullable Boolean ifOnePerson) {
        this(op, id, ts, identifiers, confirmed, scope, suppress, ifOnePerson, null);
    }

    public Event(String op, @Nullable String id, @Nullable Long ts, List<String> identifiers) {
        this(op, id, ts, identifiers, null);
    }

    public Event(
            String op, @Nullable String id, @Nullable Long ts, List<String> identifiers, @Nullable Boolean confirmed) {
        this(op, id, ts, identifiers, confirmed, null, null, null);
    }

    /** Says that the identifiers were seen together. Give the event's own time, not the time of sending. */
    public static Event link(long ts, String... identifiers) {
        return new Event("link", null, ts, List.of(identifiers));
    }

    /** Retracts every pair among the identifiers, as of the time the cluster receives it. */
    public static Event unlink(String id, String... identifiers) {
        return new Event("unlink", id, null, List.of(identifiers));
    }

    /** Links the identifiers whatever the type limits and the rule for shared identifiers say. */
    public static Event release(String id, String... identifiers) {
        return new Event("release", id, null, List.of(identifiers));
    }

    /** Tries the held pairs among the identifiers again. */
    public static Event retry(String id, String... identifiers) {
        return new Event("retry", id, null, List.of(identifiers));
    }

    public static Event block(String id, String... identifiers) {
        return new Event("block", id, null, List.of(identifiers));
    }

    public static Event unblock(String id, String... identifiers) {
        return new Event("unblock", id, null, List.of(identifiers));
    }

    /**
     * Removes the identifiers' whole profiles for good. No link that was sent before brings them back. It is refused, as
     * {@code several_people}, if a profile may be more than one person: see {@link #evenIfSeveralPeople}.
     */
    public static Event erase(String id, String... identifiers) {
        return new Event("erase", id, null, List.of(identifiers), null, null, null, true);
    }

    /** Undoes {@link #suppressing} for these identifiers. */
    public static Event unsuppress(String id, String... identifiers) {
        return new Event("unsuppress", id, null, List.of(identifiers));
    }

    /** This erasure, sparing the other members of the profiles. */
    public Event onlyNamed() {
        return new Event(op, id, ts, identifiers, confirmed, "identifier", suppress, ifOnePerson, unsure);
    }

    /** This erasure, keeping its identifiers and the erased logins and emails out of all later links too. */
    public Event suppressing() {
        return new Event(op, id, ts, identifiers, confirmed, scope, true, ifOnePerson, unsure);
    }

    /** This erasure, whatever the profiles hold. */
    public Event evenIfSeveralPeople() {
        return new Event(op, id, ts, identifiers, confirmed, scope, suppress, false, unsure);
    }

    /** This event with another time. */
    public Event at(long millis) {
        return new Event(op, id, millis, identifiers, confirmed, scope, suppress, ifOnePerson, unsure);
    }

    /** This link, vouching that its emails are the person's own, so that a second one is not held as unconfirmed. */
    public Event asConfirmed() {
        return new Event(op, id, ts, identifiers, true, scope, suppress, ifOnePerson, unsure);
    }

    /** This link, whose time may not be that of its pairs, so that it undoes no retraction. */
    public Event asUnsure() {
        return new Event(op, id, ts, identifiers, confirmed, scope, suppress, ifOnePerson, true);
    }
}
