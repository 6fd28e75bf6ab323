package io.idgraph.backup.restore;

import io.idgraph.backup.archive.Registers;
import io.idgraph.rpc.Futures;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads an archive's registers again, once for all who have asked since the last reading began. */
final class FreshRegisters {
    private final Supplier<CompletableFuture<Registers>> reading;
    private @Nullable CompletableFuture<Registers> next;
    private boolean isBusy;

    FreshRegisters(Supplier<CompletableFuture<Registers>> reading) {
        this.reading = reading;
    }

    CompletableFuture<Registers> get() {
        CompletableFuture<Registers> asked = Objects.requireNonNullElseGet(next, CompletableFuture::new);
        next = asked;
        advance();
        return asked;
    }

    private void advance() {
        CompletableFuture<Registers> asked = next;
        if (!isBusy && asked != null) {
            isBusy = true;
            next = null;
            Futures.forward(
                    reading.get().whenComplete((_, _) -> {
                        isBusy = false;
                        advance();
                    }),
                    asked);
        }
    }
}
