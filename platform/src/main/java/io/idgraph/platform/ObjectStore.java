package io.idgraph.platform;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Named byte strings that every node can reach, such as a shared directory or a bucket. Used from the {@link Loop} only.
 * No call blocks. Each future completes on the loop, and fails only with a {@link StoreException}, after which a change
 * may or may not have been made. A name is a path of letters, digits, dots and dashes, and a folder's ends in a slash.
 */
public interface ObjectStore {
    int OBJECT_BYTES_MAX = 64 << 20;

    /** Stores all the bytes durably, or gives false if the name is taken. The caller must not change them afterwards. */
    CompletableFuture<Boolean> create(String name, byte[] bytes);

    CompletableFuture<byte[]> get(String name);

    /** The objects and folders directly in a folder, by their names within it, sorted. The top folder is "". */
    CompletableFuture<List<String>> list(String folder);

    /** Does nothing if there is no such object. */
    CompletableFuture<Void> delete(String name);

    /** Whether another place may silently take its writes and deletions for a while. */
    default boolean canBeUnmounted() {
        return true;
    }

    /** Finds stores by URL. */
    interface Opener {
        /** Touches nothing yet. Throws {@code IllegalArgumentException}, with a message for users, if the URL names no store. */
        ObjectStore open(String url);
    }
}
