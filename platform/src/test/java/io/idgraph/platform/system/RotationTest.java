package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RotationTest {
    private static final List<String> HOSTS = List.of("one.example", "192.0.2.7");

    @TempDir
    Path directory;

    private ClusterCredentials credentials;

    @BeforeEach
    void create() throws IOException {
        credentials = ClusterCredentials.create(directory);
        credentials.issueCertificate(HOSTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"admin.key", "cluster.secret", "ca.crt"})
    void stepsRunOnlyInTurnAndMayBeRepeated(String name) throws Throwable {
        Rotation rotation =
                name.equals("ca.crt") ? new Rotation.OfAuthority(directory) : new Rotation.OfSecret(directory, name);
        for (int round = 0; round < 2; round++) {
            String old = credentials.files().text(name);
            assertThatIOException().isThrownBy(rotation::use).withMessageContaining("'add'");
            runTwice(rotation::add);
            assertThatIOException().isThrownBy(rotation::drop).withMessageContaining("'use'");
            runTwice(rotation::use);
            assertThatIOException().isThrownBy(rotation::add).withMessageContaining("'drop'");
            runTwice(rotation::drop);

            CredentialFiles files = credentials.files();
            assertThat(files.text(name) + files.lines(name + ".accepted")).doesNotContain(old.strip());
            assertThat(Certificates.hostsOf(files.tls().certificates("node.crt").getFirst()))
                    .isEqualTo(HOSTS);
        }
    }

    @Test
    void aCertificateIssuedAfterAddIsStillFromTheOldAuthority() throws IOException {
        String old = Files.readString(credentials.caCertificate());
        new Rotation.OfAuthority(directory).add();

        credentials.issueCertificate(HOSTS);

        Files.writeString(credentials.caCertificate(), old);
        assertThat(credentials.files().tls().check().problems(Instant.now())).isEmpty();
    }

    @Test
    void theAuthorityIsChangedOnlyWhereItsKeyIs() throws IOException {
        Files.delete(directory.resolve("ca.key"));

        assertThatIOException()
                .isThrownBy(new Rotation.OfAuthority(directory)::add)
                .withMessageContaining("ca.key is missing");
    }

    private void runTwice(Executable step) throws Throwable {
        step.execute();
        CredentialFiles once = credentials.files();
        step.execute();
        assertThat(credentials.files().sameAs(once)).isTrue();
        once.tls().requireWorking(true);
    }
}
