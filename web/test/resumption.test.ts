import assert from "node:assert/strict";
import { test } from "node:test";
import { Admission } from "../src/admission.js";
import { readResumption, writeResumption } from "../src/resumption.js";

const SAVED = { room: "final", participant: "Zoë 🎧", receipt: "AAEC", url: "https://a.example", udpBlocked: true };

function token(room: string, sub: string): string {
  return `header.${Buffer.from(JSON.stringify({ room, sub })).toString("base64url")}.signature`;
}

function restoring(shown: string): Admission {
  return new Admission(shown, readResumption(writeResumption(SAVED)));
}

test("a resumption comes back whole, with its receipt marked as restored", () => {
  assert.deepEqual(readResumption(writeResumption(SAVED)), { ...SAVED, receipt: "AAECAQ" });
});

test("a resumption that is cut short, is no resumption or is five minutes old is ignored", (t) => {
  const text = writeResumption(SAVED);
  for (let length = 0; length < text.length - 1; length++)
    assert.equal(readResumption(text.slice(0, length)), undefined);
  for (const other of ["?", btoa("null"), btoa("{}")]) assert.equal(readResumption(other), undefined);

  const laterMs = Date.now() + 5 * 60_000;
  t.mock.method(Date, "now", () => laterMs);
  assert.equal(readResumption(text), undefined);
});

test("a restored receipt is shown only with a token of its own room and participant", async () => {
  const own = token("final", SAVED.participant);
  assert.equal(await restoring(own).credential().text, `${own}~AAECAQ`);
  for (const other of [token("final", "Sam"), token("after-show", SAVED.participant), "no token"]) {
    assert.equal(await restoring(other).credential().text, other);
  }
});
