import { ApiError } from "./api.js";
import { type Fields, find, onSubmit, refreshNow, say } from "./page.js";

export interface Question {
  /** The id of its dialog. */
  dialog: string;
  title: string;
  explanation: string;
  change(field: Fields): Promise<unknown>;
  /** Whether the change has come about. One that failed for lack of an answer still may. Throws a 409 once it cannot. */
  isDone(): Promise<boolean>;
}

/** The last that was asked. Its dialog may be closed, and used for another, while its change is under way. */
let current: Question | undefined;

/** The last whose change failed and may yet come about. */
let failed: Question | undefined;

function isShown(question: Question): boolean {
  return question === current && find<HTMLDialogElement>(`#${question.dialog}`).open;
}

function showFailure(question: Question, { message }: Error): void {
  if (isShown(question)) say(`#${question.dialog} .problem`, message);
  else say("#failed", `${question.title} ${message}`);
}

function clearFailure(): void {
  failed = undefined;
  say("#failed", "");
}

/** Asks before a change. The dialog stays open until the change is made, and shows why it was not. */
export function ask(question: Question): void {
  const id = `#${question.dialog}`;
  const dialog = find<HTMLDialogElement>(id);
  const form = find<HTMLFormElement>(`${id} form`);
  const controls = find<HTMLFieldSetElement>(`${id} fieldset`);
  current = question;
  form.reset();
  controls.disabled = false;
  say(`${id} h2`, question.title);
  say(`${id} .explanation`, question.explanation);
  say(`${id} .problem`, "");
  find(`${id} .cancel`).onclick = () => dialog.close();
  onSubmit(form, async (field) => {
    clearFailure();
    const changed = question.change(field); // while the fields can still be read
    controls.disabled = true;
    try {
      await changed;
      if (isShown(question)) dialog.close();
    } catch (error) {
      if (!current) return;
      if (!(error instanceof ApiError && error.status < 500)) failed = question;
      showFailure(question, error as Error);
    }
    if (isShown(question)) {
      say(`${id} .explanation`, question.explanation);
      controls.disabled = false;
    }
    refreshNow();
  });
  dialog.showModal();
}

/** Takes back the news of a failure once its change has come about after all. */
export async function reviewFailure(): Promise<void> {
  const question = failed;
  const outcome = await question?.isDone().catch((error) => error instanceof ApiError && error.status === 409 && error);
  if (!question || !outcome || question !== failed) return;
  if (outcome instanceof ApiError) {
    failed = undefined;
    return showFailure(question, outcome);
  }
  if (isShown(question)) find<HTMLDialogElement>(`#${question.dialog}`).close();
  clearFailure();
}

export function dropQuestions(): void {
  document.querySelector<HTMLDialogElement>("dialog[open]")?.close();
  current = undefined;
  clearFailure();
}
