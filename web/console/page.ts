export function find<T extends HTMLElement = HTMLTableElement>(selector: string): T {
  return document.querySelector(selector) as T;
}

export function say(selector: string, message: string): void {
  Object.assign(find(selector), { textContent: message, hidden: message === "" });
}

/** Asks for a refresh now, rather than at the next second. */
export function refreshNow(): void {
  dispatchEvent(new Event("refresh"));
}

export type Fields = (name: string) => string;

export function fieldsOf(form: HTMLFormElement): Fields {
  return (name) => String(new FormData(form).get(name) ?? "").trim();
}

export function onSubmit(form: HTMLFormElement, action: (field: Fields) => void): void {
  form.onsubmit = (event) => {
    event.preventDefault();
    action(fieldsOf(form));
  };
}

/** Counts the questions, since a dialog may be closed and used for another while a change is under way. */
let questions = 0;

/** Asks before a change. The dialog stays open until the change is made, and shows why it was not. */
export function ask(id: string, title: string, explanation: string, change: (field: Fields) => Promise<unknown>): void {
  const dialog = find<HTMLDialogElement>(`#${id}`);
  const form = find<HTMLFormElement>(`#${id} form`);
  const controls = find<HTMLFieldSetElement>(`#${id} fieldset`);
  const question = ++questions;
  const isShown = () => question === questions && dialog.open;
  form.reset();
  controls.disabled = false;
  say(`#${id} h2`, title);
  say(`#${id} .explanation`, explanation);
  say(`#${id} .problem`, "");
  find(`#${id} .cancel`).onclick = () => dialog.close();
  onSubmit(form, async (field) => {
    say("#failed", "");
    const changed = change(field); // while the fields can still be read
    controls.disabled = true;
    try {
      await changed;
      if (isShown()) dialog.close();
    } catch (error) {
      if (isShown()) say(`#${id} .problem`, (error as Error).message);
      else say("#failed", `${title} ${(error as Error).message}`);
    }
    if (isShown()) controls.disabled = false;
    refreshNow();
  });
  dialog.showModal();
}
