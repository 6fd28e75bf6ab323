package io.idgraph.connectors.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.ZoneId;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UsualTimesTest {
    private static final List<String> TIMES = List.of(
            "1769851800250",
            "2026-03-29T02:30:00",
            "2026-10-25 02:30:00.1",
            "2024-02-29T23:59:59.999999999Z",
            "1969-12-31 23:59:59.25 UTC",
            "2026-01-31T09:30:00-00:30",
            "2026-01-31 09:30:00.123+18");

    @Test
    void whatItReadsIsWhatTheFormatterReads() {
        var random = new Random(1);
        int read = 0;
        for (int i = 0; i < 60_000; i++) {
            ZoneId zone = ZoneId.of(i % 2 == 0 ? "Europe/Berlin" : "+01:00");
            var text = new StringBuilder(TIMES.get(random.nextInt(TIMES.size())));
            for (int edits = random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                String chars = "01234567890123456789 .:+-TZ";
                text.replace(
                        at,
                        at + random.nextInt(2),
                        random.nextInt(5) == 0 ? "" : "" + chars.charAt(random.nextInt(chars.length())));
            }
            OptionalLong usual = UsualTimes.millis(text.toString(), zone);
            if (usual.isPresent()) {
                read++;
                assertThat(usual).as("%s", text).isEqualTo(new Times(null, zone).parse(text.toString()));
            }
        }
        assertThat(read).isGreaterThan(20_000);
    }
}
