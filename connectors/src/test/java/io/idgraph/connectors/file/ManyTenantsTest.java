package io.idgraph.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.client.IdgraphException;
import io.idgraph.client.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManyTenantsTest {
    private static final Result SAVED = new Result(Result.Status.SAVED, 0, null, null, List.of(), List.of(), false);

    private static final class Outcome implements Importer.Listener {
        final List<String> givenUp = new ArrayList<>();
        int finished;

        @Override
        public void finished(String part, long line, Result result) {
            finished++;
        }

        @Override
        public void gaveUp(String tenant, long rows, IdgraphException cause) {
            givenUp.add(tenant + " " + rows);
        }
    }

    @TempDir
    Path folder;

    private final Outcome outcome = new Outcome();

    @Test
    void aStalledTenantIsPassedAndThenGetsEachRowOnceInOrder() throws IOException {
        var afterTheOther = new CompletableFuture<Result>();
        List<Long> lines = new ArrayList<>();
        Importer.Sender sender = row -> {
            if (row.tenant().equals("slow")) {
                lines.add(row.line());
            } else {
                afterTheOther.complete(SAVED);
            }
            return afterTheOther;
        };

        try (PartRows rows = rows("slow,7,a@x.org\n".repeat(31_000) + "fast,7,b@x.org\nslow,8,c@x.org\n")) {
            new Importer(sender, () -> {}, outcome).run(List.of(rows));
        }

        assertThat(lines)
                .isEqualTo(LongStream.rangeClosed(2, 31_003)
                        .filter(line -> line != 31_002)
                        .boxed()
                        .toList());
        assertThat(outcome.finished).isEqualTo(31_002);
        assertThat(outcome.givenUp).isEmpty();
    }

    @Test
    void checksEachTenantApartHoweverLittleMemoryThereIs() throws IOException {
        try (PartRows rows = rows("a,7,a@x.org\nb,7,b@x.org\nc,7,c@x.org\nd,7,d@x.org\nd,7,e@x.org\nd,7,f@x.org\n")) {
            Header header = Objects.requireNonNull(rows.header());
            for (int rowsKept : List.of(1, 4, 100)) {
                assertThat(TenantChecks.run(_ -> List.of(new StaffLogins(header)), rows, rowsKept))
                        .singleElement()
                        .asString()
                        .startsWith("d: ");
            }
        }
    }

    @Test
    void partsComeInTheOrderOfTheirNumbers() throws IOException {
        for (String name : List.of("p10", "p9", "p09")) {
            Files.createFile(folder.resolve(name));
        }

        assertThat(Part.allOf(folder.toString())).map(Part::name).containsExactly("p09", "p9", "p10");
    }

    private PartRows rows(String content) throws IOException {
        Files.writeString(folder.resolve("part"), "tenant,login,email\n" + content);
        var routing = new Routing("tenant", name -> new Target(name, Targets.SHOP.spelling()), Map.of(), Set.of());
        var rows = new PartRows(
                (source, _) -> new CsvRows(new TextFile(source.open(), UTF_8), TableOptions.DEFAULT, routing));
        rows.include(folder.toString());
        return rows;
    }
}
