// Shows the result. The verdict is fixed text of `index.html`, which no text of the exhibit selects.

import { getElement } from "./elements";
import type { Outcome } from "./messages";
import { showUntrustedText } from "./untrusted-text";

const VERDICTS: Record<number, string> = { 0: "accepted", 1: "rejected", 3: "not-accepted", 4: "unreadable" };
const MAX_CONCLUSION_LENGTH = 20_000;
const MAX_FINDINGS_LENGTH = 2_000_000;

function appendTemplate(id: string): void {
  getElement("result").append(getElement<HTMLTemplateElement>(`${id}-template`).content.cloneNode(true));
}

function showVerdict(verdict: string, conclusion: string): void {
  clearResult();
  appendTemplate(verdict);
  appendTemplate("conclusion");
  showUntrustedText(getElement("conclusion"), conclusion, MAX_CONCLUSION_LENGTH);
  getElement("verdict").focus();
}

export function clearResult(): void {
  const link = document.querySelector<HTMLAnchorElement>("#report-link");
  if (link) URL.revokeObjectURL(link.href);
  getElement("result").replaceChildren();
}

export function showFailure(cause: string): void {
  showVerdict("failure", cause);
}

/** `verifierArguments` are those that gave `outcome`. */
export function showOutcome(outcome: Outcome, verifierArguments: string[]): void {
  showVerdict(outcome.isInputMismatch ? "mismatch" : (VERDICTS[outcome.exitCode] ?? "failure"), outcome.conclusion);
  for (const limit of getElement("result").querySelectorAll<HTMLElement>("[data-unless]")) {
    limit.hidden = verifierArguments.some((argument) => argument.startsWith(`--${limit.dataset.unless}=`));
  }
  if (outcome.findings !== null) {
    appendTemplate("findings");
    showUntrustedText(getElement("findings"), outcome.findings, MAX_FINDINGS_LENGTH);
  }
  if (outcome.report !== null) {
    appendTemplate("report");
    // The frame's empty `sandbox` forbids scripts, and gives it no access to this page.
    getElement<HTMLIFrameElement>("report").srcdoc = outcome.report;
    getElement<HTMLAnchorElement>("report-link").href = URL.createObjectURL(
      new Blob([outcome.report], { type: "application/octet-stream" }),
    );
  }
  getElement("result").scrollIntoView();
}
