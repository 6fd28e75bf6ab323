/** Takes a spread tenant's writes through draft, commit, run and delivery. Start at {@code Epochs}. */
package io.idgraph.cluster.epoch;
