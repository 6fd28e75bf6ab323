package io.idgraph.graph.identifier;

import java.util.Locale;

/** The built-in identifier types, strongest first. {@link #OTHER} stands for every type a tenant makes up. */
public enum Kind {
    LOGIN,
    EMAIL,
    PHONE,
    OTHER,
    DEVICE,
    COOKIE;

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

    static Kind at(int ordinal) {
        return ALL[ordinal];
    }

    /** The type's name. It means nothing for {@link #OTHER}. */
    public String type() {
        return type;
    }
}
