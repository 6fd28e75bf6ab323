/** Tools that judge the system from outside, and share no code with it. */
package io.idgraph.testkit;
