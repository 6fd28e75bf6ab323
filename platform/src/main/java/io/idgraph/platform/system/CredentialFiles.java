package io.idgraph.platform.system;

import static io.idgraph.platform.system.ClusterCredentials.ADMIN_KEY;
import static io.idgraph.platform.system.ClusterCredentials.CA_CERTIFICATE;
import static io.idgraph.platform.system.ClusterCredentials.CLUSTER_SECRET;
import static io.idgraph.platform.system.ClusterCredentials.NODE_CERTIFICATE;
import static io.idgraph.platform.system.ClusterCredentials.NODE_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What one reading of a node's {@link ClusterCredentials} found. It is kept in memory, so what is checked is what is used. */
public final class CredentialFiles {
    /** Added to a secret's name, it names the optional file that lists all accepted values, one a line. */
    static final String ACCEPTED = ".accepted";

    static final List<String> OF_TLS = List.of(CA_CERTIFICATE, NODE_CERTIFICATE, NODE_KEY);

    private static final List<String> ALL = Stream.concat(
                    Stream.of(CLUSTER_SECRET, CLUSTER_SECRET + ACCEPTED, ADMIN_KEY, ADMIN_KEY + ACCEPTED),
                    OF_TLS.stream())
            .toList();
    private static final int SECRET_CHARACTERS_MIN = 16;
    private static final int FILE_BYTES_MAX = 1 << 20;
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final Path directory;
    private final Map<String, String> texts = new HashMap<>();

    public CredentialFiles(Path directory) throws IOException {
        this.directory = directory;
        for (String name : ALL) {
            byte[] bytes;
            try (InputStream in = Files.newInputStream(directory.resolve(name))) {
                bytes = in.readNBytes(FILE_BYTES_MAX + 1);
            } catch (NoSuchFileException absent) {
                continue;
            } catch (IOException unreadable) {
                throw new IOException(directory.resolve(name) + " cannot be read: " + unreadable, unreadable);
            }
            if (bytes.length > FILE_BYTES_MAX) {
                throw flaw(name, "is larger than 1 MiB");
            }
            texts.put(name, new String(bytes, UTF_8).replace(BYTE_ORDER_MARK, ""));
        }
    }

    /** All that are accepted. The first is the one in use. */
    public List<String> adminKeys() throws IOException {
        return secrets(ADMIN_KEY);
    }

    /** All that are accepted. The first is the one in use. */
    List<String> clusterSecrets() throws IOException {
        return secrets(CLUSTER_SECRET);
    }

    public boolean hasCertificate() {
        return has(NODE_CERTIFICATE);
    }

    public TlsFiles tls() {
        return new TlsFiles(this);
    }

    boolean sameAs(CredentialFiles other) {
        return sameAs(other, ALL);
    }

    boolean sameAs(CredentialFiles other, List<String> names) {
        return names.stream().allMatch(name -> Objects.equals(texts.get(name), other.texts.get(name)));
    }

    /** The first half of a secret looks like a secret, so a value that is new to a node must show that it is whole. */
    void requireWholeSecrets(CredentialFiles earlier) throws IOException {
        for (String secret : List.of(CLUSTER_SECRET, ADMIN_KEY)) {
            List<String> known = earlier.secrets(secret);
            if (!known.contains(secrets(secret).getFirst())) {
                if (lines(secret).size() > 1) {
                    throw flaw(secret, "must hold one line. Further values belong in " + secret + ACCEPTED);
                }
                requireWholeLines(secret, known);
            }
            requireWholeLines(secret + ACCEPTED, known);
        }
    }

    List<String> secrets(String name) throws IOException {
        String inUse = String.join("", linesOf(text(name))); // Tools wrap long Base64.
        requireLong(name, inUse);
        List<String> accepted = lines(name + ACCEPTED);
        for (String secret : accepted) {
            requireLong(name + ACCEPTED, secret);
        }
        if (has(name + ACCEPTED) && !accepted.contains(inUse)) {
            throw flaw(name + ACCEPTED, "does not list the value in " + name);
        }
        return Stream.concat(Stream.of(inUse), accepted.stream()).distinct().toList();
    }

    /** None if the file is absent. */
    List<String> lines(String name) {
        return linesOf(texts.getOrDefault(name, ""));
    }

    boolean has(String name) {
        return texts.containsKey(name);
    }

    String text(String name) throws IOException {
        String text = texts.get(name);
        if (text == null) {
            throw flaw(name, "is missing");
        }
        return text;
    }

    IOException flaw(String name, String what) {
        return new IOException(directory.resolve(name) + " " + what);
    }

    private void requireWholeLines(String name, List<String> known) throws IOException {
        List<String> lines = lines(name);
        if (!lines.stream().allMatch(line -> known.contains(line) || line.matches("\\p{Print}+"))) {
            throw flaw(name, "must hold only printable ASCII");
        }
        if (!lines.isEmpty()
                && !text(name).endsWith("\n")
                && known.stream()
                        .noneMatch(old -> old.length() == lines.getLast().length())) {
            throw flaw(name, "may be cut short. If it is whole, end it with a line break");
        }
    }

    private void requireLong(String name, String secret) throws IOException {
        if (secret.length() < SECRET_CHARACTERS_MIN) {
            throw flaw(name, "must hold " + SECRET_CHARACTERS_MIN + " characters or more in each value");
        }
    }

    private static List<String> linesOf(String text) {
        return text.lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
    }
}
