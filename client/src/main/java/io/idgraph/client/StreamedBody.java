package io.idgraph.client;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;

/** An answer that is read as it comes. The JDK's own stream would wait for ever for a node that has fallen silent. */
final class StreamedBody extends FilterInputStream {
    private final BodySubscriber<InputStream> source;
    private final Duration silenceMax;

    private StreamedBody(InputStream body, BodySubscriber<InputStream> source, Duration silenceMax) {
        super(body);
        this.source = source;
        this.silenceMax = silenceMax;
    }

    static BodyHandler<InputStream> silentAtMost(Duration silenceMax) {
        return head -> {
            BodySubscriber<InputStream> source = BodySubscribers.ofInputStream();
            return BodySubscribers.mapping(source, body -> new StreamedBody(body, source, silenceMax));
        };
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        Future<?> limit = Timers.at(Deadline.in(silenceMax), this::giveUp);
        try {
            return in.read(bytes, offset, length);
        } finally {
            limit.cancel(false);
        }
    }

    /** Closing frees the connection, but on Java 17 only an error wakes the reader. */
    private void giveUp() {
        Http.discard(in);
        source.onError(new HttpTimeoutException("the node fell silent"));
    }
}
