package io.idgraph.server.intake;

import java.util.Locale;

/** Why an event was not saved, or, if it {@linkplain #isLogged is logged}, why a pair of it did not count. */
public enum RefusalReason {
    MALFORMED_JSON("the line is not JSON"),
    NOT_AN_OBJECT("an event is a JSON object"),
    BATCH_AS_EVENT("this is a whole batch; send each element of its \"batch\" as an event, or post it to /v1/batch"),
    UNKNOWN_TENANT("the event's tenant is missing, does not exist, or is not this key's"),
    UNKNOWN_OP("op is one of link, unlink, release, retry, block, unblock, erase, unsuppress and hold"),
    FORBIDDEN_OP("a write key may only send links"),
    MISSING_ID("every op but link needs an id"),
    INVALID_ID("an id is valid Unicode text of at most 512 bytes"),
    MISSING_TS("a link needs a ts"),
    INVALID_TS("a time is epoch milliseconds, or RFC 3339 with a zone, such as 2026-01-01T00:00:00Z"),
    FUTURE_TS("the time is more than 24 hours ahead"),
    TS_IN_SECONDS(
            "the time looks like epoch seconds; as milliseconds it is in 1970, and any older link would undo this"),
    STALE_WITHOUT_TS(
            "a pair stays retracted, since the event has no time of its own in milliseconds, from a sound clock, to outrank the unlink"),
    NO_IDENTIFIERS("identifiers must be an array with at least one valid identifier"),
    INVALID_IDENTIFIER("only a link may have an invalid identifier"),
    TOO_FEW_IDENTIFIERS("this op needs two different identifiers"),
    TOO_MANY_IDENTIFIERS("an event has at most 16 identifiers"),
    MALFORMED_REQUEST("an SDK's whole request could not be read"),
    REQUEST_TOO_LARGE("an SDK's whole request, or one tenant's part of a request, was too large"),
    OTHER_TENANT("the event's \"tenant\" names another tenant than the one that it was sent to"),
    IN_ENVELOPE(
            "the event seems to lie in an envelope's \"payload\", \"after\", \"data\", \"message\" or the like, as Kafka Connect, Debezium and CloudEvents put it; send it alone"),
    INVALID_OPTION(
            "an erasure's scope is profile or identifier, suppress and if_one_person are true or false, and if_profile and if_version come together, with a profile's ID and version"),
    UNKNOWN_FIELD(
            "an erase takes only op, id, ts, tenant, identifiers, scope, suppress, if_one_person, if_profile and if_version, and an unsuppress the first five; check the spelling"),
    SEVERAL_PEOPLE(
            "nothing was erased, since this erasure has met a profile with more logins, emails or members than one person would; split it and use a new id, erase with the scope identifier, or confirm with if_one_person set to false"),
    PROFILE_CHANGED(
            "nothing was erased, since the identifiers are not all in the profile if_profile at if_version; look at their profile again"),
    ALIASES_ALONE("an alias needs another valid identifier in its link, whose profile it names");

    private final String code = name().toLowerCase(Locale.ROOT);
    private final String explanation;

    RefusalReason(String explanation) {
        this.explanation = explanation;
    }

    /** The reason as the API spells it. */
    public String code() {
        return code;
    }

    /** Whether the event has a place in the log all the same, where its other pairs count. */
    public boolean isLogged() {
        return this == STALE_WITHOUT_TS;
    }

    public String explanation() {
        return explanation;
    }
}
