package io.idgraph.graph.identifier;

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
        String common = "US".equals(region) || "CA".equals(region) ? northAmerican(spelling) : null;
        return common != null ? common : byLibrary(spelling, region);
    }

    /** Ten digits among plain punctuation, which libphonenumber converts alike but at many times an event's cost. */
    private static @Nullable String northAmerican(String spelling) {
        StringBuilder number = new StringBuilder("+1");
        for (int i = 0; i < spelling.length(); i++) {
            char c = spelling.charAt(i);
            if (Ascii.isDigit(c)) {
                number.append(c);
            } else if (" ()-.".indexOf(c) < 0) {
                return null;
            }
        }
        return spelling.length() <= 20 && number.length() == 12 && number.charAt(2) >= '2' ? number.toString() : null;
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
