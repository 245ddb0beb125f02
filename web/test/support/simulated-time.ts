import type { TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";

const STEP_MS = 10;

let nowMs = 0;

/** Until the test ends, timers and clocks move only by {@link pass}, however long the process really takes. */
export function simulateTime(t: TestContext): void {
  nowMs = 10_000;
  t.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Date, "now", () => nowMs);
}

export async function pass(t: TestContext, ms: number): Promise<void> {
  await settle();
  for (let passedMs = STEP_MS; passedMs <= ms; passedMs += STEP_MS) {
    nowMs += STEP_MS;
    t.mock.timers.tick(STEP_MS);
    await settle();
  }
}
