# The sink believed a broker that no longer led

- **Found by** a model testing the connectors on three brokers.
- **How it showed.** A partition's leader was cut off from Kafka's controller, but not from clients. A sink that started then published thousands of changes again. One that ran on left all 1,000 identifiers of a deleted tenant in the map for good.
- **Cause.** The sink read its positions and its map up to an end that any broker gave it. The deposed leader still answers, with its old end.
- **Fix.** A deposed leader cannot acknowledge a write. `TopicReader` reads past the sink's last acknowledged record, and replaces a consumer that gets no further. A new sink has just written its owner's record to the positions. To each partition of the map it writes a tombstone with an empty tenant, and aborts that transaction.
- **A first version** restarted the sink at each old end. It was right, but one deletion then took over five minutes, probably because the new producer met that broker too.
- **Cost.** One aborted record for each partition and start, and a map update for each record sent. While such a broker answers, a start or a reload may take several attempts.
- **Elsewhere.** The source may read its first start from such a broker too. It then finds none and proposes one, which loses to the earlier. An old end there only makes it read more.
- **Test.** `DeposedBrokerTest`, with Kafka's mock clients.
