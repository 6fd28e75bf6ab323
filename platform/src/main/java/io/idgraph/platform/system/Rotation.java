package io.idgraph.platform.system;

import static io.idgraph.platform.system.ClusterCredentials.CA_CERTIFICATE;
import static io.idgraph.platform.system.ClusterCredentials.CA_KEY;
import static io.idgraph.platform.system.ClusterCredentials.NODE_CERTIFICATE;
import static io.idgraph.platform.system.CredentialFiles.ACCEPTED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * Replaces one of the {@link ClusterCredentials} in three steps, so that nodes which are one step apart can work together.
 * A step that is out of turn is refused, and one that is run twice changes nothing.
 */
public interface Rotation {
    /** Makes a new one, and accepts it beside the old. */
    void add() throws IOException;

    /** Uses the new one, and still accepts the old. */
    void use() throws IOException;

    /** Accepts only the new one. */
    void drop() throws IOException;

    private static void require(boolean condition, String name, String earlierStep) throws IOException {
        if (!condition) {
            throw new IOException(name + " is not ready for that: first run the step '" + earlierStep + "'");
        }
    }

    /** While it lasts, the list of accepted values has the old one and then the new. */
    record OfSecret(Path directory, String name) implements Rotation {
        @Override
        public void add() throws IOException {
            String inUse = inUse();
            if (accepted().size() > 1) {
                require(!accepted().getLast().equals(inUse), name, "drop");
            } else {
                OwnerOnly.write(directory, name + ACCEPTED, inUse + "\n" + ClusterCredentials.newSecret() + "\n");
            }
        }

        @Override
        public void use() throws IOException {
            require(accepted().size() > 1, name, "add");
            OwnerOnly.write(directory, name, accepted().getLast() + "\n");
        }

        /** The list stays, since a copy of the directory would not carry its deletion. */
        @Override
        public void drop() throws IOException {
            require(!accepted().isEmpty(), name, "add");
            require(accepted().getLast().equals(inUse()), name, "use");
            OwnerOnly.write(directory, name + ACCEPTED, inUse() + "\n");
        }

        private String inUse() throws IOException {
            return new CredentialFiles(directory).secrets(name).getFirst();
        }

        private List<String> accepted() throws IOException {
            return new CredentialFiles(directory).lines(name + ACCEPTED);
        }
    }

    /** It replaces the nodes' certificate too. While it lasts, {@code ca.crt} has both authorities. */
    record OfAuthority(Path directory) implements Rotation {
        private static final String NEXT_KEY = CA_KEY + ".next";

        @Override
        public void add() throws IOException {
            Certificates.Pem old = ClusterCredentials.load(directory).authority();
            if (certificates(CA_CERTIFICATE).size() > 1) {
                require(hasNextKey(), CA_CERTIFICATE, "drop");
            } else {
                Certificates.Pem next = Certificates.newAuthority();
                OwnerOnly.write(directory, NEXT_KEY, next.key());
                OwnerOnly.write(directory, CA_CERTIFICATE, old.certificate() + next.certificate());
            }
        }

        @Override
        public void use() throws IOException {
            require(certificates(CA_CERTIFICATE).size() > 1, CA_CERTIFICATE, "add");
            if (hasNextKey()) {
                Files.move(directory.resolve(NEXT_KEY), directory.resolve(CA_KEY), StandardCopyOption.ATOMIC_MOVE);
            }
            if (!isNodeSignedByNewest()) {
                ClusterCredentials.load(directory)
                        .issueCertificate(Certificates.hostsOf(
                                certificates(NODE_CERTIFICATE).getFirst()));
            }
        }

        @Override
        public void drop() throws IOException {
            require(isNodeSignedByNewest(), CA_CERTIFICATE, "use");
            OwnerOnly.write(
                    directory,
                    CA_CERTIFICATE,
                    ClusterCredentials.load(directory).authority().certificate());
        }

        private boolean hasNextKey() {
            return Files.exists(directory.resolve(NEXT_KEY));
        }

        private boolean isNodeSignedByNewest() throws IOException {
            return CertificateCheck.hasSigned(
                    certificates(CA_CERTIFICATE).getLast(),
                    certificates(NODE_CERTIFICATE).getFirst());
        }

        private List<X509Certificate> certificates(String name) throws IOException {
            return new CredentialFiles(directory).tls().certificates(name);
        }
    }
}
