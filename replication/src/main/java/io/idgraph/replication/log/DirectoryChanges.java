package io.idgraph.replication.log;

import io.idgraph.platform.Disk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Creates, renames and deletes files off the loop, since a frozen volume blocks all three. They go in the order asked
 * for: a late rename or delete must never meet a newer draft of the same name.
 */
public final class DirectoryChanges {
    private final Disk disk;
    private CompletableFuture<?> last = CompletableFuture.allOf();

    DirectoryChanges(Disk disk) {
        this.disk = disk;
    }

    public <T> CompletableFuture<T> run(Disk.Blocking<T> calls) {
        CompletableFuture<T> result = last.handle((_, _) -> calls).thenCompose(disk::offLoop);
        last = result;
        return result;
    }

    /** Completes once the new name is durable. */
    public CompletableFuture<Void> publish(String draft, String name) {
        return run(() -> {
                    disk.rename(draft, name);
                    return name;
                })
                .thenCompose(_ -> disk.syncDirectory());
    }

    CompletableFuture<Void> deleteDurably(Predicate<String> names) {
        return run(() -> {
                    List<String> found = disk.list().stream().filter(names).toList();
                    for (String name : found) {
                        disk.delete(name);
                    }
                    return found;
                })
                .thenCompose(_ -> disk.syncDirectory());
    }

    CompletableFuture<?> delete(String name) {
        return run(() -> {
            disk.delete(name);
            return name;
        });
    }
}
