package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.EventFormat;
import io.idgraph.simulated.Mutator;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FileFuzzTest {
    private static final String SHEET = """
            Customers
            login,"email",phone,crm_id,plan,ts
            ="007",zoë@example.com,(415) 555-2671,17,pro,2026-01-31T09:30:00+05:30
            "a ""b"", c",#N/A,4.15556E+09,18,free,1767225600000
            d,,+14155552672,19,pro,2026-01-01 00:00:00 UTC
            """;
    private static final List<byte[]> SAMPLES = List.of(
            SHEET.getBytes(UTF_8),
            SHEET.replace(',', ';').replace("\n", "\r\n").getBytes(UTF_8),
            SHEET.getBytes(UTF_16),
            "{\"ts\": 1, \"identifiers\": [\"login:%22a%22\"]}\n\n{\"op\": \"block\"}\n".getBytes(UTF_8));

    @Test
    void aDamagedFileGivesRowsInOrderOrNamesTheLineAtWhichItStops() {
        var random = new SplittableRandom(1);
        var mutator = new Mutator(random);
        int rows = 0;
        int stopped = 0;
        for (int i = 0; i < 3_000 * Mutator.EFFORT; i++) {
            byte[] file = mutator.mutate(SAMPLES.get(random.nextInt(SAMPLES.size())));
            try {
                rows += count(open(file), file.length);
            } catch (BadFileException explained) {
                stopped++;
            } catch (IOException | RuntimeException e) {
                throw new AssertionError(HexFormat.of().formatHex(file), e);
            }
        }
        assertThat(List.of(rows, stopped)).allMatch(count -> count > 100);
    }

    private static Rows open(byte[] file) throws IOException {
        var text = new TextFile(new ByteArrayInputStream(file), UTF_8);
        return text.looksLikeJson()
                ? new JsonLines(text, EventFormat.NATIVE, Targets.SHOP)
                : new CsvRows(text, TableOptions.DEFAULT, Targets.SHOP);
    }

    private static int count(Rows rows, long linesMax) throws IOException {
        int count = 0;
        long line = 0;
        for (Row row = rows.next(); row != null; row = rows.next()) {
            assertThat(row.line()).isBetween(line + 1, linesMax);
            line = row.line();
            count++;
        }
        return count;
    }
}
