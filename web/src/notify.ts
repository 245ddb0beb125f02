/** Runs the application's callback. What it throws is reported as uncaught, and does not stop the client. */
export function notify(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    reportError(error);
  }
}
