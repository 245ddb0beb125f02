# A tunnelled speaker whose address changed was silent for 5 s

**Found by** a model-run test of the players.

**How it showed.** Without `networkChanged()`, it sent each redial into its dead tunnels.

**Cause.** An open tunnel was given up only after 5 s of silence.

**Fix.** When a tunnel that has worked leaves questions unanswered for 1.5 s, another is opened beside it. Both carry until the new one opens or the old one answers. Closing the old one at once would lengthen a mere stall on a slow link by a TLS handshake. A first version waited one second, which is how seldom a crowded broker answers a healthy speaker.

**Cost.** One more handshake for each tunnelled client that goes on asking a dead server.

**Test.** `SilentTunnelTest`.
