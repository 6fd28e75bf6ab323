package io.idgraph.graph.identifier;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberFormat;
import com.google.i18n.phonenumbers.PhoneNumberUtil.PhoneNumberType;
import com.google.i18n.phonenumbers.Phonenumber.PhoneNumber;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhoneReadingTest {
    private static final PhoneNumberUtil NUMBERS = PhoneNumberUtil.getInstance();

    @Test
    void everySpellingOfEveryRegionsNumbersIsReadAsItsRegionReadsIt() {
        List<String> missed = new ArrayList<>();
        for (String region : NUMBERS.getSupportedRegions()) {
            for (PhoneNumberType type : List.of(PhoneNumberType.FIXED_LINE, PhoneNumberType.MOBILE)) {
                PhoneNumber example = NUMBERS.getExampleNumberForType(region, type);
                if (example != null) {
                    String number = NUMBERS.format(example, PhoneNumberFormat.E164);
                    spellingsOf(example).stream()
                            .filter(spelling -> number.equals(Phones.toE164(spelling, region)))
                            .filter(spelling -> !mayBe(spelling, PhoneReading.ofNumber(number)))
                            .forEach(spelling -> missed.add(region + " " + spelling));
                }
            }
        }
        assertThat(missed).isEmpty();
    }

    /** Each ending of the number, after each prefix of up to two digits and some longer ones. */
    private static List<String> spellingsOf(PhoneNumber number) {
        List<String> prefixes = new ArrayList<>(List.of("", "001", "009", "011", "810", "0011", "00414", "1800"));
        for (int i = 0; i < 10; i++) {
            prefixes.addAll(List.of("" + i, "0" + i, i + "0", "1" + i));
        }
        String digits = NUMBERS.format(number, PhoneNumberFormat.E164).substring(1);
        List<String> spellings = new ArrayList<>(List.of(NUMBERS.format(number, PhoneNumberFormat.NATIONAL)));
        for (int start = 0; start < digits.length() - 4; start++) {
            for (String prefix : prefixes) {
                spellings.add(prefix + digits.substring(start));
            }
        }
        return spellings;
    }

    private static boolean mayBe(String spelling, PhoneReading number) {
        var anywhere = new PhoneReading(PhoneReading.ANY_COUNTRY, number.national());
        return PhoneReading.ofSpelling(spelling).anyMatch(List.of(number, anywhere)::contains);
    }
}
