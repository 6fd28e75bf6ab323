package io.idgraph.server.intake;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.control.api.TenantEntry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenantTableTest {
    private final TenantTable table = new TenantTable(new TenantTable.Source() {
        @Override
        public long version() {
            return 0;
        }

        @Override
        public TenantTable.Known known(String name) {
            return new TenantTable.Known(new TenantEntry(1, name, 1, 1, 2, List.of(2)), "", Upgrades.NONE);
        }
    });

    @Test
    void namesThatDifferInOneLetterAreNeverConfused() {
        List<String> names = new ArrayList<>();
        for (int length = 1; length <= 40; length++) {
            for (int at = 0; at < length; at++) {
                names.add("a".repeat(at) + "b" + "a".repeat(length - at - 1));
            }
        }
        for (String name : names) {
            assertThat(find(name, "")).as(name).isEqualTo(TenantTable.ABSENT);
            table.load(name);
        }
        for (int row = 0; row < names.size(); row++) {
            assertThat(find(names.get(row), "")).isEqualTo(row);
            assertThat(find(names.get(row), "\",\"ids\":[")).isEqualTo(row);
        }
    }

    private int find(String name, String following) {
        return table.find(('"' + name + following).getBytes(US_ASCII), 1, name.length());
    }
}
