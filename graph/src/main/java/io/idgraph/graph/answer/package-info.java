/** What reads return. */
package io.idgraph.graph.answer;
