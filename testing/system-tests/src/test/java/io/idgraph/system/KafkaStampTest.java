package io.idgraph.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cli.local.LocalCluster;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Event;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.LookupOptions;
import io.idgraph.client.Profile;
import io.idgraph.client.Quota;
import io.idgraph.client.Tenant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@ExtendWith(SharedCluster.class)
@Timeout(300)
@Tag("long")
class KafkaStampTest extends KafkaSourceFixture {
    private static final int PEOPLE = 4_000;
    private static final int PARTITIONS = 3;

    @Test
    void aSavedRecordIsCopiedUnchangedButForItsStamp() throws Exception {
        Tenant tenant = SharedCluster.newTenant("stamp", Map.of());
        tenant.send(List.of(
                Event.link(1, "login:amy", "cookie:tab"), Event.link(1, "login:gone"), Event.erase("e", "login:gone")));
        broker.produce("stamp", List.of());
        broker.create("stamp-out");
        List<String> values = List.of(
                "{\"ts\":2,\"identifiers\":[\"cookie:tab\",\"login:bob\"]}",
                link("gone"),
                "not json",
                "{\"op\":\"unlink\",\"id\":\"u\",\"identifiers\":[\"cookie:other\",\"login:cy\"]}");
        List<ProducerRecord<String, String>> records = new ArrayList<>();
        for (String value : values) {
            records.add(new ProducerRecord<>("stamp", 0, System.currentTimeMillis() - 5_000, "key", value));
            records.getLast().headers().add("idgraph-profile-id", "forged".getBytes(UTF_8));
            records.getLast().headers().add("trace", "t".getBytes(UTF_8));
        }
        broker.send(records);

        startStamping("stamp");
        await(() -> broker.committed("stamp") == values.size());

        Profile bob = tenant.resolve("login:bob").orElseThrow();
        List<ConsumerRecord<String, String>> out = broker.consume("stamp-out");
        assertThat(out).map(ConsumerRecord::value).containsExactly(values.get(0), values.get(1), values.get(3));
        assertThat(out)
                .map(KafkaStampTest::headersOf)
                .containsExactly(
                        List.of(
                                "trace=t",
                                "idgraph-profile-id=" + bob.profileId(),
                                "idgraph-version=" + bob.version(),
                                "idgraph-status=held"),
                        List.of("trace=t", "idgraph-status=erased"),
                        List.of("trace=t", "idgraph-status=applied"));
        assertThat(out.getFirst().key()).isEqualTo("key");
        assertThat(out.getFirst().timestamp()).isEqualTo(records.getFirst().timestamp());
        assertThat(broker.consume("idgraph-stamp-refused")).hasSize(1);
    }

    @Test
    void anOutputThatIsMissingOrRefusesARecordEndsTheSourceAndLosesNothing() throws Exception {
        SharedCluster.newTenant("picky", Map.of());
        List<String> values = IntStream.range(0, 300)
                .mapToObj(i -> link("u" + i).replace("{", "{\"pad\":\"" + "x".repeat(i == 200 ? 5_000 : 0) + "\","))
                .toList();
        broker.produce("picky", values);

        startStamping("picky");
        assertThat(source.waitFor()).isEqualTo(Exit.FAILED);
        assertThat(log("picky")).contains("there is no output topic picky-out");

        broker.create("picky-out");
        broker.configure("picky-out", "max.message.bytes", "4000");
        startStamping("picky");
        assertThat(source.waitFor()).isEqualTo(Exit.FAILED);
        assertThat(log("picky")).contains("picky-out does not take the records from offset 200 of picky-0");
        assertThat(broker.consume("picky-out")).map(ConsumerRecord::value).isEqualTo(values.subList(0, 200));

        broker.configure("picky-out", "max.message.bytes", "1000000");
        startStamping("picky");
        await(() -> broker.committed("picky") == values.size());
        assertThat(broker.consume("picky-out").stream()
                        .map(ConsumerRecord::value)
                        .distinct())
                .isEqualTo(values);
    }

