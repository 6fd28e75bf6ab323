package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantSourceTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{\"name\": \"Müller\", \"tenant\": \"shop\"}       | shop",
                "{\"é\": {\"café\": \"é\"}, \"tenant\": \"shop\"}   | shop",
                "{\"tag \\ud83d\": 1, \"tenant\": \"shop\"}         | shop",
                "{\"é\": 1, \"ten\\ud061nt\": \"shop\"}             |",
                "{\"é\": 1 \"tenant\": \"shop\"}                    |"
            })
    void findsTheFieldAfterBytesThatAreNotUtf8(String latin1, String tenant) {
        byte[] event = latin1.getBytes(ISO_8859_1);
        var record = new ConsumerRecord<>("events", 0, 0, new byte[0], event);

        assertThat(TenantSource.parse("field").tenantOf(record, event)).isEqualTo(tenant);
    }
}
