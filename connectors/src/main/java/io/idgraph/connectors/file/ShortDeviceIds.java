package io.idgraph.connectors.file;

import static io.idgraph.connectors.file.SharedValues.PEOPLE_PER_MODEL_MIN;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a device that has had several cookies from a model that several visitors have. IDs are many and of one length,
 * and few of them have a crowd of cookies. Models are few, or the popular ones take a large part of the rows.
 */
final class ShortDeviceIds {
    private static final Pattern WORD_WITH_A_DIGIT = Pattern.compile("(?=.*\\d)\\S+");

    /** Some models' names are hex digits too, but fewer. */
    private static final Pattern HEX_ID = Pattern.compile("\\p{XDigit}{12,}");

    private static final int IDS_MIN = 100;
    private static final int COOKIES_PER_COOKIE_IN_A_CROWD_MIN = 10;

    private static final class OfOneLength {
        int values;
        long cookies;
        long cookiesInCrowds;

        @Nullable
        String objection;

        boolean areIds() {
            return values >= IDS_MIN && cookies >= COOKIES_PER_COOKIE_IN_A_CROWD_MIN * cookiesInCrowds;
        }
    }

    private final Map<Integer, OfOneLength> byLength = new LinkedHashMap<>();

    static boolean mayBeOne(String value) {
        return WORD_WITH_A_DIGIT.matcher(value).matches();
    }

    /** Takes each new cookie of a value, with the number that it now has. */
    void note(String value, int cookies, Supplier<String> objection) {
        if (HEX_ID.matcher(value).matches()) {
            return;
        }
        OfOneLength alike = byLength.computeIfAbsent(value.length(), _ -> new OfOneLength());
        alike.cookies++;
        if (cookies == 1) {
            alike.values++;
        } else if (cookies > PEOPLE_PER_MODEL_MIN) {
            alike.cookiesInCrowds++;
        } else if (cookies == PEOPLE_PER_MODEL_MIN) {
            alike.cookiesInCrowds += cookies;
            if (alike.objection == null) {
                alike.objection = objection.get();
            }
        }
    }

    Optional<String> objection() {
        return byLength.values().stream()
                .filter(alike -> !alike.areIds())
                .flatMap(alike -> Optional.ofNullable(alike.objection).stream())
                .findFirst();
    }
}
