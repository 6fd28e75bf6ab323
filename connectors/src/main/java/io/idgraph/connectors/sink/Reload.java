package io.idgraph.connectors.sink;

import io.idgraph.client.Export;
import io.idgraph.client.IdgraphClient;
import io.idgraph.client.IdgraphException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.common.IsolationLevel;

/**
 * Brings the map up to date for tenants whose changes cannot be followed. It publishes their exports, and then reads the
 * map for keys that those lack. A key that stays is never missing meanwhile.
 */
final class Reload {
    /** Where each tenant goes on, or nothing if it is deleted. */
    final Map<String, Optional<Start>> done = new HashMap<>();

    final Map<String, IdgraphException> failed = new HashMap<>();
    private final SinkRecords records;
    private final Transactions out;
    private final LongStream.Builder exported = LongStream.builder();

    /** So that nobody can choose a key whose hash keeps an erased one in the map. */
    private final byte[] salt = new byte[Long.BYTES];

    private final MessageDigest digest;

    record Start(long position, String cursor) {}

    Reload(SinkRecords records, Transactions out) {
        this.records = records;
        this.out = out;
        new SecureRandom().nextBytes(salt);
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Kafka must have acknowledged all their earlier records. */
    void run(List<String> tenants, IdgraphClient client, SinkTopics topics) {
        tenants.forEach(tenant -> export(tenant, client));
        String map = records.settings().mapTopic();
        if (map == null || done.isEmpty()) {
            return;
        }
        long[] hashes = exported.build().toArray();
        Arrays.sort(hashes);
        // Some consumers see the records of aborted transactions, so those need tombstones too.
        topics.readerBeside(out).read(map, IsolationLevel.READ_UNCOMMITTED, (key, value) -> {
            if (value != null
                    && done.containsKey(SinkRecords.tenantOf(key))
                    && Arrays.binarySearch(hashes, hash(key)) < 0) {
                out.send(List.of(records.tombstone(key)));
            }
        });
    }

    private void export(String tenant, IdgraphClient client) {
        try (Export export = client.tenant(tenant).export()) {
            if (records.settings().mapTopic() != null) {
                var hashes = new EmailHashes(client.tenant(tenant));
                // Before any key counts as exported, since the tenant may turn out to be deleted.
                hashes.readPolicy();
                export.forEach(profile -> profile.identifiers().stream()
                        .flatMap(member -> hashes.spellingsOf(member).stream())
                        .forEach(identifier -> {
                            byte[] key = SinkRecords.mapKey(tenant, identifier);
                            exported.add(hash(key));
                            out.send(List.of(records.mapping(key, profile.profileId(), export.asOf())));
                        }));
            }
            done.put(tenant, Optional.of(new Start(export.asOf(), export.cursor())));
        } catch (IdgraphException e) {
            if (e.status() == 404 && e.code().equals("unknown_tenant")) {
                done.put(tenant, Optional.empty());
            } else {
                failed.put(tenant, e);
            }
        }
    }

    private long hash(byte[] key) {
        digest.update(salt);
        return ByteBuffer.wrap(digest.digest(key)).getLong();
    }
}
