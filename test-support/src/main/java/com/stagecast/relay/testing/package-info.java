/** The marks that sort tests into suites, and the guards that every test runs under. */
package com.stagecast.relay.testing;
