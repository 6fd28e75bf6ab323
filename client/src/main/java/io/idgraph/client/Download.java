package io.idgraph.client;

import java.time.Duration;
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

    void arrived(int count) {
        bytes.addAndGet(count);
        silentAt = Deadline.in(silenceMax);
    }
}
