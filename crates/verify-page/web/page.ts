// Starts a worker for each check, and discards its result as soon as an input changes.

import { getElement } from "./elements";
import { InputError, readInputs } from "./inputs";
import type { Request, Response } from "./messages";
import { clearResult, showFailure, showOutcome } from "./result";

const form = getElement<HTMLFormElement>("form");
const workerUrl = URL.createObjectURL(new Blob([getElement("worker-source").textContent], { type: "text/javascript" }));
let activeWorker: Worker | undefined;

function decodeModule(): Uint8Array<ArrayBuffer> {
  const text = atob(getElement("module-base64").textContent);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return bytes;
}

function showProgress(fraction: number): void {
  getElement("progress").hidden = false;
  getElement<HTMLProgressElement>("progress-bar").value = fraction;
  getElement("progress-percent").textContent = `${Math.floor(fraction * 100)}%`;
}

function resetCheck(): void {
  activeWorker?.terminate();
  activeWorker = undefined;
  getElement("progress").hidden = true;
  for (const element of form.querySelectorAll(".error")) element.textContent = "";
  for (const input of form.querySelectorAll("[aria-invalid]")) input.removeAttribute("aria-invalid");
  clearResult();
}

function startCheck(): void {
  const request: Request = { ...readInputs(), module: decodeModule() };
  const worker = new Worker(workerUrl);
  const handleResponse = (response: Response): void => {
    if (worker !== activeWorker) return;
    if (response.type === "progress") return showProgress(response.fraction);
    resetCheck();
    if (response.type === "outcome") showOutcome(response, request.arguments);
    else showFailure(response.cause);
  };
  activeWorker = worker;
  worker.onmessage = (event: MessageEvent<Response>) => handleResponse(event.data);
  worker.onerror = (event) => handleResponse({ type: "failure", cause: event.message ?? "the worker did not start" });
  worker.postMessage(request);
  showProgress(0);
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  resetCheck();
  try {
    startCheck();
  } catch (error) {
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
