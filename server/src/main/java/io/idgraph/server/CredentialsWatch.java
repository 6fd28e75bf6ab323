package io.idgraph.server;

import io.idgraph.platform.Problem;
import io.idgraph.platform.system.ClusterCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a running node take up its credentials when their files change, unless they could not work. */
final class CredentialsWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CredentialsWatch.class);
    private static final Duration PERIOD = Duration.ofMillis(500);

    private final Path directory;
    private final Taker taker;
    private final Thread thread =
            Thread.ofPlatform().name("credentials").daemon().unstarted(this::watch);
    private volatile List<Problem> problems = List.of();
    private volatile long takenMillis = System.currentTimeMillis();
    private List<String> taken;

    interface Taker {
        /** Takes all of them, or throws and takes none. */
        void take(ClusterCredentials credentials) throws IOException;
    }

    /** Make it before the credentials are first read, so that no change is missed. */
    CredentialsWatch(Path directory, Taker taker) {
        this.directory = directory;
        this.taker = taker;
        taken = ClusterCredentials.contentOf(directory);
    }

    void start() {
        thread.start();
    }

    List<Problem> problems() {
        return problems;
    }

    long takenMillis() {
        return takenMillis;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** Files are copied one by one, so a change counts only once it has stood for a while. */
    private void watch() {
        try {
            for (List<String> last = taken; ; ) {
                Thread.sleep(PERIOD);
                List<String> now = ClusterCredentials.contentOf(directory);
                if (now.equals(taken)) {
                    problems = List.of();
                } else if (now.equals(last)) {
                    take(now);
                }
                last = now;
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private void take(List<String> content) {
        try {
            taker.take(ClusterCredentials.load(directory));
            taken = content;
            takenMillis = System.currentTimeMillis();
            LOG.info("Took up the changed credentials in {}", directory);
        } catch (IOException | IllegalArgumentException flaw) {
            problems = List.of(new Problem(
                    "credentials",
                    "it keeps its earlier credentials, since it cannot use those in its directory: "
                            + flaw.getMessage()));
        }
    }
}
