# A speaker was heard under another grant than the one it was bound to

**Found by** a model-run test of the browser client.

**How it showed.** A `Speaker` with `grant: "next"` was bound by `bindTo` to a grant that was over. When its participant got the floor again while the page was busy, 241 frames were heard.

**Cause.** A node learnt a source's grant only as it was dialled, and `bindTo` did not dial again after `next`.

**Fix.** `bindTo` sends `!grant N` on each open socket at once, and a WebRTC connection sends no audio until its node confirms that. Dialling again was rejected: the old connection would go on sending meanwhile.

**Cost.** A round trip of audio by WebRTC at each new binding. The client needs nodes of 0.5.0 for this.

**Test.** `speaker.test.ts`, "tells its nodes of a binding at once", and `DeclaredSourceTest.aSourceThatIsBoundLaterIsHeardOnlyUnderThatGrant`.
