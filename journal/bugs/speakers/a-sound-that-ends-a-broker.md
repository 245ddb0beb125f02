# A sound that ends a broker

Of 271 mixes of 6 s, with a voice of random packets or extreme signals, 2 made Concentus's SILK encoder throw an `AssertionError` for an overflow.
A loop survives exceptions but no `Error`, and the failure of a mixer's loop ends its node, with every other room that its broker carries. The player's microphone has the same encoder.

Decoding already caught these. Encoding now does too: it resets the encoder, and sends that block as silence. `MixTest` has one of the two inputs.
