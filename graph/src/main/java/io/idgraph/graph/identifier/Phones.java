package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.ValidationResult;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns the ways people write phone numbers into E.164. */
final class Phones {
    private static final int DIGITS_MIN = 7;
    private static final int DIGITS_MAX = 15;
    private static final int PLAIN_CHARS_MAX = 24;

    /**
     * libphonenumber skips words and turns letters into digits. That would make one number of two extensions, or of a
     * spreadsheet's 4.15555E+09, so it is given only digits and punctuation.
     */
    private static final Pattern SPELLING =
            Pattern.compile("(?:tel:)?[+\\uFF0B\\p{Nd}\\p{Pd}\\p{Zs}\\p{Cf}().\\[\\]/]{1,64}");

    private Phones() {}

    static boolean isE164(byte[] text, int start, int end) {
        int digits = end - start - 1;
        if (digits < DIGITS_MIN || digits > DIGITS_MAX || text[start] != '+') {
            return false;
        }
        for (int i = start + 1; i < end; i++) {
            if (!Ascii.isDigit(text[i])) {
                return false;
            }
        }
        return true;
    }

    /** Null if the spelling is no whole number. Without a region, only one with a country code converts. */
    static @Nullable String toE164(String spelling, @Nullable String region) {
        if (lacksCountry(spelling, region)) {
            return null;
        }
        String common = byPlan(spelling, region);
        return common != null ? common : byLibrary(spelling, region);
    }

    /** The library refuses these with an exception, which costs as much as ten events. */
    private static boolean lacksCountry(String spelling, @Nullable String region) {
        return region == null && spelling.indexOf('+') < 0 && spelling.indexOf('\uFF0B') < 0;
    }

    /** Null unless it is an ordinary number, in plain digits and punctuation. */
    static @Nullable String byPlan(String spelling, @Nullable String region) {
        if (spelling.length() > PLAIN_CHARS_MAX) {
            return null;
        }
        boolean hasPlus = spelling.startsWith("+");
        byte[] number = new byte[PLAIN_CHARS_MAX + 1];
        int end = 1;
        for (int i = hasPlus ? 1 : 0; i < spelling.length(); i++) {
            char c = spelling.charAt(i);
            if (Ascii.isDigit(c)) {
                number[end++] = (byte) c;
            } else if (" ()-.".indexOf(c) < 0) {
                return null;
            }
        }
        if (end <= DIGITS_MIN || (hasPlus && number[1] == '0')) {
            return null;
        }
        String text = new String(number, 0, end, ISO_8859_1);
        int national = hasPlus ? PhoneScreen.nationalStart(number, 0) : 1;
        DiallingPlan plan = DiallingPlan.of(hasPlus ? PhoneScreen.regionOf(text, national) : region);
        String digits = text.substring(national);
        return plan == null ? null : hasPlus ? plan.fromNational(digits) : plan.fromDialled(digits);
    }

    static @Nullable String byLibrary(String spelling, @Nullable String region) {
        if (!SPELLING.matcher(spelling).matches()) {
            return null;
        }
        PhoneNumberUtil numbers = PhoneNumberUtil.getInstance();
        try {
            PhoneNumber number = numbers.parse(spelling, region);
            // Only the length is judged: which ranges are in use changes from month to month.
            boolean whole = numbers.isPossibleNumberWithReason(number) == ValidationResult.IS_POSSIBLE;
            return whole && !number.hasExtension() ? numbers.format(number, PhoneNumberFormat.E164) : null;
        } catch (NumberParseException e) {
            return null;
        }
    }
}
