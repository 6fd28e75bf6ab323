package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.i18n.phonenumbers.NumberParseException;
import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.Leniency;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.PhoneNumberUtil.ValidationResult;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the phones that a link must not use, although they convert to E.164. */
public final class PhoneScreen {
    static final List<String> COUNTED_UP = List.of("1234567890", "0123456789", "123456789");

    private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();
    private static final Pattern FLOATING_POINT = Pattern.compile("\\+?\\d{6,}\\.0{1,2}");
    /** Local numbers are shorter. */
    private static final int MOBILE_DIGITS_MIN = 9;

    private static final BitSet COUNTRY_CODES = new BitSet();
    private static final Map<String, Plan> PLANS = new ConcurrentHashMap<>();

    static {
        NUMBERS.getSupportedCallingCodes().forEach(COUNTRY_CODES::set);
    }

    /** @param trunkPrefix empty if the region has none */
    private record Plan(String trunkPrefix, int usualDigits) {
        static Plan of(String region) {
            PhoneNumber example = NUMBERS.getExampleNumber(region);
            return new Plan(
                    Objects.requireNonNullElse(NUMBERS.getNddPrefixForRegion(region, true), ""),
                    example == null
                            ? 0
                            : NUMBERS.getNationalSignificantNumber(example).length());
        }
    }

    private PhoneScreen() {}

    /** Drops the 0 of a number such as +4401614960123, and leaves any other text as it is. */
    public static String withoutTrunkZero(String phone) {
        byte[] text = phone.getBytes(US_ASCII);
        boolean hasZero = Phones.isE164(text, 0, text.length) && text[nationalStart(text, 0)] == '0';
        return hasZero ? Objects.requireNonNullElse(Phones.byLibrary(phone, null), phone) : phone;
    }

    /**
     * The number in E.164 if it is whole but for a leading 0, or else null. A local number can look like one of another
     * town, so only a mobile's counts, or one as long as any in the region.
     */
    public static @Nullable String withLostZero(String spelling, String region) {
        String digits = PhoneNumberUtil.normalizeDigitsOnly(spelling);
        try {
            PhoneNumber number = NUMBERS.parse("0" + digits, region);
            boolean isWhole = switch (NUMBERS.getNumberType(number)) {
                case MOBILE -> digits.length() >= MOBILE_DIGITS_MIN;
                case FIXED_LINE, FIXED_LINE_OR_MOBILE ->
                    NUMBERS.isPossibleNumberForTypeWithReason(
                                    NUMBERS.parse("0" + digits + "0", region), PhoneNumberType.FIXED_LINE)
                            == ValidationResult.TOO_LONG;
                default -> false;
            };
            boolean isAtHome = number.getCountryCode() == NUMBERS.getCountryCodeForRegion(region);
            return isWhole && isAtHome ? NUMBERS.format(number, PhoneNumberFormat.E164) : null;
        } catch (NumberParseException e) {
            return null;
        }
    }

    /** Takes a number in E.164. */
    static @Nullable Flaw flawOfNumber(byte[] text, int start, int end) {
        int national = nationalStart(text, start);
        int same = national + 1;
        while (same < end && text[same] == text[national]) {
            same++;
        }
        if ((same == end && end - national >= 7) || Fillers.isOverflow(text, national, end)) {
            return Flaw.PLACEHOLDER;
        }
        if (text[national] > '2' || (text[national] != '0' && text[national + 1] != text[national] + 1)) {
            return null;
        }
        String number = new String(text, start, end - start, US_ASCII);
        if (number.equals("+1234567890") || COUNTED_UP.contains(number.substring(national - start))) {
            return Flaw.PLACEHOLDER;
        }
        boolean hasTrunkZero = text[national] == '0'
                && plan(regionOf(number, national - start)).trunkPrefix().equals("0")
                && !withoutTrunkZero(number).equals(number);
        return hasTrunkZero ? Flaw.TRUNK_ZERO : null;
    }

    /** Takes any other spelling, and the number that it was converted to. */
    static @Nullable Flaw flawOfSpelling(byte[] text, int start, int end, byte[] number, @Nullable String region) {
        if ((text[end - 2] == '.' || text[end - 3] == '.')
                && FLOATING_POINT
                        .matcher(new String(text, start, end - start, UTF_8))
                        .matches()) {
            return Flaw.FLOATING_POINT;
        }
        Flaw flaw = flawOfNumber(number, 0, number.length);
        // In North America only a whole number has a possible length.
        if (flaw != null || region == null || number[1] == '1') {
            return flaw;
        }
        String digits = PhoneNumberUtil.normalizeDigitsOnly(new String(text, start, end - start, UTF_8));
        boolean hasNoPrefix = digits.length() == number.length - nationalStart(number, 0);
        return hasNoPrefix && !isWhole(digits, region) ? Flaw.INCOMPLETE_PHONE : null;
    }

    /** Most regions have numbers of many lengths, so a local number alone looks possible, and may be another town's. */
    private static boolean isWhole(String digits, String region) {
        Plan plan = plan(region);
        if (plan.trunkPrefix().isEmpty() && digits.length() >= plan.usualDigits()) {
            return true;
        }
        // This leniency asks for a range in use, and for the trunk prefix unless people there leave it out.
        return NUMBERS.findNumbers(digits, region, Leniency.VALID, 1).iterator().hasNext();
    }

    static int nationalStart(byte[] number, int start) {
        int at = start + 1;
        for (int code = 0; at < start + 4 && !COUNTRY_CODES.get(code); at++) {
            code = code * 10 + number[at] - '0';
        }
        return at;
    }

    static String regionOf(String number, int nationalStart) {
        return NUMBERS.getRegionCodeForCountryCode(Integer.parseInt(number, 1, nationalStart, 10));
    }

    private static Plan plan(String region) {
        return NUMBERS.getSupportedRegions().contains(region)
                ? PLANS.computeIfAbsent(region, Plan::of)
                : new Plan("", 0);
    }
}
