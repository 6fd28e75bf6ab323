/** What nodes and the control leader say to each other. */
package io.idgraph.control.message;
