package io.idgraph.graph.identifier;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.i18n.phonenumbers.PhoneNumberUtil;
import java.util.Random;
import java.util.TreeSet;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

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
}
