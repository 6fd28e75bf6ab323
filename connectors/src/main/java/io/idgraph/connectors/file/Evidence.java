package io.idgraph.connectors.file;

import java.util.regex.Pattern;

/** How well a type tells people apart, best first. */
enum Evidence {
    LOGIN(2, 3),
    EMAIL(2, 6),
    PHONE(2, 6),
    CUSTOM_ID(2, 100),
    WEAK(20, 100);

    private static final Pattern NAMED_LIKE_AN_ID = Pattern.compile(".*(id|number|key|hash|token|_no|_ref|_card)");

    private final int againstAnyColumn;
    private final int againstAnId;

    Evidence(int againstAnyColumn, int againstAnId) {
        this.againstAnyColumn = againstAnyColumn;
        this.againstAnId = againstAnId;
    }

    static Evidence of(String type) {
        return switch (type) {
            case "login" -> LOGIN;
            case "email", "email_sha256" -> EMAIL;
            case "phone", "phone_sha256" -> PHONE;
            default -> NAMED_LIKE_AN_ID.matcher(type).matches() ? CUSTOM_ID : WEAK;
        };
    }

    /** How many different identifiers of this kind must share a value of the column to prove that it is no one's. */
    int neededAgainst(Evidence column) {
        return column == CUSTOM_ID ? againstAnId : againstAnyColumn;
    }
}
