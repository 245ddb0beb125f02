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
