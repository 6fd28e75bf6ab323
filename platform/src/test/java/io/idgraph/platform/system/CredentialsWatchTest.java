package io.idgraph.platform.system;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test makes the polls, so no clock takes part. */
class CredentialsWatchTest {
    private static final List<String> HOSTS = List.of("localhost");

    private final List<List<String>> loadedKeys = new ArrayList<>();

    @TempDir
    Path directory;

    @TempDir
    Path other;

    private ClusterCredentials credentials;
    private CredentialsWatch watch;

    @BeforeEach
    void start() throws IOException {
        credentials = ClusterCredentials.create(directory);
        credentials.issueCertificate(HOSTS);
        ClusterCredentials.create(other).issueCertificate(HOSTS);
        watch(directory);
    }

    @Test
    void aChangeIsLoadedOnceAfterItHasStood() throws IOException {
        credentials.issueCertificate(HOSTS);
        watch.poll();
        assertThat(loadedKeys).isEmpty();

        poll(50);

        assertThat(loadedKeys).hasSize(1);
        assertThat(watch.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin.key", "cluster.secret", "ca.crt", "node.crt", "node.key"})
    void aFileThatIsMissingOrCutAnywhereIsAProblemUntilItIsWhole(String name) throws IOException {
        for (String file : List.of("admin.key", "cluster.secret", "ca.crt", "node.crt", "node.key")) {
            Files.copy(other.resolve(file), directory.resolve(file), REPLACE_EXISTING);
        }
        String whole = Files.readString(directory.resolve(name));
        Files.delete(directory.resolve(name));
        assertRefused(name);

        assertRefusedUntilWhole(name, whole, 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin.key.accepted", "ca.crt"})
    void soIsAListThatIsCutInItsSecondEntry(String name) throws IOException {
        int first = Files.readString(directory.resolve(name.replace(".accepted", "")))
                .length();
        new Rotation.OfAuthority(directory).add();
        new Rotation.OfSecret(directory, "admin.key").add();
        String whole = Files.readString(directory.resolve(name));
        Files.writeString(directory.resolve(name), "");
        assertRefused(name);

        assertRefusedUntilWhole(name, whole, first + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ca.crt", "node.crt", "node.key"})
    void aFileOfAnotherClusterIsRefused(String name) throws IOException {
        Files.copy(other.resolve(name), directory.resolve(name), REPLACE_EXISTING);

        assertRefused("node.crt does not work with node.key and ca.crt");
    }

    @Test
    void anExpiredCertificateIsRefused() throws IOException {
        credentials.issueCertificate(HOSTS, Instant.now().minusSeconds(60));

        assertRefused("has expired");
    }

    @Test
    void aCertificateForHttpsAloneNeedsNoAuthority() throws IOException {
        Files.delete(credentials.caCertificate());

        credentials.files().tls().requireWorking(false);
        assertRefused("ca.crt is missing");
    }

    @Test
    void aSecretThatIsNotOneLineOfTextIsRefusedUntilTheOldOneIsBack() throws IOException {
        Path file = directory.resolve("cluster.secret");
        String old = Files.readString(file);
        Files.writeString(file, old + ClusterCredentials.newSecret() + "\n");
        assertRefused("must hold one line");
        Files.write(file, new byte[64]);
        assertRefused("printable");
        Files.write(file, new byte[2 << 20]);
        assertRefused("larger than");

        Files.writeString(file, old);
        watch.poll();

        assertThat(watch.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s", "%s\r\n", "\uFEFF%s\n", " %s \n\n"})
    void aKeyIsReadAsEditorsSaveIt(String form) throws IOException {
        String key = ClusterCredentials.newSecret();
        Files.writeString(directory.resolve("admin.key"), form.replace("%s", key));
        poll(2);

        assertThat(loadedKeys).containsExactly(List.of(key));
    }

    /** Kubernetes mounts a Secret in this way. */
    @Test
    void allFilesCanBeSwappedByOneSymbolicLink(@TempDir Path mount) throws IOException {
        Path first = mount.resolve("..first");
        Path second = mount.resolve("..second");
        ClusterCredentials.create(first).issueCertificate(HOSTS);
        ClusterCredentials.create(second).issueCertificate(HOSTS);
        Files.createSymbolicLink(mount.resolve("..data"), first);
        for (String name :
                List.of("admin.key", "admin.key.accepted", "cluster.secret", "ca.crt", "node.crt", "node.key")) {
            Files.createSymbolicLink(mount.resolve(name), Path.of("..data", name));
        }
        watch(mount);

        Files.move(Files.createSymbolicLink(mount.resolve("..next"), second), mount.resolve("..data"), ATOMIC_MOVE);
        poll(2);

        assertThat(loadedKeys).containsExactly(new CredentialFiles(second).adminKeys());
    }

    private void assertRefusedUntilWhole(String name, String whole, int shortest) throws IOException {
        for (int length = shortest; length < whole.strip().length(); length++) {
            Files.writeString(directory.resolve(name), whole.substring(0, length));
            assertRefused(name);
        }
        Files.writeString(directory.resolve(name), whole);
        poll(2);
        assertThat(watch.problems()).isEmpty();
        assertThat(loadedKeys).hasSize(1);
    }

    private void assertRefused(String why) {
        poll(2);
        assertThat(loadedKeys).isEmpty();
        assertThat(watch.problems()).singleElement().asString().contains(why);
    }

    private void watch(Path watched) throws IOException {
        watch = new CredentialsWatch(watched, new CredentialFiles(watched), (next, _) -> {
            next.tls().requireWorking(true);
            loadedKeys.add(next.adminKeys());
        });
    }

    private void poll(int times) {
        for (int i = 0; i < times; i++) {
            watch.poll();
        }
    }
}
