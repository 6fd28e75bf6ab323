package io.idgraph.graph.identifier;

import java.util.List;
import java.util.Locale;

/** The built-in identifier types, strongest first. {@link #OTHER} stands for all others. The ordinals are stored. */
public enum Kind {
    LOGIN,
    EMAIL,
    PHONE,
    OTHER,
    DEVICE,
    COOKIE;

    /** Stored as {@link #OTHER}, but counts as {@link #EMAIL}. */
    public static final String EMAIL_HASH = "email_sha256";

    /** Stored as {@link #OTHER}, but counts as {@link #PHONE}. */
    public static final String PHONE_HASH = "phone_sha256";

    public static final List<Kind> PERSONAL = List.of(LOGIN, EMAIL, PHONE);

    private static final Kind[] ALL = values();

    private final String type = name().toLowerCase(Locale.ROOT);

    public static Kind of(String type) {
        for (Kind kind : ALL) {
            if (kind.type.equals(type)) {
                return kind;
            }
        }
        return OTHER;
    }

    /** Whether an identifier of this kind owns a profile only for want of any other. */
    public boolean ownsLast() {
        return this == PHONE || this == DEVICE || this == COOKIE;
    }

    public boolean isPerson() {
        return this == LOGIN || this == EMAIL;
    }

    public boolean isContact() {
        return this == EMAIL || this == PHONE;
    }

    public boolean isPersonal() {
        return this == LOGIN || isContact();
    }

    /** The type's name. It means nothing for {@link #OTHER}. */
    public String type() {
        return type;
    }
}
