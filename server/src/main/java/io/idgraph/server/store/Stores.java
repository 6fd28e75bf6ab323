package io.idgraph.server.store;

import io.idgraph.platform.Loop;
import io.idgraph.platform.ObjectStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Opens the store that a URL names. */
public final class Stores implements ObjectStore.Opener {
    private static final long TIMEOUT_MILLIS = 60_000;

    private final Loop loop;
    private final Map<String, ObjectStore> opened = new HashMap<>();

    public Stores(Loop loop) {
        this.loop = loop;
    }

    @Override
    public ObjectStore open(String url) {
        return opened.computeIfAbsent(url, _ -> new ThreadedStore(loop, storeAt(url), TIMEOUT_MILLIS));
    }

    private static BlockingStore storeAt(String url) {
        String path = url.startsWith("file://") ? url.substring("file://".length()) : url;
        if (!path.startsWith("/")) {
            throw new IllegalArgumentException("an archive's URL is an absolute path, or s3://BUCKET/PREFIX");
        }
        return new DirectoryStore(Path.of(path));
    }
}
