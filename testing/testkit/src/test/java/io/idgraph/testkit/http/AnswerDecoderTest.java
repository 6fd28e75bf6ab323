package io.idgraph.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerDecoderTest {
    private static final String ANSWERS = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\na\r\n\r\nb"
            + "HTTP/1.1 204 No Content\r\n\r\n"
            + "HTTP/1.1 404 Not Found\r\ntransfer-encoding: chunked\r\n\r\n2\r\nab\r\na\r\n0123456789\r\n0\r\n\r\n"
            + "HTTP/1.1 503 Unavailable\r\nconnection: close\r\ncontent-length:1\r\n\r\nx";

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 50, 1_000})
    void answersAreTheSameHoweverTheirBytesArrive(int bytesAtOnce) {
        var channel = new EmbeddedChannel(new AnswerDecoder());
        byte[] bytes = ANSWERS.getBytes(UTF_8);

        for (int at = 0; at < bytes.length; at += bytesAtOnce) {
            channel.writeInbound(Unpooled.copiedBuffer(bytes, at, Math.min(bytesAtOnce, bytes.length - at)));
        }

        assertThat(channel.inboundMessages())
                .map(AnswerDecoder.Answer.class::cast)
                .map(answer -> answer.response() + (answer.isLast() ? ", the last" : ""))
                .containsExactly("200 a\r\n\r\nb", "204 ", "404 ab0123456789", "503 x, the last");
    }
}
