/** Our one class inside Ratis's own package, which it needs to reach the election's package-private types. */
package org.apache.ratis.server.impl;
