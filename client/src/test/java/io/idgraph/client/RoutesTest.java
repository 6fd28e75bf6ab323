package io.idgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class RoutesTest {
    private static final URI A = URI.create("http://a:1");
    private static final URI B = URI.create("http://b:1");
    private static final String SHA256_OF_ABC = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";

    @Test
    void aSlotIsTheStartOfTheValuesDigestWhateverItsTypeOrCase() {
        assertThat(Routes.slotOf("login:abc")).isEqualTo(0xba78);
        assertThat(Routes.slotOf("Email: ABC ")).isEqualTo(0xba78);
        assertThat(Routes.slotOf("email_sha256:" + SHA256_OF_ABC)).isEqualTo(0xba78);
    }

    @Test
    void aSpreadTenantsLookupsGoByRangeAndAllElseToTheHome() {
        Routes routes = Routes.parse("""
                {"endpoints": [{"url": "http://a:1", "cell": 0}, {"url": "http://b:1", "cell": 0}],
                 "shards": [[0, 1], [1, 0]],
                 "homes": {"small": 1, "big": 0},
                 "slots": {"big": [[0, 0], [47736, 1], [47737, 0]]}}
                """.getBytes(UTF_8));

        assertThat(routes.forLookup("big", "login:abc")).containsExactly(B, A);
        assertThat(routes.forLookup("big", "email_sha256:ba79" + "0".repeat(60)))
                .containsExactly(A, B);
        assertThat(routes.forLookup("big", "email_sha256:ba77" + "0".repeat(60)))
                .containsExactly(A, B);
        assertThat(routes.forWrites("big")).containsExactly(A, B);
        assertThat(routes.forLookup("small", "login:abc")).containsExactly(B, A);
        assertThat(routes.forLookup("unlisted", "login:abc")).isEmpty();
    }
}
