package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DecodingTest {
    @Test
    void everyKindOfMessageRoundTripsAndFailsOnlyAsMalformed() {
        SplittableRandom random = new SplittableRandom(1);
        Map<String, byte[]> samples = sampleMessages();
        assertThat(samples)
                .containsOnlyKeys(Stream.of(Message.class.getClasses())
                        .filter(kind -> kind.isRecord() && Message.class.isAssignableFrom(kind))
                        .map(Class::getSimpleName)
                        .toList());

        for (byte[] sample : samples.values()) {
            assertThat(Envelope.decode(sample).encode().toBytes()).isEqualTo(sample);
            for (int length = 0; length < sample.length; length++) {
                byte[] cut = Arrays.copyOf(sample, length);
                assertThatThrownBy(() -> Envelope.decode(cut)).isInstanceOf(MalformedException.class);
            }
            int refused = 0;
            for (int i = 0; i < 5000 * Mutator.EFFORT; i++) {
                byte[] mutant = sample.clone();
                for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
                    mutant[random.nextInt(mutant.length)] = (byte) random.nextInt();
                }
                try {
                    Envelope.decode(mutant);
                } catch (MalformedException e) {
                    refused++;
                }
            }
            assertThat(refused).isPositive();
        }
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Mutator.EFFORT);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeRecoversFromDamageAnywhereInItsFiles(long seed) {
        TestCluster cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        for (int i = 0; i < 150; i++) {
            cluster.write(20);
            cluster.world.runFor(1000);
            cluster.machine("b").kill();
            Drive drive = cluster.drive("b");
            if (i % 3 == 0) {
                drive.corrupt(drive.fileNames().getLast(), i / 3); // The headers.
            } else {
                drive.corrupt();
            }

            cluster.start("b");

            cluster.awaitAgreement();
        }
        cluster.write(500);
        assertThat(cluster.drive("b").fileNames()).noneMatch(name -> name.startsWith("damaged-"));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aDamagedNoteInMemoryLosesNothing(long seed) {
        TestCluster cluster = TestCluster.ofThree(seed, ReplicationSettings.tiny());
        var mutator = new Mutator(new SplittableRandom(seed));
        for (int i = 0; i < 50; i++) {
            cluster.write(2);
            cluster.machine("b").kill();
            Disk disk = cluster.machine("b").start().disk();
            disk.note(Arrays.copyOf(mutator.mutate(disk.lastNote()), Disk.NOTE_BYTES));
            cluster.machine("b").kill();

            cluster.start("b");

            cluster.awaitAgreement();
        }
    }

    @Test
    void aDamagedStallFailsOnlyAsMalformed() {
        var stall = new Stall(300, Stall.Cause.LOST_DISKS, "a", List.of("b"), List.of("a", "c"), List.of("d"));
        ByteWriter sound = new ByteWriter();
        stall.write(sound);
        assertThat(Stall.read(new ByteReader(sound.toBytes()))).isEqualTo(stall);
        var mutator = new Mutator(new SplittableRandom(1));

        Stream<Throwable> failures = Stream.generate(() -> new ByteReader(mutator.mutate(sound.toBytes())))
                .limit(5000L * Mutator.EFFORT)
                .map(mutant -> catchThrowable(() -> Stall.read(mutant)))
                .filter(Objects::nonNull);

        assertThat(failures).isNotEmpty().hasOnlyElementsOfType(MalformedException.class);
    }

    @Test
    void aFileOfANewerFormatStopsTheNodeAndIsLeftAlone() throws IOException {
        TestCluster cluster = TestCluster.ofThree(ReplicationSettings.tiny());
        cluster.machine("b").kill();
        List<String> names = cluster.drive("b").fileNames();
        ByteWriter header = new ByteWriter().i32(0x52474449).i32(6).i64(0);
        CRC32C crc = new CRC32C();
        crc.update(header.toBytes());
        DiskFile file = cluster.machine("b").start().disk().open(names.getLast());
        file.write(0, header.i32((int) crc.getValue()).toBytes(), 0, header.size());
        cluster.machine("b").kill();

        assertThatThrownBy(() -> cluster.start("b")).hasMessageContaining("format version 6");
        assertThat(cluster.drive("b").fileNames()).isEqualTo(names);
    }

    /** One message of each kind, as a real group sends them. */
    private static Map<String, byte[]> sampleMessages() {
        Map<String, byte[]> samples = new TreeMap<>();
        TestCluster cluster = new TestCluster(1, 4, 1, ReplicationSettings.tiny());
        cluster.filter(sent -> {
            Message message = Envelope.decode(sent.bytes()).message();
            samples.merge(message.getClass().getSimpleName(), sent.bytes(), (a, b) -> a.length < b.length ? b : a);
            return true;
        });
        cluster.lead("a");
        cluster.write(0, 5, 200);
        cluster.awaitAgreement();
        cluster.machine("c").kill();
        cluster.write(0, 5, 10);
        cluster.group("b", 0).hurry();
        cluster.lead("b");
        cluster.start("c");
        cluster.move(0, List.of("b", "c", "d"));
        cluster.write(0, 5, 10);
        cluster.restartOnOldCopy("d");
        cluster.restartTwiceUnheard("c");
        cluster.restoreAllFromCopies();
        cluster.awaitAgreement();
        cluster.machine("d").kill();
        cluster.world.runFor(6_000);
        cluster.sendAs("d", "c", new Message.WordRequest(1, List.of("b", "c", "d")));
        cluster.sendAs("d", "c", new Message.TermsRequest(1, List.of(0, 300)));
        cluster.world.runFor(100);
        return samples;
    }
}
