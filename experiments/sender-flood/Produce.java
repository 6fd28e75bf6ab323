import java.util.Map;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** Fills the topic {@code flood} with links of the tenants t0 to t199. Arguments: the broker, and how many. */
public class Produce {
    public static void main(String[] args) {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "batch.size", 500_000, "linger.ms", 20);
        long ts = System.currentTimeMillis();
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            for (int n = 0; n < Integer.parseInt(args[1]); n++) {
                int visit = n / 1_600;
                producer.send(new ProducerRecord<>("flood", "{\"tenant\":\"t" + n % 200 + "\",\"ts\":" + ts
                        + ",\"identifiers\":[\"login:k" + visit / 3 + "\",\"cookie:k" + visit + "\"]}"));
            }
        }
    }
}
