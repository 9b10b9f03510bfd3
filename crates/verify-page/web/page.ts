// Starts a check, and discards its result as soon as an input changes.

import { runCheck } from "./check";
import { getElement } from "./elements";
import { InputError, readInputs } from "./inputs";
import { clearResult, showFailure, showOutcome } from "./result";

const form = getElement<HTMLFormElement>("form");
let activeCheck: AbortController | undefined;

function showProgress(fraction: number): void {
  getElement("progress").hidden = false;
  getElement<HTMLProgressElement>("progress-bar").value = fraction;
  getElement("progress-percent").textContent = `${Math.floor(fraction * 100)}%`;
}

function resetCheck(): void {
  activeCheck?.abort();
  getElement("progress").hidden = true;
  for (const element of form.querySelectorAll(".error")) element.textContent = "";
  for (const input of form.querySelectorAll("[aria-invalid]")) input.removeAttribute("aria-invalid");
  clearResult();
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  resetCheck();
  const { signal } = (activeCheck = new AbortController());
  try {
    const inputs = readInputs();
    showProgress(0);
    const outcome = await runCheck(inputs, signal, showProgress);
    signal.throwIfAborted();
    resetCheck();
    showOutcome(outcome, inputs.arguments);
  } catch (error) {
    if (signal.aborted && error === signal.reason) return;
    resetCheck();
    if (!(error instanceof InputError)) return showFailure(String(error));
    getElement(`${error.inputId}-error`).textContent = error.message;
    getElement(error.inputId).setAttribute("aria-invalid", "true");
    getElement(error.inputId).focus();
  }
});

// A text field also fires `change` when it loses the focus, which can be after its check has ended.
for (const type of ["input", "reset"]) form.addEventListener(type, resetCheck);
for (const input of form.querySelectorAll("[type=file]")) input.addEventListener("change", resetCheck);

for (const [id, otherId] of [
  ["exhibit", "exhibit-directory"],
  ["exhibit-directory", "exhibit"],
]) {
  getElement(id).addEventListener("change", () => (getElement<HTMLInputElement>(otherId).value = ""));
}

getElement("cancel").addEventListener("click", () => {
  resetCheck();
  getElement("check").focus();
});

// The browser would open a file that is dropped beside an input, and an HTML file could look like this page.
for (const type of ["dragover", "drop"]) {
  window.addEventListener(type, (event) => {
    if (!(event.target instanceof HTMLInputElement && event.target.type === "file")) event.preventDefault();
  });
}

getElement("script-notice").remove();
