package io.idgraph.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest {
    private static final String EVENT = "{\"ts\": 1, \"identifiers\": [\"login:zoë\"]}";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "efbbbf",
                "000000007b",
                "0000000000007b0001",
                "017b7b7b7b7b7b7b7b7b7b7b7b7b7b7b7b",
                "0300007b22112233445566778899aabbccdd"
            })
    void takesOffTheRegistriesHeaders(String header) {
        assertThat(Framing.unwrap(framed(header, EVENT))).asString(UTF_8).isEqualTo(EVENT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{\"schema\":{\"payload\":{}},\"payload\":%s}", " { \"payload\" : %s, \"schema\": null }\n"})
    void takesAnEventOutOfConnectsEnvelope(String envelope) {
        String asText = '"' + EVENT.replace("\"", "\\\"") + '"';

        assertThat(Framing.unwrap(framed("", envelope.formatted(EVENT))))
                .asString(UTF_8)
                .isEqualTo(EVENT);
        assertThat(Framing.unwrap(framed("0000000001", envelope.formatted(asText))))
                .asString(UTF_8)
                .isEqualTo(EVENT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"schema\":1,\"payload\":{},\"tenant\":\"bank\"}",
                "{\"payload\":{}}",
                "{\"schema\":1,\"payload\":{",
                "not json",
                ""
            })
    void leavesOtherTextForTheNodeToJudge(String value) {
        assertThat(Framing.unwrap(value.getBytes(UTF_8))).asString(UTF_8).isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"000000000702", "0305000102030405060708090a0b0c0d0e0f789c", "1f8b0800", "4f626a01", "00"})
    void knowsABinaryValue(String start) {
        assertThat(Framing.unwrap(framed(start, "x"))).isNull();
    }

    @Test
    void andOneInUtf16() {
        assertThat(Framing.unwrap(("\ufeff" + EVENT).getBytes(UTF_16LE))).isNull();
    }

    private static byte[] framed(String header, String json) {
        byte[] head = HexFormat.of().parseHex(header);
        byte[] text = json.getBytes(UTF_8);
        return ByteBuffer.allocate(head.length + text.length)
                .put(head)
                .put(text)
                .array();
    }
}
