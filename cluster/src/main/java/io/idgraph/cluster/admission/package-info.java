/** Whether a home's leader takes a write, and the queue in which it then waits. */
package io.idgraph.cluster.admission;
