package io.idgraph.graph.result;

/** What the events of a held pair have said of its emails. The ordinals are stored. */
public enum EmailTrust {
    /** It was held under an earlier edition of the rules, which kept nothing of this. */
    UNKNOWN,
    PLAIN,
    /** An event gave one of its emails, unconfirmed, to somebody who had another. It may be a friend's. */
    DOUBTED,
    CONFIRMED
}
