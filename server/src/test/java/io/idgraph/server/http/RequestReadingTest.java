package io.idgraph.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds our reading of requests against Netty's decoder. We may refuse more, but must never read otherwise. */
class RequestReadingTest {
    private static final List<String> VALID = List.of(
            "GET /v1/a?x=1%202&y=b+c#z HTTP/1.1\r\nHost: h\r\nAuthorization:  Bearer k \r\n\r\n",
            "\r\nHEAD /readyz HTTP/1.0\r\n\r\n",
            "GET /\u00c3\u00a9 HTTP/1.0\r\nConnection: TE, Keep-Alive\r\n\r\n",
            "POST /b HTTP/1.1\r\ncontent-LENGTH: 5\r\nExpect: 100-Continue\r\nEmpty:\r\n\r\nhello",
            "PUT /c HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n3;n=v\r\nabc\r\nA\r\n0123456789\r\n0\r\nT: 1\r\n\r\n");
    private static final String SPICE = "\r\n\r\n \t:;,0159af-+\0\u007f\u00ff/H";

    private final Random random = new Random(1);

    @Test
    void validRequestsAreReadAlikeHoweverTheyAreCut() {
        for (int round = 0; round < 500; round++) {
            String stream = requests();
            assertThat(ours(stream)).hasSize(3).isEqualTo(nettys(stream, 3));
        }
    }

    @Test
    void whatIsAcceptedOfADamagedStreamIsReadAlike() {
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            var stream = new StringBuilder(requests());
            for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
                int at = random.nextInt(stream.length());
                String spice = random.nextInt(4) == 0 ? "" : "" + SPICE.charAt(random.nextInt(SPICE.length()));
                stream.replace(at, at + random.nextInt(2), spice);
            }
            List<String> read = ours(stream.toString());
            List<String> expected = nettys(stream.toString(), read.size());
            // Netty also checks the trailers and the extensions, which we pass over.
            assertThat(read.subList(0, expected.size())).as("%s", stream).isEqualTo(expected);
            refused += read.size() < 3 ? 1 : 0;
        }
        assertThat(refused).isBetween(5_000, 18_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Content-Length: 1\r\nContent-Length: 1\r\n\r\nx",
                "Content-Length: +1\r\n\r\nx",
                "Content-Length: 1, 1\r\n\r\nx",
                "Content-Length : 1\r\n\r\nx",
                "Content-Length: 18446744073709551617\r\n\r\nx",
                "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
                "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
                "A: b\r\n Content-Length: 1\r\n\r\nx",
                "A: b\nContent-Length: 1\r\n\r\nx",
                "Transfer-Encoding: chunked\r\n\r\n1;\nx\r\n0\r\n\r\n",
                "Transfer-Encoding: chunked\r\n\r\n1\r\nxy\r\n0\r\n\r\n",
                "Transfer-Encoding: chunked\r\n\r\n10000000000000001\r\nx\r\n0\r\n\r\n"
            })
    void anAmbiguousLengthIsRefused(String rest) {
        assertThat(ours("POST / HTTP/1.1\r\n" + rest)).isEmpty();
    }

    @Test
    void aQueryIsDecodedByteForByte() {
        byte[] query = "a=%41+%ff=&&b&c=&%64=1;2".getBytes(ISO_8859_1);
        var parameters = new Parameters(query, 0, query.length);

        assertThat(parameters.text("a")).isEqualTo("A \u00ff=");
        assertThat(parameters.bytes("d")).asString(ISO_8859_1).isEqualTo("1;2");
        assertThat(parameters.text("c")).isNull();
        assertThat(parameters.firstUnknown(List.of("a", "c", "d"))).isEqualTo("b");
    }

    private String requests() {
        var stream = new StringBuilder();
        random.ints(3, 0, VALID.size()).forEach(i -> stream.append(VALID.get(i)));
        return stream.toString();
    }

    /** The whole requests before the first error. */
    private List<String> ours(String stream) {
        List<String> read = new ArrayList<>();
        var heads = new HeadReader();
        var bodies = new BodyReader();
        ByteBuf input = Unpooled.buffer();
        RequestHead head = null;
        var body = new StringBuilder();
        try {
            for (int at = 0, end; at < stream.length(); at = end) {
                end = Math.min(stream.length(), at + 1 + random.nextInt(random.nextBoolean() ? 3 : 200));
                input.discardReadBytes().writeCharSequence(stream.substring(at, end), ISO_8859_1);
                for (int before = -1; before != input.readerIndex(); ) {
                    before = input.readerIndex();
                    if (head == null && (head = heads.read(input)) != null) {
                        bodies.begin(head);
                    }
                    if (head != null) {
                        body.append(input.readCharSequence(bodies.nextBytes(input), ISO_8859_1));
                    }
                    if (head != null && bodies.isDone()) {
                        read.add(describe(head) + body);
                        head = null;
                        body.setLength(0);
                    }
                }
            }
        } catch (HttpError refused) {
            assertThat(refused.status()).isEqualTo(400);
        }
        return read;
    }

    private static List<String> nettys(String stream, int most) {
        var channel = new EmbeddedChannel(new HttpRequestDecoder());
        channel.writeInbound(Unpooled.copiedBuffer(stream, ISO_8859_1));
        List<String> read = new ArrayList<>();
        var request = new StringBuilder();
        for (HttpObject part; read.size() < most && (part = channel.readInbound()) != null; ) {
            if (part.decoderResult().isFailure()) {
                ReferenceCountUtil.release(part);
                break;
            }
            request.append(part instanceof HttpRequest head ? describe(head) : "");
            request.append(
                    part instanceof HttpContent content ? content.content().toString(ISO_8859_1) : "");
            if (part instanceof LastHttpContent) {
                read.add(request.toString());
                request.setLength(0);
            }
            ReferenceCountUtil.release(part);
        }
        channel.finishAndReleaseAll();
        return read;
    }

    private static String describe(RequestHead head) {
        return head.method() + " " + head.path() + " " + head.keepsAlive() + " " + head.expectsContinue() + " "
                + head.authorization() + " ";
    }

    private static String describe(HttpRequest head) {
        return head.method() + " " + new QueryStringDecoder(head.uri()).rawPath() + " " + HttpUtil.isKeepAlive(head)
                + " " + HttpUtil.is100ContinueExpected(head) + " "
                + head.headers().get("authorization") + " ";
    }
}
