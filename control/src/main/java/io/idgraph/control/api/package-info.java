/** The control group as the rest of a node sees it. */
package io.idgraph.control.api;
