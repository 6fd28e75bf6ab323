package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a node's credentials change. It compares contents, since times and file events miss a swapped symbolic link.
 * Files are copied one by one, so a change counts only once two polls in a row have found it.
 */
public final class CredentialsWatch {
    public static final int POLL_MILLIS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(CredentialsWatch.class);

    /** Files that were refused are tried again, since a certificate may have become valid. */
    private static final int POLLS_PER_TRY = 20;

    private final Path directory;
    private final Loader loader;
    private CredentialFiles inForce;
    private CredentialFiles lastSeen;
    private long pollsUnchanged;
    private volatile List<Problem> problems = List.of();

    /** Puts changed credentials in force. */
    public interface Loader {
        /** Loads all of them, or throws and loads none. */
        void load(CredentialFiles next, CredentialFiles earlier) throws IOException;
    }

    public CredentialsWatch(Path directory, CredentialFiles inForce, Loader loader) {
        this.directory = directory;
        this.loader = loader;
        this.inForce = inForce;
        lastSeen = inForce;
    }

    /** Any thread may ask. */
    public List<Problem> problems() {
        return problems;
    }

    /** It reads files, so it is not for a loop. */
    public void poll() {
        try {
            var found = new CredentialFiles(directory);
            pollsUnchanged = found.sameAs(lastSeen) ? pollsUnchanged + 1 : 0;
            lastSeen = found;
            if (found.sameAs(inForce)) {
                problems = List.of();
            } else if (pollsUnchanged % POLLS_PER_TRY == 1) {
                found.requireWholeSecrets(inForce);
                loader.load(found, inForce);
                inForce = found;
                problems = List.of();
                LOG.info("Loaded the changed credentials in {}", directory);
            }
        } catch (IOException | RuntimeException flaw) {
            var problem = new Problem("credentials", "it keeps its earlier credentials: " + flaw.getMessage());
            if (!problems.contains(problem)) {
                LOG.warn("Keeping the earlier credentials: {}", flaw.getMessage());
            }
            problems = List.of(problem);
        }
    }
}
