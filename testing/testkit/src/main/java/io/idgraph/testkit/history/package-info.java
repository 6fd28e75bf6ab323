/**
 * What clients sent and got back, in a form that knows no transport, and the checker that holds such a
 * history against the model and the six promises.
 */
package io.idgraph.testkit.history;
