package io.idgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.FakeNode.Reply;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ExportTest {
    private static final String START = "{'as_of':3}\n{'profile_id':'p'}\n";

    @AutoClose
    private final FakeNode node = new FakeNode();

    @Test
    void aWholeOneIsCopiedWithoutItsEndMark() throws IOException {
        var copy = new ByteArrayOutputStream();

        try (Export export = exportOf(START + "{'end':true,'profiles':1}\n")) {
            export.transferTo(copy);
        }

        assertThat(copy).hasToString(START.replace('\'', '"'));
    }

    /** As a proxy passes it on that speaks HTTP/1.0 to the node. */
    @ParameterizedTest
    @ValueSource(strings = {"", "{'profile_id':'q", "{'error':'unavailable'}\n", "{'end':true,'profiles':2}\n"})
    void oneThatEndsEarlyThrowsThoughItsConnectionEndsWell(String ending) {
        try (Export copied = exportOf(START + ending);
                Export read = exportOf(START + ending)) {
            assertThatThrownBy(() -> copied.transferTo(OutputStream.nullOutputStream()))
                    .isInstanceOf(IdgraphException.class);
            assertThatThrownBy(() -> read.forEach(profile -> {})).isInstanceOf(IdgraphException.class);
        }
    }

    @Test
    void linesOfAnyLengthAreSplitWhereverTheReadsEnd() throws IOException {
        var random = new Random(1);
        List<String> lines = Stream.generate(() -> "\u00e9".repeat(1 + random.nextInt(1 << random.nextInt(18))))
                .limit(200)
                .toList();
        var split =
                new ByteLines(new ByteArrayInputStream(String.join("\n", lines).getBytes(StandardCharsets.UTF_8)) {
                    @Override
                    public synchronized int read(byte[] bytes, int offset, int length) {
                        return super.read(bytes, offset, Math.min(length, 1 + random.nextInt(100_000)));
                    }
                });

        for (String line : lines) {
            assertThat(new String(split.next(), StandardCharsets.UTF_8)).isEqualTo(line);
        }
        assertThatThrownBy(split::next).isInstanceOf(EOFException.class);
    }

    @Test
    void aPageIsPassedOnEntryByEntry() {
        node.behaviour = call -> Reply.ok(
                "{'other':{'events':[1]},'events':[{'position':3,'id':'\u00e9}\\''},{'a':[{}],'position':4}]}");

        assertThat(node.client().build().tenant("shop").pageOfLines(Request.get("log"), "events"))
                .isEqualTo(new PageOfLines(
                        "{'position':3,'id':'\u00e9}\\''}\n{'a':[{}],'position':4}\n".replace('\'', '"'), 2, "4"));
    }

    @Test
    void aNodeThatFallsSilentEndsIt() throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var answer = new Http("key", null, Http.ANSWER_TIME)
                    .start(
                            URI.create("http://127.0.0.1:" + server.getLocalPort()),
                            Export.REQUEST,
                            Http.streamed(Duration.ofMillis(100)));
            try (Socket paused = server.accept()) {
                paused.getOutputStream()
                        .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n{".getBytes(StandardCharsets.US_ASCII));
                InputStream body = answer.join().body();

                assertThatThrownBy(() -> new Export(body)).isInstanceOf(IdgraphException.class);
            }
        }
    }

    private Export exportOf(String body) {
        node.behaviour = call -> Reply.ok(body);
        return node.client().build().tenant("shop").export();
    }
}
