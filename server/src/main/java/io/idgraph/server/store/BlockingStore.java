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

    void delete(String name) throws StoreException;

    Draft open(String name) throws StoreException;

    boolean publish(Draft draft, byte[] bytes, Runnable onProgress) throws StoreException;

    List<Draft> drafts(String folder) throws StoreException;

    void abort(Draft draft) throws StoreException;
}
