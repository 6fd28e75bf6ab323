package io.idgraph.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.InternalErrors;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
    private final long errorsBefore = InternalErrors.count();

    @Test
    void whatACallbackThrowsIsReportedEvenWhenItsFutureFailedToo() {
        Futures.whenDone(ServiceException.failed(Failure.UNAVAILABLE, "expected"), (_, _) -> {
            throw new IllegalStateException("planted in a callback");
        });

        assertThat(InternalErrors.count()).isEqualTo(errorsBefore + 1);
    }

    @Test
    void onlyAnUnexpectedFailureOfDetachedWorkIsReported() {
        Futures.detach(ServiceException.failed(Failure.UNAVAILABLE, "expected").thenRun(() -> {}));
        assertThat(InternalErrors.count()).isEqualTo(errorsBefore);

        Futures.detach(CompletableFuture.failedFuture(new IllegalStateException("planted in a chain")));
        assertThat(InternalErrors.count()).isEqualTo(errorsBefore + 1);
    }
}
