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

    /** Those that sort after this name. A store that lists in pages need not fetch the others. */
    default CompletableFuture<List<String>> listAfter(String folder, String child) {
        return list(folder)
                .thenApply(all ->
                        all.stream().filter(one -> one.compareTo(child) > 0).toList());
    }

    /** Removes it durably. Does nothing if there is no such object. */
    CompletableFuture<Void> delete(String name);

    /** Begins an upload that anybody can abort. It stores no content yet. The name must lie in a folder. */
    CompletableFuture<Draft> open(String name);

    /** Like {@link #create}, and ends the draft. It fails once the draft is aborted, however long it has been on its way. */
    CompletableFuture<Boolean> publish(Draft draft, byte[] bytes);

    /** Those that are open for any name beneath a folder, which must lie directly in the top one. Some may have ended. */
    CompletableFuture<List<Draft>> drafts(String folder);

    /** Does nothing if it has ended. Afterwards, its object either exists already or never will. */
    CompletableFuture<Void> abort(Draft draft);

    /** An upload that has begun. Only its store can read the ID. */
    record Draft(String name, String id) {
        /** The one whose {@link #drafts} has it. */
        public String folder() {
            return name.substring(0, name.indexOf('/') + 1);
        }

        public StoreException aborted() {
            return new StoreException(StoreException.Kind.UNREACHABLE, "an upload took so long that it was aborted");
        }
    }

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