    @Test
    @ExpectedToFail(value = "the output's partitions are counted once", withExceptions = AssertionError.class)
    void aPartitionThatBothTopicsGainKeepsItsNumber(@TempDir Path folder) throws Exception {
        Path config = Files.writeString(folder.resolve("config"), "metadata.max.age.ms=500");
        SharedCluster.newTenant("grown", Map.of());
        broker.produce("grown", List.of(link("first")));
        broker.create("grown-out");
        start(
                "grown",
                List.of(),
                SharedCluster.command(
                        "--tenant=grown", "--topic=grown", "--output-topic=grown-out", "--config=" + config));
        await(() -> broker.committed("grown") == 1);

        broker.setPartitions("grown-out", 2);
        broker.setPartitions("grown", 2);
        broker.send(List.of(new ProducerRecord<>("grown", 1, "key", link("second"))));
        await(() -> broker.consume("grown-out", 0).size()
                        + broker.consume("grown-out", 1).size()
                == 2);

        assertThat(broker.consume("grown-out", 1)).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "the copy has more headers, and is not compressed", withExceptions = AssertionError.class)
    void whatTheInputTookFitsAnOutputWithTheSameLimit() throws Exception {
        SharedCluster.newTenant("brim", Map.of());
        broker.create("brim", "brim-out");
        broker.configure("brim", "max.message.bytes", "4180");
        broker.configure("brim-out", "max.message.bytes", "4180");
        broker.send(List.of(new ProducerRecord<>(
                "brim", link("u").replace("{", "{\"pad\":\"" + "x".repeat(4_000) + "\","))));

        startStamping("brim");
        await(() -> broker.committed("brim") == 1 || log("brim").contains("does not take the records"));

        assertThat(broker.committed("brim")).isOne();
    }

    @Test
    void killsOfTheSourceAndOfNodesLeaveEveryRecordInOrderWithItsOwnId(@TempDir Path nodes) throws Exception {
        try (LocalCluster cluster = LocalCluster.onFreePorts(nodes, 3).jvmOptions(_ -> SharedCluster.SHORT_LIVED_JVM)) {
            cluster.up(3);
            IdgraphClient client = cluster.client();
            List<String> tenants = List.of("whole", "spread");
            client.tenant("whole").put(Map.of());
            client.tenant("spread").put(Map.of("partitions", 3));
            // One leaves time for the kills, and the other makes lookups fail whose links are saved.
            client.tenant("whole").setQuota(new Quota(300L, null, null));
            client.tenant("spread").setQuota(new Quota(null, 300L, null));
            broker.create("kills", "kills-out", "kills-refused");
            broker.setPartitions("kills", PARTITIONS);
            broker.setPartitions("kills-out", PARTITIONS);
            List<ProducerRecord<String, String>> records = new ArrayList<>();
            for (int i = 0; i < 2 * PEOPLE; i++) {
                // Ten people share each tablet.
                String event = "{\"tenant\":\"%s\",\"ts\":1,\"identifiers\":[\"cookie:c%d\",\"login:u%d\"]}"
                        .formatted(tenants.get(i % 2), i / 20, i);
                records.add(new ProducerRecord<>("kills", i % PARTITIONS, String.valueOf(i), event));
            }
            broker.send(records);
            String[] options = {
                "--dir=" + nodes,
                "--tenant-from=field",
                "--topic=kills",
                "--output-topic=kills-out",
                "--group=idgraph-kills",
                "--dead-letter-topic=kills-refused"
            };

            for (int node = 0; node < 3; node++) {
                long before = broker.committed("kills");
                start("kills", List.of(), options);
                await(() -> broker.committed("kills") > before || before == records.size());
                cluster.kill(node);
                long atKill = broker.committed("kills");
                await(() -> broker.committed("kills") > atKill || atKill == records.size());
                killSource();
                cluster.up(3);
            }
            start("kills", List.of(), options);
            await(() -> broker.committed("kills") == records.size());

            client.tenant("spread").setQuota(Quota.NONE);
            Map<Integer, CompletableFuture<Optional<Profile>>> profiles = new HashMap<>();
            for (int i = 0; i < records.size(); i++) {
                profiles.put(i, client.tenant(tenants.get(i % 2)).resolveAsync("login:u" + i, LookupOptions.DEFAULT));
            }
            Set<Integer> seen = new HashSet<>();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                int[] last = {-1, -1};
                for (var record : broker.consume("kills-out", partition)) {
                    int i = Integer.parseInt(record.key());
                    assertThat(i % PARTITIONS).isEqualTo(partition);
                    if (seen.add(i)) {
                        assertThat(i).as("first copies are in order").isGreaterThan(last[i % 2]);
                        last[i % 2] = i;
                    }
                    assertThat(headersOf(record))
                            .contains("idgraph-profile-id="
                                    + profiles.get(i).join().orElseThrow().profileId());
                }
            }
            assertThat(seen).hasSameSizeAs(records);
        }
    }

    private void startStamping(String name) throws IOException {
        start(
                name,
                List.of(),
                SharedCluster.command("--tenant=" + name, "--topic=" + name, "--output-topic=" + name + "-out"));
    }

    private static List<String> headersOf(ConsumerRecord<?, ?> record) {
        return Stream.of(record.headers().toArray())
                .map(header -> header.key() + "=" + new String(header.value(), UTF_8))
                .toList();
    }
}
