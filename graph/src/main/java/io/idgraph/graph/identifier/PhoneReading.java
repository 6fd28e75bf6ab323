package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A number that a phone may stand for, to those who do not know the tenant's region. No identifier is ever made of one.
 *
 * @param national the digits after the country code
 */
public record PhoneReading(int country, String national) {
    public static final int ANY_COUNTRY = 0;

    private static final int NATIONAL_DIGITS_MIN = 4;
    private static final int NATIONAL_DIGITS_MAX = 14;

    /** Between them they have the usual prefixes for a call abroad, and the trunk prefixes that are not just 0. */
    private static final List<String> DIALLING_HABITS = List.of("US", "GB", "AU", "JP", "RU", "BY", "HU", "AR", "BR");

    /** Takes a number in E.164. */
    public static PhoneReading ofNumber(String number) {
        int start = PhoneScreen.nationalStart(number.getBytes(US_ASCII), 0);
        return new PhoneReading(Integer.parseInt(number, 1, start, 10), number.substring(start));
    }

    /** Takes a phone that has no {@code +}. */
    public static Stream<PhoneReading> ofSpelling(String spelling) {
        String digits = PhoneNumberUtil.normalizeDigitsOnly(spelling);
        List<String> nationals = List.of(digits, digits.replaceFirst("^0", ""));
        Stream<String> usual = Stream.concat(
                        // Spreadsheets drop the plus.
                        Stream.ofNullable(Phones.toE164("+" + digits, null)),
                        DIALLING_HABITS.stream().map(region -> Phones.toE164(spelling, region)))
                .filter(Objects::nonNull);
        // By length alone, Colombia's carrier codes would make one number of France's 03 12 34 56 78 and 07 12 34 56
        // 78.
        Stream<String> rare = DiallingPrefixes.regionsThatChange(digits)
                .filter(region -> !DIALLING_HABITS.contains(region))
                .map(region -> Phones.toE164(spelling, region))
                .filter(Objects::nonNull)
                .distinct()
                .filter(Phones::isInUse);
        Stream<PhoneReading> dialled = Stream.concat(usual, rare)
                .map(PhoneReading::ofNumber)
                .filter(reading -> !nationals.contains(reading.national));
        return Stream.concat(nationals.stream().map(national -> new PhoneReading(ANY_COUNTRY, national)), dialled)
                .filter(reading -> reading.national.length() >= NATIONAL_DIGITS_MIN)
                .filter(reading -> reading.national.length() <= NATIONAL_DIGITS_MAX)
                .distinct();
    }

    /** The texts that senders hash for such a number. */
    public Stream<String> hashedSpellings() {
        Set<Integer> countries =
                country == ANY_COUNTRY ? PhoneNumberUtil.getInstance().getSupportedCallingCodes() : Set.of(country);
        return Stream.concat(
                Stream.of(national, "0" + national),
                countries.stream().flatMap(code -> Stream.of("+" + code + national, code + national)));
    }
}
