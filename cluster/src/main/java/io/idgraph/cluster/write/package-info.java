/** A write's way from its gateway into a shard's log. Start at {@code EventSender}, whose calls {@code EventWrites} serves. */
package io.idgraph.cluster.write;
