import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { steady } from "./stalls.js";

/** How long work is begun again on a machine that keeps stalling. */
const PATIENCE_MS = 300_000;

class Stalled extends Error {}

/**
 * Runs the part of a test that depends on real time. If the machine stalls meanwhile, the part counts
 * neither way. So whatever must hold even then, such as order or fencing, is checked outside it.
 */
export async function timed<T>(part: () => Promise<T>): Promise<T> {
  const fromMs = Date.now();
  const result = part();
  await Promise.allSettled([result]);
  if ((await steady([{ fromMs, toMs: Date.now() }])).length === 0) throw new Stalled();
  return result;
}

/** Begins the work again while the machine stalls in its {@link timed} parts, and fails if it always does. */
export async function steadily<T>(work: () => Promise<T>): Promise<T> {
  for (const endMs = Date.now() + PATIENCE_MS; Date.now() < endMs; ) {
    try {
      return await work();
    } catch (error) {
      if (!(error instanceof Stalled)) throw error;
    }
  }
  assert.fail("the machine stalled in every run, so nothing is proved");
}

/** A test that runs {@link steadily}. Each run is a subtest, so that it is cleaned up after. */
export function timedTest(name: string, body: (t: TestContext) => Promise<void>): void {
  test(name, (t) =>
    steadily(async () => {
      let stalled: Stalled | undefined;
      await t.test("a run", (t) =>
        body(t).catch((error) => {
          if (!(error instanceof Stalled)) throw error;
          stalled = error;
          t.diagnostic("VOID: the machine stalled, so this run counts neither way");
        }),
      );
      if (stalled) throw stalled;
    }),
  );
}
