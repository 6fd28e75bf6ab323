package io.idgraph.platform.system;

import static io.idgraph.platform.system.ClusterCredentials.CA_CERTIFICATE;
import static io.idgraph.platform.system.ClusterCredentials.CA_KEY;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Replaces one of a cluster's credentials in three steps, so that nodes which are one step apart can always work
 * together. Each step refuses to run before the one ahead of it, and changes nothing if it is run twice.
 */
public interface Rotation {
    /** Makes a new one, and accepts it beside the old. */
    void add() throws IOException;

    /** Uses the new one, and still accepts the old. */
    void use() throws IOException;

    /** Accepts only the new one. */
    void drop() throws IOException;

    static Rotation ofAdminKey(Path directory) {
        return new OfSecret(directory, ClusterCredentials.ADMIN_KEY);
    }

    static Rotation ofClusterSecret(Path directory) {
        return new OfSecret(directory, ClusterCredentials.CLUSTER_SECRET);
    }

    /** With it, the nodes' certificate. */
    static Rotation ofAuthority(Path directory) {
        return new OfAuthority(directory);
    }

    private static void require(boolean condition, String name, String earlierStep) throws IOException {
        if (!condition) {
            throw new IOException(name + " is not ready for that: first run the step '" + earlierStep + "'");
        }
    }

    /** While it lasts, the list of accepted secrets is the old one and then the new. */
    record OfSecret(Path directory, String name) implements Rotation {
        @Override
        public void add() throws IOException {
            if (accepted().isEmpty()) {
                accept(current() + "\n" + ClusterCredentials.newSecret() + "\n");
            }
        }

        @Override
        public void use() throws IOException {
            require(!accepted().isEmpty(), name, "add");
            OwnerOnly.write(directory, name, accepted().getLast() + "\n");
        }

        /** The list is emptied, not deleted, so that a plain copy of the directory carries this step too. */
        @Override
        public void drop() throws IOException {
            require(accepted().isEmpty() || accepted().getLast().equals(current()), name, "use");
            accept("");
        }

        private String current() throws IOException {
            return ClusterCredentials.readSecret(directory, name);
        }

        private List<String> accepted() throws IOException {
            return ClusterCredentials.readAccepted(directory, name);
        }

        private void accept(String lines) throws IOException {
            OwnerOnly.write(directory, name + ClusterCredentials.ACCEPTED_SUFFIX, lines);
        }
    }

    /** While it lasts, {@code ca.crt} has the old authority and then the new. */
    record OfAuthority(Path directory) implements Rotation {
        private static final String NEXT_KEY = CA_KEY + ".next";

        @Override
        public void add() throws IOException {
            if (authorities().size() == 1) {
                Certificates.Pem next = Certificates.newAuthority();
                OwnerOnly.write(directory, NEXT_KEY, next.key());
                OwnerOnly.write(directory, CA_CERTIFICATE, authorities().getFirst() + next.certificate());
            }
        }

        @Override
        public void use() throws IOException {
            require(authorities().size() > 1, CA_CERTIFICATE, "add");
            if (Files.exists(directory.resolve(NEXT_KEY))) {
                Files.move(directory.resolve(NEXT_KEY), directory.resolve(CA_KEY), StandardCopyOption.ATOMIC_MOVE);
            }
            if (!nodeHasNewest()) {
                ClusterCredentials credentials = ClusterCredentials.load(directory);
                credentials.issueCertificate(credentials.certifiedHosts());
            }
        }

        @Override
        public void drop() throws IOException {
            require(nodeHasNewest(), CA_CERTIFICATE, "use");
            OwnerOnly.write(directory, CA_CERTIFICATE, authorities().getLast());
        }

        private boolean nodeHasNewest() throws IOException {
            return ClusterCredentials.load(directory).isSignedByLastAuthority();
        }

        private List<String> authorities() throws IOException {
            return Certificates.split(Files.readString(directory.resolve(CA_CERTIFICATE)));
        }
    }
}
