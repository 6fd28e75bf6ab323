package io.idgraph.connectors.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/** Only its ID tells a topic from one that was made anew under its name, and a consumer does not show it. */
interface TopicIds {
    /** Leaves out a topic that does not exist, or that the brokers do not describe in time or to this source. */
    Map<String, String> of(Set<String> topics);

    static TopicIds askedOf(Admin admin) {
        var options = new DescribeTopicsOptions().timeoutMs((int) KafkaSettings.CALL_TIMEOUT.toMillis());
        return topics -> {
            Map<String, String> ids = new HashMap<>();
            admin.describeTopics(topics, options).topicNameValues().forEach((topic, description) -> {
                try {
                    ids.put(
                            topic,
                            description
                                    .toCompletionStage()
                                    .toCompletableFuture()
                                    .join()
                                    .topicId()
                                    .toString());
                } catch (CompletionException e) {
                    if (!(e.getCause() instanceof RetriableException
                            || e.getCause() instanceof TopicAuthorizationException)) {
                        throw new KafkaException("cannot describe the topic " + topic, e.getCause());
                    }
                }
            });
            return ids;
        };
    }
}
