package io.idgraph.graph.identifier;

import java.util.Locale;

/** Why a piece of text does not count as an identifier. */
public enum Flaw {
    INVALID_TYPE(
            "an identifier is type:value, and a type is a letter and up to 31 more letters, digits or underscores"),
    EMPTY("the value is empty"),
    TOO_LONG("the value is longer than 512 bytes"),
    INVALID_UNICODE("the text is not valid Unicode"),
    INVALID_EMAIL("an email is one bare address: a name, an @ and a domain with a dot"),
    INVALID_PHONE("a phone needs a + and a country code, or the tenant needs a phone_region in which it is a number"),
    TRUNK_ZERO("the phone has a trunk 0 after its country code"),
    PLACEHOLDER("the value is a placeholder that names nobody"),
    INCOMPLETE_PHONE("the phone lacks the area code or trunk prefix that its region needs"),
    QUOTED("the value is in quotes, or in a wrapper such as ObjectId(...)"),
    INVISIBLE_CHARACTER("the value has an invisible character, such as a byte-order mark"),
    FLOATING_POINT("the value is an ID that has been through a floating-point number, as in 48211.0"),
    NOT_A_STRING("an identifier is a JSON string"),
    NOT_READ(
            "the field is not read, since it may describe somebody other than the sender or has another name than the usual one"),
    INVALID_HASH("a SHA-256 is 64 hex digits with no prefix, or base64"),
    EXPIRED("the event is older than the horizon of this type"),
    ERASED("the identifier is suppressed, or the event is older than its erasure");

    private final String code = name().toLowerCase(Locale.ROOT);
    private final String explanation;

    Flaw(String explanation) {
        this.explanation = explanation;
    }

    /** The reason as the API spells it. */
    public String code() {
        return code;
    }

    public String explanation() {
        return explanation;
    }
}
