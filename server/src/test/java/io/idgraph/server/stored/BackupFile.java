package io.idgraph.server.stored;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.TestClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/** Takes and restores a backup by the calls and the framing in docs/backups.md, with none of the product's code. */
record BackupFile(Path file) {
    private static final int PREFIX_BYTES = 16;
    private static final int FRAMING_BYTES = 21;

    /** Where a saved directory keeps the backup of this tenant. */
    static BackupFile of(Path directory, String tenant) {
        return new BackupFile(directory.resolve(tenant.substring(tenant.lastIndexOf('/') + 1) + ".backup"));
    }

    void take(TestClient admin, String tenant) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(admin.url() + tenant + "/backup"))
                .header("Authorization", "Bearer " + admin.key())
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            assertThat(http.send(request, BodyHandlers.ofFile(file)).statusCode())
                    .isEqualTo(200);
        }
    }

    void restore(TestClient admin, String tenant) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int end = endOfFrame(bytes, PREFIX_BYTES);
        String ticket = admin.send("POST", tenant + "/restore", BodyPublishers.ofByteArray(bytes, 0, end))
                .ok()
                .get("ticket")
                .asText();
        for (int start = end; start < bytes.length; start = end) {
            end = endOfFrame(bytes, start);
            admin.send(
                            "PUT",
                            tenant + "/restore?ticket=" + ticket,
                            BodyPublishers.ofByteArray(bytes, start, end - start))
                    .ok();
        }
    }

    private static int endOfFrame(byte[] bytes, int start) {
        return start
                + FRAMING_BYTES
                + ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(start);
    }
}
