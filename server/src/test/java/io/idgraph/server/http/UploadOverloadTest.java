package io.idgraph.server.http;

import static io.idgraph.server.http.Application.KEYLESS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Far more senders than there is room for, on a clock that the test moves. They take room as {@link RequestBody} does. */
class UploadOverloadTest {
    private static final int SENDERS = 200;
    private static final int STEPS = 300;
    private static final long STEP_NANOS = 100_000_000;
    private static final int STEP_BYTES = 10_000;
    private static final int BODY_BYTES = 20 * STEP_BYTES;

    private static final int BACKOFF_STEPS_MAX = 40;

    private long nanos;

    @Test
    void aboutAsManyBatchesAreSavedWithTheKeyInTheBodyAsInTheHeader() {
        assertThat(batchesSaved(Rank.KEYLESS)).isGreaterThan(batchesSaved(Rank.WRITE) * 9 / 10);
    }

    private int batchesSaved(Rank rank) {
        var budget = new MemoryBudget(64L * BODY_BYTES, 1_000_000, () -> nanos);
        var random = new Random(1);
        List<Sender> senders = Stream.generate(() -> new Sender(budget, rank, random))
                .limit(SENDERS)
                .toList();
        for (int step = 0; step < STEPS; step++) {
            senders.forEach(Sender::step);
            nanos += STEP_NANOS;
        }
        return senders.stream().mapToInt(sender -> sender.saved).sum();
    }

    private static final class Sender {
        private final MemoryBudget budget;
        private final Rank rank;
        private final Random random;
        private int stepsToWait;
        private MemoryBudget.@Nullable Lease upload;
        private int capacity;
        private int sent;
        int saved;

        Sender(MemoryBudget budget, Rank rank, Random random) {
            this.random = random;
            this.budget = budget;
            this.rank = rank;
            backOff();
        }

        void step() {
            if (stepsToWait > 0) {
                stepsToWait--;
                return;
            }
            try {
                send(upload == null ? begin() : upload);
            } catch (HttpError refused) {
                hangUp();
                backOff();
            }
        }

        private MemoryBudget.Lease begin() {
            boolean isKeyless = rank == Rank.KEYLESS;
            sent = 0;
            capacity = isKeyless ? 0 : BODY_BYTES;
            MemoryBudget.Lease lease =
                    budget.lease(isKeyless ? KEYLESS : "t", rank, RequestBody.OVERHEAD_BYTES + capacity);
            if (isKeyless) {
                lease.giveWayBy(() -> {
                    upload = null;
                    backOff();
                    return true;
                });
            }
            upload = lease;
            return lease;
        }

        private void send(MemoryBudget.Lease lease) {
            sent += STEP_BYTES;
            lease.noteProgress(STEP_NANOS);
            if (sent > capacity) {
                capacity = RequestBody.grownCapacity(capacity, sent, BODY_BYTES);
                lease.growTo(RequestBody.OVERHEAD_BYTES + capacity);
            }
            if (sent == BODY_BYTES) {
                saved++;
                hangUp();
            }
        }

        private void backOff() {
            stepsToWait = random.nextInt(BACKOFF_STEPS_MAX);
        }

        private void hangUp() {
            if (upload != null) {
                upload.end();
                upload = null;
            }
        }
    }
}
