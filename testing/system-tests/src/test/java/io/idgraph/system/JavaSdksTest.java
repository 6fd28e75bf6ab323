package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.rudderstack.sdk.java.analytics.RudderAnalytics;
import com.segment.analytics.Analytics;
import com.segment.analytics.Callback;
import com.segment.analytics.messages.IdentifyMessage;
import com.segment.analytics.messages.Message;
import io.idgraph.client.Event;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real Java SDKs of Segment and RudderStack, with their default settings. */
@ExtendWith(SharedCluster.class)
@Timeout(60)
class JavaSdksTest {
    private static final String SENT = "sent";
    private static final Map<String, String> TRAITS = Map.of("email", "Zoë@Example.com");
    private static final long TS = 1_767_225_600_123L;

    private final String url = SharedCluster.cluster().url(1).toString();
    private final BlockingQueue<Object> reports = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void segment(boolean hasKeyInPath) throws Exception {
        String name = "segment-java-" + hasKeyInPath;
        Tenant tenant = SharedCluster.newTenant(name, Map.of());
        String key = writeKey(name);
        Analytics.Builder builder = Analytics.builder(key);
        Analytics sdk = (hasKeyInPath
                        ? builder.setUploadURL(url + "/v1/keyed/" + key + "/batch")
                        : builder.endpoint(url))
                .callback(new Callback() {
                    @Override
                    public void success(Message message) {
                        reports.add(SENT);
                    }

                    @Override
                    public void failure(Message message, Throwable thrown) {
                        reports.add(thrown);
                    }
                })
                .build();
        try {
            checkDelivery(tenant, ts -> {
                sdk.enqueue(IdentifyMessage.builder()
                        .userId("u")
                        .anonymousId("a")
                        .traits(TRAITS)
                        .timestamp(ts));
                sdk.flush();
            });
        } finally {
            sdk.shutdown();
        }
    }

    @Test
    void rudderStack() throws Exception {
        Tenant tenant = SharedCluster.newTenant("rudder-java", Map.of());
        RudderAnalytics sdk = RudderAnalytics.builder(writeKey("rudder-java"))
                .setDataPlaneUrl(url)
                .callback(new com.rudderstack.sdk.java.analytics.Callback() {
                    @Override
                    public void success(com.rudderstack.sdk.java.analytics.messages.Message message) {
                        reports.add(SENT);
                    }

                    @Override
                    public void failure(com.rudderstack.sdk.java.analytics.messages.Message message, Throwable thrown) {
                        reports.add(thrown);
                    }
                })
                .build();
        try {
            checkDelivery(tenant, ts -> {
                sdk.enqueue(com.rudderstack.sdk.java.analytics.messages.IdentifyMessage.builder()
                        .userId("u")
                        .anonymousId("a")
                        .traits(TRAITS)
                        .timestamp(ts));
                sdk.flush();
            });
        } finally {
            sdk.shutdown();
        }
    }

    /** The time must arrive to the millisecond: the same link stays retracted, and one just after it counts. */
    private void checkDelivery(Tenant tenant, Consumer<Date> identify) throws InterruptedException {
        identify.accept(Date.from(Instant.ofEpochMilli(TS)));
        assertThat(reports.take()).isEqualTo(SENT);
        String[] person = {"login:u", "cookie:a", "email:zoë@example.com"};
        assertThat(tenant.resolveAll(List.of("cookie:a"), true)
                        .getFirst()
                        .orElseThrow()
                        .identifiers())
                .containsExactlyInAnyOrder(person);

        tenant.send(List.of(Event.unlink("u", person).at(TS)));
        identify.accept(Date.from(Instant.ofEpochMilli(TS)));
        assertThat(reports.take()).isEqualTo(SENT);
        assertThat(tenant.info().profiles()).isEqualTo(3);

        identify.accept(Date.from(Instant.ofEpochMilli(TS + 1)));
        assertThat(reports.take()).isEqualTo(SENT);
        assertThat(tenant.info().profiles()).isEqualTo(1);
    }

    private static String writeKey(String tenant) throws IOException {
        Run created = Run.onSharedCluster("keys", "create", "--tenant", tenant, "--scope", "write")
                .succeeded();
        return new ObjectMapper().readTree(created.out()).get("key").asText();
    }
}
