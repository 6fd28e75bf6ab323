package io.idgraph.client;

import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicLong;

/** The time that one large answer earns by arriving. Asked for again, it would be no quicker on a slow link. */
final class Download {
    private final Duration silenceMax;
    private final Deadline latest;
    private final AtomicLong bytes = new AtomicLong();
    private volatile Deadline silentAt = Deadline.in(Duration.ZERO);

    Download(Duration silenceMax, Deadline latest) {
        this.silenceMax = silenceMax;
        this.latest = latest;
    }

    static Download earningNoTime() {
        return new Download(Duration.ZERO, Deadline.in(Duration.ZERO));
    }

    Deadline extend(Deadline end) {
        return end.plus(Http.slowestTransferOf(bytes.get()))
                .orSooner(silentAt)
                .orSooner(latest)
                .orLater(end);
    }

    <T> BodyHandler<T> watching(BodyHandler<T> handler) {
        return head -> {
            long length = head.headers().firstValueAsLong("Content-Length").orElse(Long.MAX_VALUE);
            return Http.slowestTransferOf(length).isZero() ? handler.apply(head) : new Counted<>(handler.apply(head));
        };
    }

    private final class Counted<T> implements BodySubscriber<T> {
        private final BodySubscriber<T> body;

        Counted(BodySubscriber<T> body) {
            this.body = body;
        }

        @Override
        public void onNext(List<ByteBuffer> buffers) {
            buffers.forEach(buffer -> bytes.addAndGet(buffer.remaining()));
            silentAt = Deadline.in(silenceMax);
            body.onNext(buffers);
        }

        @Override
        public CompletionStage<T> getBody() {
            return body.getBody();
        }

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            body.onSubscribe(subscription);
        }

        @Override
        public void onError(Throwable failure) {
            body.onError(failure);
        }

        @Override
        public void onComplete() {
            body.onComplete();
        }
    }
}
