package io.idgraph.server.store;

import io.idgraph.platform.Loop;
import io.idgraph.platform.ObjectStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens the store that a URL names. */
public final class Stores implements ObjectStore.Opener {
    private static final long TIMEOUT_MILLIS = 60_000;

    private static final Pattern S3 =
            Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=-][\\w.=-]*+)*+)/?");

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
        Matcher s3 = S3.matcher(url);
        if (s3.matches()) {
            String prefix = s3.group(2).isEmpty() ? "" : s3.group(2).substring(1) + "/";
            return new S3Store(new S3Clients(System.getenv()), s3.group(1), prefix);
        }
        String path = url.startsWith("file://") ? url.substring("file://".length()) : url;
        if (!path.startsWith("/") || path.chars().anyMatch(Character::isISOControl)) {
            // Without the URL, which may hold a secret.
            throw new IllegalArgumentException(
                    "an archive's URL is an absolute path or s3://BUCKET/PREFIX, and has no credentials");
        }
        return new DirectoryStore(Path.of(path));
    }
}
