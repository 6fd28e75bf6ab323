/** Every node's side of control: its copy of the catalog, and its heartbeats. */
package io.idgraph.control.node;
