package io.idgraph.server.store;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.platform.StoreException;
import java.util.List;

/** The calls of an {@link ObjectStore}, for any thread that may wait. A transfer reports its progress if it can. */
interface BlockingStore {
    boolean create(String name, byte[] bytes, Runnable onProgress) throws StoreException;

    byte[] get(String name, Runnable onProgress) throws StoreException;

    /** In any order. */
    List<String> list(String folder) throws StoreException;

    default List<String> listAfter(String folder, String child) throws StoreException {
        return list(folder).stream().filter(one -> one.compareTo(child) > 0).toList();
    }

    void delete(String name) throws StoreException;

    Draft open(String name) throws StoreException;

    boolean publish(Draft draft, byte[] bytes, Runnable onProgress) throws StoreException;

    List<Draft> drafts(String folder, Runnable onProgress) throws StoreException;

    void abort(Draft draft) throws StoreException;
}
