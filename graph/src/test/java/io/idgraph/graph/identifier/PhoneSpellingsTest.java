package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeSet;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * libphonenumber's version is part of the stored format: with other tables, a redelivered event could name a new
 * identifier and get round its retraction. If this fails after an upgrade of the library, undo the upgrade.
 */
class PhoneSpellingsTest {
    @Test
    void everyRegionsNumbersConvertAsTheyDidInEarlierReleases() {
        Random random = new Random(1);
        CRC32 all = new CRC32();
        int converted = 0;
        for (String region : new TreeSet<>(PhoneNumberUtil.getInstance().getSupportedRegions())) {
            for (int i = 0; i < 120; i++) {
                StringBuilder spelling = new StringBuilder(i % 2 == 0 ? "0" : "");
                random.ints(6 + i / 2 % 6, 0, 10).forEach(spelling::append);
                String number = Phones.toE164(spelling.toString(), region);
                all.update((number + "\n").getBytes(US_ASCII));
                converted += number == null ? 0 : 1;
            }
        }
        assertThat(converted + " " + all.getValue()).isEqualTo("11527 3483025035");
    }

    @Test
    void everyRegionsPlanAgreesWithTheLibrary() {
        var random = new Random(1);
        var numbers = PhoneNumberUtil.getInstance();
        int converted = 0;
        for (String region : new TreeSet<>(numbers.getSupportedRegions())) {
            String code = Integer.toString(numbers.getCountryCodeForRegion(region));
            String trunk = Objects.requireNonNullElse(numbers.getNddPrefixForRegion(region, true), "");
            String example = numbers.getNationalSignificantNumber(numbers.getExampleNumber(region));
            List<String> starts =
                    List.of("", "0", "+", trunk, trunk, code, "+" + code, "+" + code + trunk, "00" + code);
            for (int i = 0; i < 1_000; i++) {
                var spelling = new StringBuilder(starts.get(i % starts.size()));
                spelling.append(example, 0, random.nextInt(4));
                random.ints(3 + random.nextInt(9), 0, i % 50 == 0 ? 1 : 10).forEach(spelling::append);
                random.ints(random.nextInt(4), 0, 5)
                        .forEach(mark -> spelling.insert(random.nextInt(spelling.length() + 1), " ()-.".charAt(mark)));
                String number = Phones.byPlan(spelling.toString(), region);
                if (number != null) {
                    converted++;
                    assertThat(number)
                            .as("%s in %s", spelling, region)
                            .isEqualTo(Phones.byLibrary(spelling.toString(), region));
                }
            }
        }
        assertThat(converted).isGreaterThan(30_000);
    }

    @Test
    void withoutARegionTheLibraryConvertsNothingThatLacksAPlus() {
        var random = new Random(1);
        List<String> starts = List.of("", "0", "00", "011", "tel:", "(", "+", " +", "tel:+", "\uFF0B", "(+");
        int converted = 0;
        for (int i = 0; i < 5_000; i++) {
            var spelling = new StringBuilder(starts.get(i % starts.size())).append(i % 2 == 0 ? "44 7" : "1-4");
            random.ints(7 + random.nextInt(4), 0, 10).forEach(spelling::append);
            String number = Phones.toE164(spelling.toString(), null);
            assertThat(number).as("%s", spelling).isEqualTo(Phones.byLibrary(spelling.toString(), null));
            converted += number == null ? 0 : 1;
        }
        assertThat(converted).isGreaterThan(300);
    }

    @ParameterizedTest
    @CsvSource({
        "GB, 07700 900123",
        "DE, 0151 23456789",
        "FR, 06 12 34 56 78",
        "IT, 02 1234 5678",
        "US, (415) 555-2671",
        ", +44 7700 900123"
    })
    void usualSpellingsNeedNoParser(@Nullable String region, String spelling) {
        assertThat(Phones.byPlan(spelling, region)).isNotNull();
    }
}
