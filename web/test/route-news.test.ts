import assert from "node:assert/strict";
import { test } from "node:test";
import { RouteNews } from "../page/route-news.js";
import { RelayError, type Status } from "../src/index.js";

test("the return to WebRTC after a move blames no second server", () => {
  const news = new RouteNews(true);
  news.onStatus({ server: "one" } as Status, false, "webrtc");
  news.onTrouble(new RelayError("no_answer"));
  news.onStatus({ server: "two" } as Status, false, "websocket");

  news.onStatus({ server: "three" } as Status, false, "webrtc");

  assert.match(news.text, /moved from one to three/);
});

for (const [why, last] of [
  ["that its server asks for", { move: true, standby: true }],
  ["in search of a standby", { move: false, standby: false }],
] as const) {
  test(`a move ${why} blames no server`, () => {
    const news = new RouteNews(true);
    news.onStatus({ server: "one", ...last } as Status, false, "webrtc");

    news.onStatus({ server: "two" } as Status, false, "webrtc");

    assert.equal(news.text, "");
  });
}
