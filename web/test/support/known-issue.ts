import assert from "node:assert/strict";

/**
 * Marks a check that asserts the right behaviour, and fails because of an open bug. Its test passes while the check fails
 * with this text, and fails if the check fails in another way, or passes. So the fix must also remove the mark.
 */
export async function knownIssue(text: string, check: () => unknown): Promise<void> {
  try {
    await check();
  } catch (error) {
    if (error instanceof assert.AssertionError && error.message.includes(text)) return;
    throw error;
  }
  assert.fail(`the known issue "${text}" no longer shows: remove its mark, and its row in docs/known-issues.md`);
}
